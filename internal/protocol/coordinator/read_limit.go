package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// journal/shared-processors.md has the measurements.
const (
	// minSheddingNodeCount leaves a refused client enough other nodes. It does not repeat a read at one node for a second.
	minSheddingNodeCount = 16
	minReadLimit         = 3
	// The target latency is targetLocalLatency plus targetRoundTripCount round trips without queueing. A lower one refuses
	// first attempts in a brief congestion, and their retries then sustain it. See journal/hedge-storms.md.
	targetLocalLatency   = 200 * time.Millisecond
	targetRoundTripCount = 4
	answerRateWindow     = 200 * time.Millisecond
	// A read counts for at most maxAgeFactor times the target, so that reads of a failed shard do not fill the limit.
	maxAgeFactor = 3
	// limitDuration outlasts the congestion, because the limit itself hides it.
	limitDuration = 2 * time.Second
	// Pings confirm a congestion too late. So the limit also applies for provisionalDuration, at most once in each
	// provisionalInterval, if overdue reads fill it and round trips have provisionalQueueDelay. Reads of blocked keys
	// are overdue too, so it also needs a slow shard check, and ends before a refused client's next round of attempts.
	provisionalDuration   = 400 * time.Millisecond
	provisionalInterval   = 4 * time.Second
	provisionalQueueDelay = time.Millisecond
)

// congestionMonitor is implemented by peerMonitor.
type congestionMonitor interface {
	CheckCongestion() bool
	GetQueueDelay() time.Duration
	// isShardCheckSlow reports whether a read that needs no copy takes maxLatency too.
	isShardCheckSlow(maxLatency time.Duration) bool
}

// readLimit is the number of reads, of all shards together, that this node should have in progress while its peers lack
// processor time: minReadLimit, plus as many as it answers within the target latency. The listener enforces it.
type readLimit struct {
	peers congestionMonitor
	// startTimes has the reads that count, oldest first.
	startTimes                      []time.Duration
	answers                         hedging.Rate
	limitedUntil, nextProvisionalAt time.Duration
	// pendingKeys has the keys of the reads that count.
	pendingKeys map[string]bool
	// addedLatency raises the target latency.
	addedLatency time.Duration
}

func newReadLimit(peers congestionMonitor) *readLimit {
	return &readLimit{peers: peers, pendingKeys: map[string]bool{}, answers: hedging.Rate{Window: answerRateWindow}}
}

func (l *readLimit) recordStart(now time.Duration) { l.startTimes = append(l.startTimes, now) }

func (l *readLimit) recordEnd(startedAt, now time.Duration, isAnswered bool) {
	if index, isCounted := slices.BinarySearch(l.startTimes, startedAt); isCounted {
		// Reads mostly end in order, so this moves the older ones.
		copy(l.startTimes[1:index+1], l.startTimes[:index])
		l.startTimes = l.startTimes[1:]
	}
	l.recordAnswer(now, isAnswered)
}

func (l *readLimit) recordAnswer(now time.Duration, isAnswered bool) {
	if isAnswered {
		l.answers.Add(now, 1)
	}
}

func getTargetLatency(baseRoundTrip time.Duration) time.Duration {
	return targetLocalLatency + targetRoundTripCount*baseRoundTrip
}

func (l *readLimit) countFreeSlots(now, baseRoundTrip time.Duration) int {
	target := getTargetLatency(baseRoundTrip) + l.addedLatency
	expiredCount, _ := slices.BinarySearch(l.startTimes, now-maxAgeFactor*target)
	l.startTimes = l.startTimes[expiredCount:]
	overdueCount, _ := slices.BinarySearch(l.startTimes, now-target)
	// The check starts early enough to have a result when these reads are overdue.
	slowCount, _ := slices.BinarySearch(l.startTimes, now-target/2)
	limit := minReadLimit + int(l.answers.Add(now, 0)*target.Seconds())
	switch {
	// A check may cost a ping, so none follows a recent confirmation.
	case len(l.startTimes) >= limit && now >= l.limitedUntil-limitDuration/2 && l.peers.CheckCongestion():
		l.limitedUntil = now + limitDuration
	case now < l.limitedUntil:
	case slowCount >= limit && now >= l.nextProvisionalAt && l.peers.GetQueueDelay() > provisionalQueueDelay &&
		l.peers.isShardCheckSlow(target/2) && overdueCount >= limit:
		l.limitedUntil, l.nextProvisionalAt = now+provisionalDuration, now+provisionalInterval
	default:
		return math.MaxInt
	}
	return limit - len(l.startTimes)
}

// readLimitEntry is the start time of a read that counts against the limit, or zero.
type readLimitEntry time.Duration

// countRead returns the argument of finishRead. Concurrent reads of one key count once, so that a key whose copies are
// blocked takes one slot. In an overloaded cluster all count, because one hot key may be the cause.
func (c *Coordinator) countRead(key string) readLimitEntry {
	l, startedAt := c.readLimit, c.endpoint.Clock.Now()
	if !c.hasReadLimit() || l.pendingKeys[key] && startedAt >= c.overload.confirmedUntil {
		return 0
	}
	l.pendingKeys[key] = true
	l.recordStart(startedAt)
	return readLimitEntry(startedAt)
}

func (l *readLimit) finishRead(entry readLimitEntry, key string, now time.Duration, isAnswered bool) {
	if entry == 0 {
		l.recordAnswer(now, isAnswered)
		return
	}
	delete(l.pendingKeys, key)
	l.recordEnd(time.Duration(entry), now, isAnswered)
}

func (c *Coordinator) hasReadLimit() bool {
	return len(c.directory.Catalog.Roster.Order) >= minSheddingNodeCount
}

// CountFreeReadSlots implements api.Operations.
func (c *Coordinator) CountFreeReadSlots() int {
	if !c.hasReadLimit() {
		return math.MaxInt
	}
	return c.readLimit.countFreeSlots(c.endpoint.Clock.Now(), c.endpoint.RoundTrip.GetBase())
}
