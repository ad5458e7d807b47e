package dialing

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// delayedConnection transmits each write after delay, in order, and does not block the writer meanwhile. The whole
// round trip is on the outbound path, so reads keep the deadlines of the underlying connection.
type delayedConnection struct {
	net.Conn
	delay time.Duration

	mutex sync.Mutex
	// lastWriteDone is closed once the latest write has been transmitted. It is nil before the first write.
	lastWriteDone chan struct{}
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	pending, done := bytes.Clone(data), make(chan struct{})
	c.mutex.Lock()
	previousDone := c.lastWriteDone
	c.lastWriteDone = done
	c.mutex.Unlock()
	time.AfterFunc(c.delay, func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		if _, err := c.Conn.Write(pending); err != nil {
			_ = c.Close() // The next read reports the failure.
		}
	})
	return len(data), nil
}
