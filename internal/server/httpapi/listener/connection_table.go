package listener

import (
	"cmp"
	"hash/maphash"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/traffic"
)

const (
	// evictableDuration is how long a connection must be idle or stalled before any client can displace it.
	evictableDuration = time.Second
	// evictionSampleSize bounds the connections that one eviction compares.
	evictionSampleSize = 64
	// shareResolution is the number of steps in which an eviction compares the clients' shares of the table.
	shareResolution    = 16
	minInputInterval   = time.Second
	stallCheckInterval = 100 * time.Millisecond
	idleCheckInterval  = 5 * time.Second
)

// ConnectionTable limits the number of connections. One client may hold all of them, until another needs
// one: a full table evicts from the client that has the most.
type ConnectionTable struct {
	createdAt    time.Time
	hashSeed     maphash.Seed
	pacers       *pacers
	shedder      admission.Shedder
	monitor      *traffic.Monitor
	isDraining   atomic.Bool
	drained      chan struct{}
	eventStreams eventStreamSet
	sockets      socketBudget
	// droppedCount counts evicted and refused connections.
	droppedCount, refusedHandshakeCount atomic.Uint64
	// unreclaimableSize is the memory of the process after reclaimMemory has failed, and otherwise zero. reclaimMutex guards it.
	unreclaimableSize uint64
	reclaimMutex      sync.Mutex

	mutex           sync.Mutex
	guard           memoryGuard
	connections     []*Connection
	clientCounts    map[ClientAddress]*int
	stallsCheckedAt time.Time
}

// NewConnectionTable returns an empty table for up to limit connections.
func NewConnectionTable(limit int) *ConnectionTable {
	table := &ConnectionTable{
		guard: newMemoryGuard(limit), createdAt: time.Now(), hashSeed: maphash.MakeSeed(),
		drained: make(chan struct{}), clientCounts: make(map[ClientAddress]*int), monitor: traffic.NewMonitor(time.Now()),
	}
	table.pacers = newPacers(runtime.Gosched, table.reclaimMemory, defaultMemoryLimit)
	table.sockets.memoryLimit = defaultMemoryLimit
	return table
}

// Add returns nil if the table refuses socket, which the caller must then close.
func (table *ConnectionTable) Add(socket net.Conn, now time.Time) *Connection {
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	address := remote.AddrPort().Addr()
	added := &Connection{Conn: socket, table: table, Client: NewClientAddress(address), IsConfidential: address.IsLoopback()}
	added.idleSince.Store(int64(now.Sub(table.createdAt)))

	table.evictForMemory(now)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.isDraining.Load() {
		return nil
	}
	if len(table.connections) >= table.guard.limit {
		ownCount := 0
		if count := table.clientCounts[added.Client]; count != nil {
			ownCount = *count
		}
		evicted := table.selectEviction(ownCount, now)
		if evicted == nil {
			table.countDrop(&table.droppedCount, added.Client)
			return nil
		}
		table.evict(evicted)
	}
	if table.clientCounts[added.Client] == nil {
		table.clientCounts[added.Client] = new(int)
	}
	added.clientCount, added.index = table.clientCounts[added.Client], len(table.connections)
	*added.clientCount++
	table.connections = append(table.connections, added)
	return added
}

// selectEviction makes room for a client with ownCount connections. From a sample, it returns the longest idle
// connection of the client with the largest share. One that serves a request is evicted only to restore fair shares.
func (table *ConnectionTable) selectEviction(ownCount int, now time.Time) *Connection {
	var selected *Connection
	var selectedShare int
	var selectedIdleDuration time.Duration
	for index := range min(len(table.connections), evictionSampleSize) {
		if len(table.connections) > evictionSampleSize {
			index = rand.IntN(len(table.connections))
		}
		candidate := table.connections[index]
		count, idleDuration := *candidate.clientCount, candidate.getIdleDuration(now)
		isEvictable := count > ownCount+1 || (idleDuration >= 0 && count > ownCount) || idleDuration >= evictableDuration
		// A few more connections are no reason to prefer a busy one to an idle one.
		share := count * shareResolution / len(table.connections)
		if isEvictable && (selected == nil || cmp.Or(cmp.Compare(share, selectedShare), cmp.Compare(idleDuration, selectedIdleDuration)) > 0) {
			selected, selectedShare, selectedIdleDuration = candidate, share, idleDuration
		}
	}
	return selected
}

