package httpapi

import (
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// evictableIdleDuration is how long a connection must be idle before any client can displace it.
	evictableIdleDuration = time.Second
	// Limits on discarding the rest of a refused request.
	lingerTimeout  = 2 * time.Second
	maxLingerBytes = 64 << 20
)

// clientAddress is the unit of fairness: an IPv4 address, or the /64 prefix of an IPv6 address.
type clientAddress [16]byte

func newClientAddress(address netip.Addr) clientAddress {
	result := address.As16()
	if !address.Unmap().Is4() {
		clear(result[8:])
	}
	return result
}

// connection is an accepted socket and its entry in a connectionTable.
type connection struct {
	net.Conn
	table  *connectionTable
	client clientAddress
	// isConfidential is set for TLS and for loopback.
	isConfidential bool
	// clientCount points to the number of connections of client. The table's mutex guards it and index.
	clientCount *int
	index       int

	requestCount atomic.Int32
	// idleSince is the time of the accept or of the last response, relative to the table's creation.
	idleSince atomic.Int64
	// hasUnreadInput makes Close linger. isDrainedByNetHTTP exempts the connection from startDrain.
	hasUnreadInput, isDrainedByNetHTTP atomic.Bool
	// onResponseSent belongs to the goroutine that serves the connection with fasthttp.
	onResponseSent func()
}

// getConnection returns the connection under a stream that a listener passed to an adapter.
func getConnection(stream net.Conn) *connection {
	if tlsStream, isTLS := stream.(*tls.Conn); isTLS {
		stream = tlsStream.NetConn()
	}
	result, _ := stream.(*connection)
	return result
}

func (connection *connection) startRequest() { connection.requestCount.Add(1) }

func (connection *connection) finishRequest() {
	connection.idleSince.Store(int64(time.Since(connection.table.createdAt)))
	connection.requestCount.Add(-1)
}

// Close first discards unread input: closing a socket that has some sends a reset, and a client that is
// still sending its body would see that instead of the response (RFC 9112, section 9.6).
func (connection *connection) Close() error {
	if socket, isTCP := connection.Conn.(interface{ CloseWrite() error }); isTCP && connection.hasUnreadInput.Swap(false) {
		if socket.CloseWrite() == nil && connection.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.CopyN(io.Discard, connection, maxLingerBytes)
		}
	}
	connection.table.mutex.Lock()
	connection.table.remove(connection)
	connection.table.mutex.Unlock()
	return connection.Conn.Close()
}

// connectionTable limits the number of connections. One client may hold all of them, until another needs
// one: a full table evicts from the client that has the most.
type connectionTable struct {
	limit      int
	createdAt  time.Time
	isDraining atomic.Bool
	drained    chan struct{}
	// droppedCount counts evicted and refused connections.
	droppedCount atomic.Uint64

	mutex        sync.Mutex
	connections  []*connection
	clientCounts map[clientAddress]*int
}

func newConnectionTable(limit int) *connectionTable {
	return &connectionTable{limit: limit, createdAt: time.Now(), drained: make(chan struct{}), clientCounts: make(map[clientAddress]*int)}
}

// add returns nil if the table refuses socket, which the caller must then close.
func (table *connectionTable) add(socket net.Conn, now time.Time) *connection {
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	address := remote.AddrPort().Addr()
	added := &connection{Conn: socket, table: table, client: newClientAddress(address), isConfidential: address.IsLoopback()}
	added.idleSince.Store(int64(now.Sub(table.createdAt)))

	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.isDraining.Load() {
		return nil
	}
	if len(table.connections) >= table.limit {
		table.droppedCount.Add(1)
		evicted := table.selectEviction(added)
		if evicted == nil {
			return nil
		}
		table.remove(evicted)
		_ = evicted.Conn.Close()
	}
	if table.clientCounts[added.client] == nil {
		table.clientCounts[added.client] = new(int)
	}
	added.clientCount, added.index = table.clientCounts[added.client], len(table.connections)
	*added.clientCount++
	table.connections = append(table.connections, added)
	return added
}

// selectEviction returns the longest idle connection of the client with the most connections. A connection
// that has not sent complete headers is idle. One with a request is evicted only to restore fair shares.
func (table *connectionTable) selectEviction(added *connection) *connection {
	ownCount := 0
	if count := table.clientCounts[added.client]; count != nil {
		ownCount = *count
	}
	var selected *connection
	var selectedIdleDuration time.Duration
	now := added.idleSince.Load()
	for _, candidate := range table.connections {
		count := *candidate.clientCount
		idleDuration, isEvictable := time.Duration(-1), count > ownCount+1
		if candidate.requestCount.Load() == 0 {
			idleDuration = time.Duration(max(now-candidate.idleSince.Load(), 0))
			isEvictable = count > ownCount || idleDuration >= evictableIdleDuration
		}
		if isEvictable && (selected == nil || count > *selected.clientCount ||
			(count == *selected.clientCount && idleDuration > selectedIdleDuration)) {
			selected, selectedIdleDuration = candidate, idleDuration
		}
	}
	return selected
}

// remove needs the mutex, and ignores a connection that it has already removed.
func (table *connectionTable) remove(removed *connection) {
	if removed.index < 0 {
		return
	}
	lastIndex := len(table.connections) - 1
	last := table.connections[lastIndex]
	table.connections[removed.index], last.index = last, removed.index
	table.connections[lastIndex], removed.index = nil, -1
	table.connections = table.connections[:lastIndex]
	if *removed.clientCount--; *removed.clientCount == 0 {
		delete(table.clientCounts, removed.client)
	}
	if lastIndex == 0 && table.isDraining.Load() {
		close(table.drained)
	}
}

func (table *connectionTable) getCount() int {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return len(table.connections)
}

// startDrain closes idle connections, and returns a channel that is closed once no connection remains.
func (table *connectionTable) startDrain() <-chan struct{} {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !table.isDraining.Swap(true) && len(table.connections) == 0 {
		close(table.drained)
	}
	for _, connection := range table.connections {
		if connection.requestCount.Load() == 0 && !connection.isDrainedByNetHTTP.Load() {
			_ = connection.Conn.Close()
		}
	}
	return table.drained
}

func (table *connectionTable) closeAll() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, connection := range table.connections {
		_ = connection.Conn.Close()
	}
}
