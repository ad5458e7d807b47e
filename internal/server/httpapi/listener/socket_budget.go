package listener

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// These divide the memory limit. From the first share on, writes are throttled. Stalled bytes above the second cause evictions.
	// The third is the least that is charged between two measurements.
	throttleDivisor, evictionDivisor, measurementDivisor = 8, 4, 32
	// A throttled socket accepts throttledWriteSize bytes, and the next only once it has sent those.
	throttledWriteSize = 4 << 10
	// socketAllowance is what a throttled socket holds at most, if its client does not read. That causes no eviction.
	socketAllowance = 2 * throttledWriteSize
	// writeOverheadSize is the kernel's memory for a packet, besides its data.
	writeOverheadSize = 1 << 10
	// receiveBufferSize is Linux's default.
	receiveBufferSize = 128 << 10
	// maxTurnoverDuration spares the sockets whose clients only pause.
	maxTurnoverDuration = 500 * time.Millisecond
)

// socketBudget limits the kernel's memory for the sockets of a table. The kernel reports no release, so connections charge
// what they may have added, and a measurement then replaces those charges. It neither delays nor evicts the response to a client
// whose receive window is open. See journal/bug-unsent-bytes-outside-memory-limit.md.
type socketBudget struct {
	memoryLimit int64
	// credit is what may be charged before the next measurement.
	credit                   atomic.Int64
	isThrottled, isScheduled atomic.Bool
	// mutex is held during a measurement. The lock order is this mutex, the table's, a socketDescriptor's, and the socketPoller's.
	mutex sync.Mutex
}

// socketAccount is the part of a Connection that belongs to the socketBudget.
type socketAccount struct {
	// size is the last measurement, and the charges since.
	size atomic.Int64
	// isLingering means that the connection is closed, except that the kernel still sends its last response.
	isLingering atomic.Bool
	// isThrottled is the option of the socket.
	isThrottled atomic.Bool
	// turnoverAt is when the socket had last sent as much as it holds, and sentSize is that of the connection at that time.
	// The budget's mutex guards both.
	turnoverAt time.Time
	sentSize   int64
}

// socketUsage is the kernel's memory for one socket, in bytes.
type socketUsage struct{ sendSize, receiveSize int64 }

// heldSocket is a connection whose stalled bytes exceed socketAllowance.
type heldSocket struct {
	socketUsage
	connection *Connection
}

// chargeSocket may measure, so its caller must hold no mutex of the budget's lock order.
func (connection *Connection) chargeSocket(size int64) {
	connection.account.size.Add(size)
	if budget := &connection.table.sockets; budget.credit.Add(-size) < 0 {
		budget.mutex.Lock()
		defer budget.mutex.Unlock()
		if budget.credit.Load() < 0 {
			connection.table.measureSockets(time.Now())
		}
	}
}

// chargeUnreadInput records that the socket may have input that nobody reads for a while.
func (connection *Connection) chargeUnreadInput() {
	// A charge of zero could miss a measurement that has just started.
	connection.chargeSocket(max(receiveBufferSize-connection.account.size.Load(), 1))
	connection.table.scheduleMeasurement()
}

// updateThrottle reports whether the next write is throttled. A throttled response keeps its request's share of the limits for
// longer, so that other reads are refused. An event stream has no such share, and one change makes thousands of them write at once.
func (connection *Connection) updateThrottle() bool {
	isThrottled := connection.table.sockets.isThrottled.Load() &&
		(connection.eventStreamCount.Load() > 0 && connection.requestCount.Load() == 0 || !hasOpenWindow(connection.Conn))
	if connection.account.isThrottled.Swap(isThrottled) != isThrottled {
		setWriteThrottle(connection.Conn, isThrottled)
	}
	return isThrottled
}

// hasUnsentResponse reports whether a closed socket would keep more than socketAllowance, outside the budget. A process that stops ignores that.
func (connection *Connection) hasUnsentResponse() bool {
	return connection.account.size.Load() > socketAllowance && !connection.IsDraining() && getSocketUsage(connection.Conn).sendSize > socketAllowance
}