// evictForMemory applies the limit of the guard, and reports whether the process is short of memory.
func (table *ConnectionTable) evictForMemory(now time.Time) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.guard.updateLimit(len(table.connections), now)
	for len(table.connections) > table.guard.limit {
		// An ownCount of -1 makes every connection evictable.
		table.evict(table.selectEviction(-1, now))
	}
	return table.guard.isShort
}

// chargeInput reports whether the process lacks the memory for size bytes that an HTTP/2 connection has received.
// While memory is short, a client may still send pacedInputSize in each minInputInterval, divided among its connections.
// So a flood does not close the connections of other readers.
func (table *ConnectionTable) chargeInput(connection *Connection, size int, now time.Time) (isExcessive bool) {
	if !table.evictForMemory(now) {
		return false
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if earliest := now.Add(-minInputInterval); connection.inputChargedAt.Before(earliest) {
		connection.inputChargedAt = earliest
	}
	connection.inputChargedAt = connection.inputChargedAt.Add(time.Duration(size**connection.clientCount) * minInputInterval / pacedInputSize)
	return connection.inputChargedAt.After(now)
}

// evictStalled frees the memory and the streams of clients that have stopped receiving. Its callers lack those.
func (table *ConnectionTable) evictStalled(now time.Time) {
	table.mutex.Lock()
	isDue := now.Sub(table.stallsCheckedAt) >= stallCheckInterval
	if isDue {
		table.stallsCheckedAt = now
	}
	table.mutex.Unlock()
	if isDue {
		table.evictMatching(func(candidate *Connection) bool { return candidate.isStalledFor(now, evictableDuration) })
	}
}

func (table *ConnectionTable) evictMatching(isMatch func(*Connection) bool) (hasEvicted bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// remove changes only the current and the last element.
	for _, candidate := range slices.Backward(table.connections) {
		if isMatch(candidate) {
			table.evict(candidate)
			hasEvicted = true
		}
	}
	return hasEvicted
}

// expireIdleConnections closes the connections that exceed idleTimeout, until the table is drained.
func (table *ConnectionTable) expireIdleConnections() {
	for {
		select {
		case <-table.drained:
			return
		case <-time.After(idleCheckInterval):
		}
		table.mutex.Lock()
		now := time.Now()
		for _, candidate := range slices.Backward(table.connections) {
			if candidate.getIdleDuration(now) >= idleTimeout {
				table.remove(candidate)
				candidate.Interrupt()
			}
		}
		table.mutex.Unlock()
	}
}

func (table *ConnectionTable) evict(evicted *Connection) {
	table.countDrop(&table.droppedCount, evicted.Client)
	table.remove(evicted)
	evicted.Interrupt()
}

// remove needs the mutex, and ignores a connection that it has already removed.
func (table *ConnectionTable) remove(removed *Connection) {
	if removed.index < 0 {
		return
	}
	lastIndex := len(table.connections) - 1
	last := table.connections[lastIndex]
	table.connections[removed.index], last.index = last, removed.index
	table.connections[lastIndex], removed.index = nil, -1
	table.connections = table.connections[:lastIndex]
	if *removed.clientCount--; *removed.clientCount == 0 {
		delete(table.clientCounts, removed.Client)
	}
	if lastIndex == 0 && table.isDraining.Load() {
		close(table.drained)
	}
}

// GetShedder returns the count of free read slots that the connections share.
func (table *ConnectionTable) GetShedder() *admission.Shedder { return &table.shedder }

// GetTrafficMonitor returns the monitor that the connections share.
func (table *ConnectionTable) GetTrafficMonitor() *traffic.Monitor { return table.monitor }

// countDrop records in counter and in the monitor that a connection of client was refused or evicted.
func (table *ConnectionTable) countDrop(counter *atomic.Uint64, client ClientAddress) {
	counter.Add(1)
	if weight := table.monitor.DrawWeight(time.Now()); weight > 0 {
		table.monitor.AddSample(traffic.Sample{Weight: weight, Client: client.String(), IsDroppedConnection: true})
	}
}

// GetCount returns the number of open connections.
func (table *ConnectionTable) GetCount() int {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return len(table.connections)
}

// startDrain closes idle connections, and returns a channel that is closed once no connection remains.
func (table *ConnectionTable) startDrain() <-chan struct{} {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !table.isDraining.Swap(true) && len(table.connections) == 0 {
		close(table.drained)
	}
	for _, connection := range table.connections {
		if !connection.isServing() && !connection.isDrainedByNetHTTP.Load() {
			connection.Interrupt()
		}
	}
	return table.drained
}

func (table *ConnectionTable) closeAll() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, connection := range slices.Backward(table.connections) {
		table.remove(connection)
		connection.Interrupt()
	}
}
