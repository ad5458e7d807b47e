package listener

import (
	"math"
	"syscall"
	"time"
)

const (
	// shortBacklog keeps the accepted connections recent, because the accept queue serves the oldest first.
	shortBacklog = 8
	// The kernel reduces fullBacklog to net.core.somaxconn, whose default is maxQueuedCount.
	fullBacklog, maxQueuedCount = math.MaxUint16, 4096
	// The backlog stays short for shortBacklogDuration after the last wait for a permit.
	shortBacklogDuration = time.Second
	permitPollInterval   = 10 * time.Millisecond
)

// acceptLimit makes the kernel drop the SYNs above the permits of the shedder. That is the only refusal which costs this
// process nothing, so the work for clients that ignore refusals stays bounded. See journal/overload-onset.md.
type acceptLimit struct {
	socket syscall.RawConn
	table  *ConnectionTable
	hasTLS bool
	// restoreTimer is active while the backlog is short.
	restoreTimer *time.Timer
}

func newAcceptLimit(socket syscall.RawConn, table *ConnectionTable, hasTLS bool) *acceptLimit {
	restoreTimer := time.AfterFunc(shortBacklogDuration, func() { setBacklog(socket, fullBacklog) })
	restoreTimer.Stop()
	return &acceptLimit{socket, table, hasTLS, restoreTimer}
}

// waitForPermit precedes each accept.
func (limit *acceptLimit) waitForPermit() {
	for !limit.table.shedder.TryTakeConnectionPermit(time.Now()) {
		// In the other order, the timer could fire between the two calls, and the backlog would stay short.
		setBacklog(limit.socket, shortBacklog)
		if wasShort := limit.restoreTimer.Reset(shortBacklogDuration); !wasShort {
			// The queued connections would be accepted after their timeouts.
			for count := 0; count < maxQueuedCount && limit.refuseNextConnection(); count++ {
			}
		}
		time.Sleep(permitPollInterval)
	}
}

// refuseNextConnection refuses the oldest connection of the accept queue, and reports whether there was one.
func (limit *acceptLimit) refuseNextConnection() bool {
	table := limit.table
	message, counter := table.getHandshakeRefusal(), &table.refusedHandshakeCount
	if !limit.hasTLS {
		response := overloadedResponse
		response.ReportClusterOverload(&table.shedder)
		message = append(appendHTTP1Header(nil, &response, http1Framing{isLast: true}, time.Now()), response.Body...)
		counter = &table.droppedCount
	}
	client, wasQueued := refuseQueuedConnection(limit.socket, message)
	if wasQueued {
		table.shedder.CountRefusal()
		table.countDrop(counter, client)
	}
	return wasQueued
}

// refuseQueuedHandshakes empties the accept queue while no read slot is free. The queue is long whenever the cost matters.
func (limit *acceptLimit) refuseQueuedHandshakes() {
	for limit.table.shedder.IsFull(time.Now()) && limit.refuseNextConnection() {
	}
}