func (table *ConnectionTable) scheduleMeasurement() {
	budget := &table.sockets
	if budget.isScheduled.Load() || budget.isScheduled.Swap(true) {
		return
	}
	time.AfterFunc(stallCheckInterval, func() {
		budget.mutex.Lock()
		defer budget.mutex.Unlock()
		budget.isScheduled.Store(false)
		table.measureSockets(time.Now())
	})
}

// measureSockets needs the budget's mutex. It repeats itself while writes are throttled, or a socket holds more than socketAllowance.
func (table *ConnectionTable) measureSockets(now time.Time) {
	budget := &table.sockets
	previousCredit := budget.credit.Load()
	var totalSize, stalledSize, maxSize int64
	var held []heldSocket
	for _, connection := range table.listChargedConnections() {
		size, stalled := connection.measureSocket(now)
		totalSize, stalledSize, maxSize = totalSize+size, stalledSize+stalled.sendSize+stalled.receiveSize, max(maxSize, size)
		if connection.account.isLingering.Load() && !connection.hasUnsentResponse() {
			_ = connection.closeSocket()
		} else if stalled.sendSize+stalled.receiveSize > socketAllowance {
			held = append(held, heldSocket{stalled, connection})
		}
	}
	totalSize -= table.evictHeldSockets(held, stalledSize-budget.memoryLimit/evictionDivisor, now)
	throttleSize := budget.memoryLimit / throttleDivisor
	budget.isThrottled.Store(totalSize >= throttleSize)
	// The charges during this measurement remain.
	budget.credit.Add(max(throttleSize-totalSize, budget.memoryLimit/measurementDivisor) - previousCredit)
	if maxSize > socketAllowance || totalSize >= throttleSize {
		table.scheduleMeasurement()
	}
}

func (table *ConnectionTable) listChargedConnections() (charged []*Connection) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, connection := range table.connections {
		// A measurement can find the socket empty just before Close marks it as lingering.
		if connection.account.size.Load() > 0 || connection.account.isLingering.Load() {
			charged = append(charged, connection)
		}
	}
	return charged
}

// measureSocket returns the size of the socket, and its stalled part: the unread input, and the output behind a closed window.
func (connection *Connection) measureSocket(now time.Time) (size int64, stalled socketUsage) {
	account := &connection.account
	chargedSize, sentSize := account.size.Load(), connection.sentSize.Load()
	stalled = getSocketUsage(connection.Conn)
	size = stalled.sendSize + stalled.receiveSize
	account.size.Add(size - chargedSize)
	if stalled.sendSize > 0 && hasOpenWindow(connection.Conn) {
		stalled.sendSize = 0
	}
	if stalledSize := stalled.sendSize + stalled.receiveSize; stalledSize <= socketAllowance {
		account.turnoverAt = time.Time{}
	} else if account.turnoverAt.IsZero() || sentSize-account.sentSize >= stalledSize {
		account.turnoverAt, account.sentSize = now, sentSize
	}
	return size, stalled
}

// evictHeldSockets frees up to excessSize, the oldest bytes first, and returns the size that it has freed.
func (table *ConnectionTable) evictHeldSockets(held []heldSocket, excessSize int64, now time.Time) (freedSize int64) {
	if excessSize <= 0 {
		return 0
	}
	slices.SortFunc(held, func(a, b heldSocket) int {
		return cmp.Or(a.connection.account.turnoverAt.Compare(b.connection.account.turnoverAt), cmp.Compare(b.receiveSize, a.receiveSize))
	})
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, socket := range held {
		// No throttle limits the input, so a flood of it cannot wait for maxTurnoverDuration.
		isFlood := socket.receiveSize > socketAllowance && !socket.connection.hasUploaded.Load()
		if freedSize < excessSize && (isFlood || now.Sub(socket.connection.account.turnoverAt) >= maxTurnoverDuration) {
			table.evict(socket.connection)
			freedSize += socket.sendSize + socket.receiveSize
		}
	}
	return freedSize
}
