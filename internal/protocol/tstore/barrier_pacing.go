package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
)

// A barrier costs a datagram to and from many members, so barriers are paced in proportion to that number: hardly at
// all in a group of 3. See journal/barrier-budget.md.
const (
	// The least interval between barriers is barrierIntervalPerPeer for each peer after the first.
	barrierIntervalPerPeer  = 400 * time.Microsecond
	minLocalBarrierInterval = 200 * time.Microsecond
	minBarrierInterval      = 6 * time.Millisecond
	// Members that share a slot share its rate of barriers too, up to maxWideSlotBarrierInterval.
	maxWideSlotBarrierInterval = 30 * time.Millisecond
	// maxCongestedBarrierInterval lets about two barriers serve a slot whose readers the queues have spread out.
	maxCongestedBarrierInterval = groupclient.SlotDuration * 5 / 2
	maxRunningBarriers          = 6
	// maxRunningSharedBarriers cover most of a slot. If none of them has a majority yet, further ones would only add retries.
	maxRunningSharedBarriers = 3
)

const (
	// A slot has one barrier for each readersPerBarrier of its readers.
	readersPerBarrier = 24
	// The barriers of a slot send at most maxSlotRequestCount requests, or one for each readersPerRequest readers if that is more.
	maxSlotRequestCount, readersPerRequest = 128, 4
	// On slow or busy machines, the interval is at least roundTripsPerInterval round trips, up to maxSlowBarrierInterval.
	roundTripsPerInterval  = 5
	maxSlowBarrierInterval = groupclient.SlotDuration / 3
	// minPacingRoundTrip stands for any shorter round trip.
	minPacingRoundTrip = 800 * time.Microsecond
	// The last barrier of a slot starts a round trip and slotEndMargin after the slot's end, or maxSlotEndDelay if that is earlier.
	slotEndMargin, maxSlotEndDelay = 2 * time.Millisecond, 20 * time.Millisecond
)

// readerRateEstimator counts the readers of this member's slots. Those are seconds apart, and between them come a few
// hedges, which say nothing about the next slot. So it keeps the highest recent count.
type readerRateEstimator struct {
	windowStart, peakEnd time.Duration
	// peakCount is the number of readers to expect in a slot.
	count, peakCount int
}

func (e *readerRateEstimator) countReader(now time.Duration) {
	// A window also covers the readers that skewed clocks and delays move out of the slot.
	const windowDuration, peakDuration = groupclient.SlotDuration * 3 / 2, 100 * groupclient.SlotDuration
	if e.count == 0 || now >= e.windowStart+windowDuration {
		e.windowStart, e.count = now, 0
	}
	if e.count++; now >= e.peakEnd {
		e.peakCount = 0
	}
	// A count near the peak confirms it.
	if 4*e.count >= 3*e.peakCount {
		e.peakEnd, e.peakCount = now+peakDuration, max(e.peakCount, e.count)
	}
}

// predictCount returns peakCount, or the count that the current slot reaches at its rate so far, if that slot has set the peak.
// A member's first slot would otherwise get the long interval of a slot with few readers.
func (e *readerRateEstimator) predictCount(now time.Duration) int {
	if e.count < e.peakCount {
		return e.peakCount
	}
	return max(e.count, int(time.Duration(e.count-1)*groupclient.SlotDuration/max(now-e.windowStart, minBarrierInterval)))
}

// roundTripSmoother averages the node's mean round trip over the last barriers. That mean covers less than one barrier, and
// an interval that followed its noise would make the clients hedge.
type roundTripSmoother struct {
	mean        time.Duration
	sampleCount int
}

func (s *roundTripSmoother) addSample(sample time.Duration) {
	const maxSampleCount = 16
	s.sampleCount = min(s.sampleCount+1, maxSampleCount)
	s.mean += (sample - s.mean) / time.Duration(s.sampleCount)
}

// slotLoad is what decides the interval between the barriers of a slot.
type slotLoad struct {
	// independentCount omits the readers that arrive while another of their coordinator waits.
	readerCount, independentCount int
	// requestCount is the number of members that a barrier asks at first, which includes the spares.
	requestCount int
	roundTrip    time.Duration
}

// getSharingInterval returns the interval that keeps the barriers of a slot within their budget of datagrams.
//
// The budget holds in a healthy network too. An interval that rose only with the queues would raise the latency in one step,
// and the clients' hedges would then fill those queues.
func (l slotLoad) getSharingInterval() time.Duration {
	barrierCount := min(l.readerCount/readersPerBarrier, max(maxSlotRequestCount, l.readerCount/readersPerRequest)/l.requestCount)
	roundTrip := max(l.roundTrip, minPacingRoundTrip)
	interval := max(groupclient.SlotDuration/time.Duration(max(1, barrierCount)), min(roundTripsPerInterval*roundTrip, maxSlowBarrierInterval))
	// A few clients that each wait for their previous read gain nothing from a long interval, and cannot overload a network.
	interval = min(interval, time.Duration(l.independentCount)*roundTrip/3)
	// A whole number of intervals ends just after the slot, so that its last readers need no further barrier.
	return (groupclient.SlotDuration + min(roundTrip+slotEndMargin, maxSlotEndDelay)) / ((groupclient.SlotDuration + interval/2) / interval)
}

// paceBarriers sets the start of the barrier that reader is about to join.
func (q *readQueue) paceBarriers(reader Reader) {
	now := q.endpoint.Clock.Now()
	// A reader of all keys counts twice, because it is usually the batch of a relay, whose reads have waited there too.
	if q.readerRate.countReader(now); reader.NeedsAllKeys {
		q.readerRate.countReader(now)
	}
	// Readers of one coordinator that wait together are often one batch, whose next part waits for them.
	if q.readerCounts[reader.From] == 0 {
		q.independentRate.countReader(now)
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
	interval := max(time.Duration(peerCount)*barrierIntervalPerPeer, minBarrierInterval)
	interval = min(interval*time.Duration(max(1, reader.SlotWidth)), maxWideSlotBarrierInterval)
	// A read across sites has no time to spare.
	if !q.endpoint.RoundTrip.SpansSites(q.nodes, q.majority) {
		load := slotLoad{q.readerRate.predictCount(now), q.independentRate.peakCount, peerCount + 1, q.roundTrip.mean}
		sharingInterval := load.getSharingInterval()
		// A first reader waits only if another is likely to arrive meanwhile.
		if sharingInterval > minBarrierInterval && sharingInterval*time.Duration(load.independentCount) >= groupclient.SlotDuration {
			batcher.IdleDelay, batcher.MaxRunning = sharingInterval, min(batcher.MaxRunning, maxRunningSharedBarriers)
		}
		interval = max(interval, sharingInterval)
	}
	// Queues in the network lengthen the interval, so that congestion lowers the cost of a read. A mean of up to twice
	// the base comes from unequal distances.
	queueDelay := roundTrip.GetMean() - 2*roundTrip.GetBase()
	// The wait of a first reader overlaps with its fetches, which pass those queues too.
	if queueDelay > interval {
		batcher.IdleDelay = max(batcher.IdleDelay, min(queueDelay, maxCongestedBarrierInterval))
	}
	batcher.Interval = max(interval, min(2*queueDelay, maxCongestedBarrierInterval), getDistantBarrierInterval(distance))
}
