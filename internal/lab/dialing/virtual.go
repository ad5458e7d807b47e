package dialing

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// virtualConnection has a real connection from its dial or from a write, and returns it when its deadline is cleared. The client
// does that once it has read a whole response, so no second parser has to find the end of the response.
type virtualConnection struct {
	node *nodePool

	mutex    sync.Mutex
	deadline time.Time
	// borrowed is nil between exchanges.
	borrowed net.Conn
	isClosed bool
}

func (c *virtualConnection) Write(data []byte) (int, error) {
	connection, err := c.borrowConnection()
	if err != nil {
		return 0, err
	}
	return connection.Write(data)
}

func (c *virtualConnection) borrowConnection() (_ net.Conn, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, net.ErrClosed
	}
	if c.borrowed == nil {
		if c.borrowed, err = c.node.acquireConnection(c.deadline); err == nil {
			err = c.borrowed.SetDeadline(c.deadline)
		}
	}
	return c.borrowed, err
}

func (c *virtualConnection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	connection := c.borrowed
	c.mutex.Unlock()
	if connection == nil {
		return 0, io.EOF
	}
	return connection.Read(buffer)
}

func (c *virtualConnection) SetDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.deadline = deadline; c.borrowed == nil {
		return nil
	}
	err := c.borrowed.SetDeadline(deadline)
	if err == nil && deadline.IsZero() {
		c.node.releaseConnection(c.borrowed)
		c.borrowed = nil
	}
	return err
}

// Close also closes a real connection, unless the node has fewer than its clients hold.
func (c *virtualConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	if c.borrowed != nil {
		c.node.discardConnection(c.borrowed)
	}
	c.borrowed, c.isClosed = nil, true
	c.node.countVirtualConnections(-1)
	return nil
}

func (c *virtualConnection) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (c *virtualConnection) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
func (c *virtualConnection) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (c *virtualConnection) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
