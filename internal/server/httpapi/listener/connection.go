package listener

import (
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/traffic"
)

const (
	// Limits on discarding the rest of a refused request.
	lingerTimeout  = 2 * time.Second
	maxLingerBytes = 64 << 20
	// sendProgressSize is what a client must receive in each evictableDuration, or its connection counts as stalled.
	// At a lower rate, the largest value would miss transferTimeout anyway.
	sendProgressSize = 64 << 10
)

// ClientAddress is the unit of fairness: an IPv4 address, or the /64 prefix of an IPv6 address.
type ClientAddress [16]byte

// NewClientAddress returns the unit to which address belongs.
func NewClientAddress(address netip.Addr) ClientAddress {
	result := address.As16()
	if !address.Unmap().Is4() {
		clear(result[8:])
	}
	return result
}

// String returns an IPv4 address, or an IPv6 prefix in CIDR notation.
func (client ClientAddress) String() string {
	address := netip.AddrFrom16(client).Unmap()
	if address.Is4() {
		return address.String()
	}
	return netip.PrefixFrom(address, 64).String()
}

func getClientAddress(socket net.Conn) ClientAddress {
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	return NewClientAddress(remote.AddrPort().Addr())
}

// Connection is an accepted socket and its entry in a ConnectionTable.
type Connection struct {
	net.Conn
	table  *ConnectionTable
	Client ClientAddress
	// IsConfidential is set for TLS and for loopback.
	IsConfidential, isHTTP2 bool
	// clientCount points to the number of connections of client, and inputChargedAt is the time up to which chargeInput
	// has used its allowance. The table's mutex guards them and index.
	clientCount    *int
	inputChargedAt time.Time
	index          int

	// sendCount counts the writes in progress, to the socket or to an HTTP/2 stream.
	requestCount, sendCount atomic.Int32
	// eventStreamCount is not part of requestCount. eventResponseCount includes each event stream of net/http from before its header.
	eventStreamCount, eventResponseCount atomic.Int32
	// unfinishedResponseCount counts the HTTP/2 responses whose handlers are about to return, after which net/http writes again.
	unfinishedResponseCount atomic.Int32
	// unhandledStreamCount counts the HTTP/2 streams that have not reached the handler, and may never do so.
	unhandledStreamCount atomic.Int32
	// idleSince is the time of the accept or of the last response. sendProgressAt is when sendCount left zero, or when sendProgressSize
	// was last completed. unhandledSince is when unhandledStreamCount left zero. All are relative to the table's creation.
	idleSince, sendProgressAt, unhandledSince atomic.Int64
	sentSize, receivedSize                    atomic.Int64
	// handshakeDelay is how long the ClientHello waited for this node. It adds to the age of the first request.
	handshakeDelay             time.Duration
	hasHandshake               bool
	hasHadRequest, hasUploaded atomic.Bool
	// hasNewInput reports a read of the socket since the last HTTP/2 stream. hasQueuedBurst reports a wait for pacers.furtherFrames.
	hasNewInput, hasQueuedBurst atomic.Bool
	// hasUnreadInput makes Close linger. isDrainedByNetHTTP exempts the connection from startDrain.
	hasUnreadInput, isDrainedByNetHTTP atomic.Bool
	account                            socketAccount
	// polled, unless nil, has no goroutine that would notice interrupt.
	polled atomic.Pointer[polledStream]
	// http2Input, unless nil, may wait for a turn instead of the socket.
	http2Input atomic.Pointer[http2Input]
}

// getConnection returns the connection under a stream that a listener passed to an adapter.
func getConnection(stream net.Conn) *Connection {
	if tlsStream, isTLS := stream.(interface{ NetConn() net.Conn }); isTLS {
		stream = tlsStream.NetConn()
	}
	result, _ := stream.(*Connection)
	return result
}

// GetShedder returns the listener's count of free read slots, which the handler must keep current.
func (connection *Connection) GetShedder() *admission.Shedder { return connection.table.GetShedder() }

// GetTrafficMonitor returns that of the listener, to which the handler must pass its requests.
func (connection *Connection) GetTrafficMonitor() *traffic.Monitor { return connection.table.monitor }

// IsDraining reports whether the listener is shutting down.
func (connection *Connection) IsDraining() bool { return connection.table.isDraining.Load() }

// EvictStalledConnections closes the listener's connections whose clients have stopped receiving.
func (connection *Connection) EvictStalledConnections(now time.Time) {
	connection.table.evictStalled(now)
}

// startRequest returns the number of requests in progress.
func (connection *Connection) startRequest() int32 { return connection.requestCount.Add(1) }

func (connection *Connection) finishRequest() {
	connection.recordTime(&connection.idleSince)
	connection.requestCount.Add(-1)
}

func (connection *Connection) isServing() bool {
	return connection.requestCount.Load() > 0 || connection.eventStreamCount.Load() > 0
}

func (connection *Connection) recordTime(field *atomic.Int64) {
	field.Store(int64(time.Since(connection.table.createdAt)))
}

