package tstore

import "time"

// Barriers and appends each cost a datagram to and from many members, so both are paced in proportion to that
// number: hardly at all in a group of 3. See journal/pacing.md.
const (
	barrierIntervalPerPeer = 2250 * time.Microsecond
	minBarrierInterval     = 200 * time.Microsecond
	// maxBarrierInterval lets three barriers serve a slot whose reads arrive a few milliseconds late.
	maxBarrierInterval = SlotDuration * 36 / 100
	// maxCongestedBarrierInterval lets one barrier serve a slot.
	maxCongestedBarrierInterval = SlotDuration * 3 / 2
	maxRunningBarriers          = 6
	// busyBatchSize is the mean number of readers of a barrier from which the first reader of a slot waits too.
	busyBatchSize = 3

	appendIntervalPerPeer = 8 * time.Millisecond
	// maxAppendInterval lets the next batch announce a commit, before a heartbeat would.
	maxAppendInterval = activeHeartbeatInterval * 9 / 10
)

// paceBarriers sets the start of the barrier that the next reader joins.
func (g *group) paceBarriers() {
	batcher, roundTrip := &g.reads.batcher, &g.endpoint.RoundTrip
	// The barriers of an impaired member mostly time out, after asking every member several times.
	if batcher.MaxRunning = maxRunningBarriers; g.endpoint.IsImpaired() {
		batcher.MaxRunning = 1
	}
	batcher.Interval = min(max(time.Duration(g.majority-2+g.reads.spareCount)*barrierIntervalPerPeer, minBarrierInterval), maxBarrierInterval)
	if len(g.nodes) <= maxLocalGroupSize {
		return
	}
	// Queues in the network lengthen the interval, so that congestion lowers the cost of a read.
	batcher.Interval = max(batcher.Interval, min(2*(roundTrip.GetMean()-roundTrip.GetBase()), maxCongestedBarrierInterval))
	if g.reads.meanBatchSize >= busyBatchSize {
		batcher.DelayIfIdle()
	}
}

func (g *group) recordBatchSize(readerCount int) {
	g.reads.meanBatchSize += (float64(min(readerCount, 4*busyBatchSize)) - g.reads.meanBatchSize) / 4
}

func (g *group) getAppendInterval() time.Duration {
	return min(time.Duration(g.majority-2)*appendIntervalPerPeer, maxAppendInterval)
}
