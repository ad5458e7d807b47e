package coordinator

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxImpairedCount bounds the requests in progress on a node that loses requests to many peers. It thus sends
	// its clients elsewhere at once, and does not multiply their requests by hedges.
	maxImpairedCount = 4
	// reductionDuration is how long a window stays reduced after a request that took its class's overloadLatency.
	// A rotation ends that, because the successor has none of the backlog.
	reductionDuration = 4 * time.Second
)

// requestClass is a kind of request whose latency has causes of its own. journal/peer-overload.md has the measurements.
type requestClass struct {
	minWindowSize int
	// The target latency is localLatency plus roundTripCount round trips without queueing.
	localLatency   time.Duration
	roundTripCount int
	// isWrite also applies the window while successes are slow, because writes queue for disks and for the log. Reads must
	// not do that: anyone can make them slow, by asking for keys whose copies are blocked.
	isWrite bool
	// overloadLatency, unless zero, is the latency, without slot.objectWaitTime, from which a request reduces its window.
	overloadLatency time.Duration
}

var (
	// A refused read comes back at other nodes, which costs more than it saves unless its answer would be too late. So the
	// target is just below the time at which a client retries anyway.
	readClass       = requestClass{minWindowSize: 4, localLatency: 700 * time.Millisecond, roundTripCount: 2}
	smallWriteClass = requestClass{minWindowSize: 12, localLatency: time.Second, roundTripCount: 6, isWrite: true, overloadLatency: 3 * time.Second}
	largeWriteClass = requestClass{minWindowSize: 4, localLatency: 2 * time.Second, roundTripCount: 12, isWrite: true}
)

func (c requestClass) getTargetLatency(baseRoundTrip time.Duration) time.Duration {
	return c.localLatency + time.Duration(c.roundTripCount)*baseRoundTrip
}

// admission limits the requests of one class that are in progress while peers are congested. Each shard has a window of
// its own, so a slow shard does not affect the others. A window holds its minimum, plus as many requests as it completes
// within the target latency. By Little's law, more would only wait in the queues of peers. It has no queue, because the
// client of a waiting request would send duplicates to other nodes.
type admission struct {
	requestClass
	endpoint     *rpc.Endpoint
	getEpoch     func(wire.ShardID) wire.Epoch
	windows      []window
	runningCount int
}

type window struct {
	successes      hedging.Rate
	successLatency hedging.Latency
	// repeatCount is the part of runningCount whose keys another read had in progress.
	runningCount, repeatCount int
	// epoch is that of the shard at the last admission. reducedUntil applies to it.
	epoch        wire.Epoch
	reducedUntil time.Duration
}

// slot is an admitted request.
type slot struct {
	admission  *admission
	window     *window
	admittedAt time.Duration
	epoch      wire.Epoch
	// objectWaitTime is the time spent in lookups and puts. Blocked holders prolong it without any overload of the shard.
	objectWaitTime time.Duration
	isRepeat       bool
}

func newAdmission(endpoint *rpc.Endpoint, shardCount int, getEpoch func(wire.ShardID) wire.Epoch, class requestClass) *admission {
	empty := window{successes: hedging.Rate{Window: class.localLatency}, successLatency: hedging.Latency{Maximum: WriteTimeout}}
	return &admission{requestClass: class, endpoint: endpoint, getEpoch: getEpoch, windows: slices.Repeat([]window{empty}, shardCount+1)}
}

func (a *admission) tryAcquireSlot(shard wire.ShardID) (_ slot, isAdmitted bool) {
	return a.tryAcquireKeySlot(shard, false)
}

// tryAcquireKeySlot with isNewKey ignores the repeated reads of other keys. Those of a blocked key would otherwise fill the window.
func (a *admission) tryAcquireKeySlot(shard wire.ShardID, isNewKey bool) (_ slot, isAdmitted bool) {
	now, w := a.endpoint.Clock.Now(), &a.windows[shard]
	if epoch := a.getEpoch(shard); epoch != w.epoch {
		w.epoch, w.reducedUntil = epoch, 0
	}
	isImpaired := a.runningCount >= maxImpairedCount && a.endpoint.IsImpaired()
	if isImpaired {
		a.endpoint.Counters.ImpairedRefusals++
	}
	runningCount := w.runningCount
	if isNewKey {
		runningCount -= w.repeatCount
	}
	if isImpaired || a.isWindowFull(w, runningCount, now) {
		a.endpoint.Counters.CongestionRefusals++
		return slot{}, false
	}
	w.runningCount++
	a.runningCount++
	return slot{admission: a, window: w, admittedAt: now, epoch: w.epoch}, true
}

func (a *admission) isWindowFull(w *window, runningCount int, now time.Duration) bool {
	target := a.getTargetLatency(a.endpoint.RoundTrip.GetBase())
	completedCount := int(w.successes.Add(now, 0) * target.Seconds())
	// The minimum windows of many nodes together keep a leader overloaded, and CheckCongestion ignores a few slow peers.
	// See journal/bug-overload-collapse.md.
	if now < w.reducedUntil && a.endpoint.GetRosterSize() >= minSheddingNodeCount {
		return runningCount >= 1+completedCount/2
	}
	return runningCount >= a.minWindowSize+completedCount &&
		(a.isWrite && w.successLatency.GetMean() > target || a.endpoint.CheckCongestion())
}

func (s *slot) markRepeat() {
	s.isRepeat = true
	s.window.repeatCount++
}

func (s *slot) releaseSlot(isSuccess bool) {
	now, w := s.admission.endpoint.Clock.Now(), s.window
	if isSuccess {
		w.successes.Add(now, 1)
		w.successLatency.Observe(now - s.admittedAt)
	}
	if limit := s.admission.overloadLatency; limit > 0 && s.epoch == w.epoch && now-s.admittedAt-s.objectWaitTime >= limit {
		w.reducedUntil = now + reductionDuration
	}
	if s.isRepeat {
		w.repeatCount--
	}
	w.runningCount--
	s.admission.runningCount--
}
