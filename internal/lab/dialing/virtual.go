package dialing

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// virtualConnection buffers a request, and exchanges it on a pooled connection at the next read. Close and the
// deadline setters may be called during a read.
type virtualConnection struct {
	node              *nodePool
	request, response []byte

	mutex    sync.Mutex
	deadline time.Time
	// borrowed is nil between exchanges.
	borrowed net.Conn
}

func (c *virtualConnection) Write(data []byte) (int, error) {
	c.request = append(c.request, data...)
	return len(data), nil
}

func (c *virtualConnection) Read(buffer []byte) (int, error) {
	if len(c.request) > 0 {
		if err := c.exchangeRequest(); err != nil {
			return 0, err
		}
	}
	if len(c.response) == 0 {
		return 0, io.EOF
	}
	size := copy(buffer, c.response)
	if c.response = c.response[size:]; len(c.response) == 0 {
		c.response = nil
	}
	return size, nil
}

func (c *virtualConnection) exchangeRequest() error {
	request := c.request
	c.request = nil
	c.mutex.Lock()
	deadline := c.deadline
	c.mutex.Unlock()
	connection, err := c.node.acquireConnection(context.Background(), deadline)
	if err != nil {
		return err
	}
	var received bytes.Buffer
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	if err = c.setBorrowed(connection); err == nil {
		err = ExchangeRequest(connection, io.TeeReader(connection, &received), request, response)
	}
	_ = c.setBorrowed(nil) // There is no connection to fail.
	if err != nil || response.ConnectionClose() {
		_ = connection.Close() // The exchange has its result.
	} else {
		c.node.releaseConnection(connection)
	}
	if err == nil {
		c.response = received.Bytes()
	}
	return err
}

func (c *virtualConnection) setBorrowed(connection net.Conn) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.borrowed = connection
	return c.applyDeadline()
}

func (c *virtualConnection) SetDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deadline = deadline
	return c.applyDeadline()
}

func (c *virtualConnection) applyDeadline() error {
	if c.borrowed == nil {
		return nil
	}
	return c.borrowed.SetDeadline(c.deadline)
}

func (c *virtualConnection) SetReadDeadline(deadline time.Time) error { return c.SetDeadline(deadline) }

// SetWriteDeadline has no effect, because a write never blocks.
func (c *virtualConnection) SetWriteDeadline(time.Time) error { return nil }

// Close interrupts the exchange in progress, which then closes its real connection.
func (c *virtualConnection) Close() error { return c.SetDeadline(time.Unix(1, 0)) }

func (c *virtualConnection) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (c *virtualConnection) RemoteAddr() net.Addr { return &net.TCPAddr{} }