func (connection *Connection) getTimeSince(field *atomic.Int64, now time.Time) time.Duration {
	return max(now.Sub(connection.table.createdAt)-time.Duration(field.Load()), 0)
}

func (connection *Connection) startSend() {
	if connection.sendCount.Load() == 0 {
		connection.recordTime(&connection.sendProgressAt)
	}
	connection.sendCount.Add(1)
}

func (connection *Connection) finishSend() { connection.sendCount.Add(-1) }

// isStalledFor reports whether the client stopped receiving its responses at least minDuration ago.
func (connection *Connection) isStalledFor(now time.Time, minDuration time.Duration) bool {
	return connection.sendCount.Load() > 0 && connection.getTimeSince(&connection.sendProgressAt, now) >= minDuration
}

// getIdleDuration returns how long the connection has waited for its client, or -1 if it serves a request. A
// connection that has not sent complete headers is idle.
func (connection *Connection) getIdleDuration(now time.Time) time.Duration {
	switch {
	case connection.isStalledFor(now, evictableDuration):
		return connection.getTimeSince(&connection.sendProgressAt, now)
	case !connection.isServing():
		return connection.getTimeSince(&connection.idleSince, now)
	default:
		return -1
	}
}

// Read implements net.Conn. Input is what makes a connection's buffers grow, and HTTP/2 frames such as PING and
// RST_STREAM cost memory and CPU time without reaching a handler. So HTTP/2 input needs admission too, unless the
// connection has carried an upload with a valid token.
func (connection *Connection) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	if connection.hasNewInput.Store(true); count == len(buffer) {
		connection.chargeUnreadInput()
	}
	if connection.hasUploaded.Load() {
		return count, err
	}
	table, needsTurn := connection.table, addAndCheckBoundary(&connection.receivedSize, count, pacedInputSize)
	if needsTurn {
		table.evictForMemory(time.Now())
	}
	if connection.isHTTP2 && (table.chargeInput(connection, count, time.Now()) || needsTurn && !table.pacers.input.Admit(connection.Client, 1)) {
		table.countDrop(&table.droppedCount, connection.Client)
		_ = connection.Close()
		return 0, net.ErrClosed
	}
	return count, err
}

// Write implements net.Conn, and records the client's progress.
func (connection *Connection) Write(buffer []byte) (totalCount int, _ error) {
	connection.startSend()
	defer connection.finishSend()
	for totalCount < len(buffer) {
		count, err := connection.writeChunk(buffer[totalCount:])
		connection.chargeSocket(int64(count) + writeOverheadSize)
		if totalCount += count; err != nil {
			return totalCount, err
		}
		if addAndCheckBoundary(&connection.sentSize, count, sendProgressSize) {
			connection.recordTime(&connection.sendProgressAt)
		}
	}
	return totalCount, nil
}

// writeChunk writes the start of buffer. It lets the frames of the only response in progress share a packet. If its client withholds the window,
// the kernel sends them after about 200 ms.
func (connection *Connection) writeChunk(buffer []byte) (int, error) {
	if connection.updateThrottle() {
		return writeAsSeparatePacket(connection.Conn, buffer[:min(len(buffer), throttledWriteSize)])
	}
	chunk := buffer[:min(len(buffer), sendProgressSize)]
	if connection.unfinishedResponseCount.Load() == 1 && connection.requestCount.Load() == 1 {
		return writeWithMoreToFollow(connection.Conn, chunk)
	}
	return connection.Conn.Write(chunk)
}

// addAndCheckBoundary adds count to total, and reports whether that passed a multiple of interval.
func addAndCheckBoundary(total *atomic.Int64, count int, interval int64) bool {
	return total.Add(int64(count))%interval < int64(count)
}

// Interrupt closes the socket under the code that serves it, which then calls Close.
func (connection *Connection) Interrupt() {
	if connection.hasUnsentResponse() && !hasOpenWindow(connection.Conn) {
		discardOnClose(connection.Conn)
	}
	_ = connection.Conn.Close()
	if polled := connection.polled.Load(); polled != nil {
		polled.signalInput()
	}
	if input := connection.http2Input.Load(); input != nil {
		input.interruptRead()
	}
}

// Close first discards unread input: closing a socket that has some sends a reset, and a client that is
// still sending its body would see that instead of the response (RFC 9112, section 9.6). A connection stays
// in the table while the kernel sends its last response, so that the socketBudget counts that.
func (connection *Connection) Close() error {
	if socket, isTCP := connection.Conn.(interface{ CloseWrite() error }); isTCP && connection.hasUnreadInput.Swap(false) {
		if socket.CloseWrite() == nil && connection.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.CopyN(io.Discard, connection, maxLingerBytes)
		}
	}
	if connection.hasUnsentResponse() {
		shutDownSocket(connection.Conn)
		connection.account.isLingering.Store(true)
		connection.table.scheduleMeasurement()
		return nil
	}
	return connection.closeSocket()
}

func (connection *Connection) closeSocket() error {
	connection.table.mutex.Lock()
	connection.table.remove(connection)
	connection.table.mutex.Unlock()
	return connection.Conn.Close()
}
