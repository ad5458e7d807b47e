package client

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/calltrace"
)

// idleTimeout is shorter than a node's, so that a request rarely meets a closing connection.
const idleTimeout = 50 * time.Second

// connectionPool holds the idle connections to one node. That of fasthttp needs a goroutine and two sync.Pools for each
// node, which thousands of clients or nodes cannot afford (journal/overload.md).
type connectionPool struct {
	mutex sync.Mutex
	// idle is ordered by expiry.
	idle []idleConnection
	// timer is not nil while it is pending.
	timer    *time.Timer
	isClosed bool
	// emptyCause describes the last dial or removal of a connection. It is empty until a dial has ended.
	emptyCause calltrace.DialCause
}

type idleConnection struct {
	net.Conn
	expiresAt time.Time
}

// takeConnection returns the most recently used connection, or nil and the reason why there is none.
func (pool *connectionPool) takeConnection() (net.Conn, calltrace.DialCause) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	count := len(pool.idle)
	if count == 0 {
		return nil, cmp.Or(pool.emptyCause, calltrace.DialNewNode)
	}
	connection := pool.idle[count-1].Conn
	pool.idle, pool.emptyCause = slices.Delete(pool.idle, count-1, count), calltrace.DialAllBusy
	return connection, ""
}

// setEmptyCause follows a dial, or the close of a connection that cannot carry another request.
func (pool *connectionPool) setEmptyCause(cause calltrace.DialCause) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.emptyCause = cause
}

func (pool *connectionPool) releaseConnection(connection net.Conn) {
	// The timer of the last attempt's deadline would otherwise wake the process.
	err := connection.SetDeadline(time.Time{})
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if err != nil || pool.isClosed {
		_ = connection.Close()
		return
	}
	if pool.idle = append(pool.idle, idleConnection{connection, time.Now().Add(idleTimeout)}); pool.timer == nil {
		pool.timer = time.AfterFunc(idleTimeout, pool.closeExpiredConnections)
	}
}

func (pool *connectionPool) closeExpiredConnections() {
	pool.closeConnections(time.Now(), calltrace.DialAfterExpiry)
}

func (pool *connectionPool) closeIdleConnections() { pool.closeConnectionsIdleSince(time.Now()) }

// closeConnectionsIdleSince follows an attempt that has had no response since startedAt: a NAT or firewall may
// have dropped every earlier connection.
func (pool *connectionPool) closeConnectionsIdleSince(startedAt time.Time) {
	pool.closeConnections(startedAt.Add(idleTimeout), calltrace.DialAfterFailure)
}

func (pool *connectionPool) closeConnections(latestExpiry time.Time, cause calltrace.DialCause) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.idle = slices.DeleteFunc(pool.idle, func(connection idleConnection) bool {
		isExpired := !connection.expiresAt.After(latestExpiry)
		if isExpired {
			_ = connection.Close() // An idle connection has no data to lose.
			pool.emptyCause = cause
		}
		return isExpired
	})
	if len(pool.idle) > 0 {
		pool.timer.Reset(time.Until(pool.idle[0].expiresAt))
	} else if pool.timer != nil {
		pool.timer.Stop()
		pool.timer = nil
	}
}

func (pool *connectionPool) close() {
	pool.mutex.Lock()
	pool.isClosed = true
	pool.mutex.Unlock()
	pool.closeIdleConnections()
}
