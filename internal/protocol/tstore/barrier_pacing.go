package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
)

// A barrier costs a datagram to and from many members, so barriers are paced in proportion to that number: hardly at
// all in a group of 3. See journal/pacing.md and journal/datagrams.md.
const (
	// The interval between barriers is barrierIntervalPerPeer for each peer after the first. On slow or busy nodes
	// it is a round trip for each peersPerRoundTrip peers.
	barrierIntervalPerPeer  = 400 * time.Microsecond
	peersPerRoundTrip       = 4
	minLocalBarrierInterval = 200 * time.Microsecond
	minBarrierInterval      = 6 * time.Millisecond
	maxBarrierInterval      = 20 * time.Millisecond
	// Members that share a slot share its rate of barriers too, up to maxWideSlotBarrierInterval.
	maxWideSlotBarrierInterval = 30 * time.Millisecond
	// maxCongestedBarrierInterval lets about two barriers serve a slot whose readers the queues have spread out.
	maxCongestedBarrierInterval = groupclient.SlotDuration * 5 / 2
	maxRunningBarriers          = 6
)

const (
	// A busy member waits busyIntervalPerPeer for each peer, up to maxBusyInterval. That is four barriers a slot in a group
	// of 27, and three in a larger one or with more spares. The last one also takes the readers just after the slot's end.
	busyIntervalPerPeer = 1750 * time.Microsecond
	maxBusyInterval     = groupclient.SlotDuration * 35 / 100
	// Below busySlotReaderCount readers in a slot, the interval falls in proportion. A few clients that each wait for their
	// previous read gain nothing from a longer one.
	busySlotReaderCount = 50
	// A barrier that readersPerPeer readers for each of its peers share is cheap, so it need not wait for more.
	readersPerPeer = 4
	// maxRunningBusyBarriers cover most of a slot. If none of them has a majority yet, further ones would only add retries.
	maxRunningBusyBarriers = 3
)

// readerRateEstimator counts the readers of this member's slots. Those are seconds apart, and between them come a few
// hedges, which say nothing about the next slot. So it keeps the highest recent count.
type readerRateEstimator struct {
	windowEnd, peakEnd time.Duration
	// peakCount is the number of readers to expect in a slot.
	count, peakCount int
}

func (e *readerRateEstimator) countReader(now time.Duration) {
	// A window also covers the readers that skewed clocks and delays move out of the slot.
	const windowDuration, peakDuration = groupclient.SlotDuration * 3 / 2, 100 * groupclient.SlotDuration
	if now >= e.windowEnd {
		e.windowEnd, e.count = now+windowDuration, 0
	}
	if e.count++; now >= e.peakEnd {
		e.peakCount = 0
	}
	// A count near the peak confirms it.
	if 4*e.count >= 3*e.peakCount {
		e.peakEnd, e.peakCount = now+peakDuration, max(e.peakCount, e.count)
	}
}

// getSharingInterval returns the interval that lets slotReaderCount readers share barriers of peerCount requests.
func getSharingInterval(slotReaderCount, peerCount int) time.Duration {
	busyInterval := min(time.Duration(peerCount)*busyIntervalPerPeer, maxBusyInterval)
	fillTime := time.Duration(readersPerPeer*peerCount) * groupclient.SlotDuration / time.Duration(max(1, slotReaderCount))
	return min(time.Duration(min(slotReaderCount, busySlotReaderCount))*busyInterval/busySlotReaderCount, fillTime)
}

// paceBarriers sets the start of the barrier that reader is about to join.
func (q *readQueue) paceBarriers(reader Reader) {
	// Readers of one coordinator that wait together count once. They are often one batch, whose next part waits for them.
	if q.readerCounts[reader.From] == 0 {
		q.readerRate.countReader(q.endpoint.Clock.Now())
	}
	batcher, roundTrip := &q.batcher, &q.endpoint.RoundTrip.Excess
	// The barriers of an impaired member mostly time out, after asking every member several times.
	if batcher.MaxRunning = maxRunningBarriers; q.endpoint.IsImpaired() {
		batcher.MaxRunning = 1
	}
	peerCount, distance := q.majority-2+q.selector.spareCount, q.selector.getMajorityDistance()
	if batcher.IdleDelay = 0; len(q.nodes) <= groupclient.MaxLocalGroupSize {
		// All members run barriers at once.
		batcher.Interval = max(time.Duration(peerCount*len(q.nodes))*barrierIntervalPerPeer, minLocalBarrierInterval, getDistantBarrierInterval(distance))
		return
	}
	intervalPerPeer, spansSites := barrierIntervalPerPeer, q.endpoint.RoundTrip.SpansSites(q.nodes, q.majority)
	if !spansSites {
		intervalPerPeer = max(intervalPerPeer, roundTrip.GetMean()/peersPerRoundTrip)
	}
	interval := min(max(time.Duration(peerCount)*intervalPerPeer, minBarrierInterval), maxBarrierInterval)
	interval = min(interval*time.Duration(max(1, reader.SlotWidth)), maxWideSlotBarrierInterval)
	// A read across sites has no time to spare.
	if sharingInterval := getSharingInterval(q.readerRate.peakCount, peerCount); !spansSites && sharingInterval > minBarrierInterval {
		batcher.IdleDelay, batcher.MaxRunning = sharingInterval, min(batcher.MaxRunning, maxRunningBusyBarriers)
	}
	// Queues in the network lengthen the interval, so that congestion lowers the cost of a read. A mean of up to twice
	// the base comes from unequal distances.
	queueDelay := roundTrip.GetMean() - 2*roundTrip.GetBase()
	// The wait of a first reader overlaps with its fetches, which pass those queues too.
	if queueDelay > interval {
		batcher.IdleDelay = max(batcher.IdleDelay, min(queueDelay, maxCongestedBarrierInterval))
	}
	batcher.Interval = max(interval, batcher.IdleDelay, min(2*queueDelay, maxCongestedBarrierInterval), getDistantBarrierInterval(distance))
}
