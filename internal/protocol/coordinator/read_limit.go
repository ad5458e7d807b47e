package coordinator

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// journal/read-limit.md has the measurements.
const (
	// minSheddingNodeCount leaves a refused client enough other nodes. It does not repeat a read at one node for a second.
	minSheddingNodeCount        = 16
	minNodeLimit, minShardLimit = 3, 4
	// The target latency is targetLocalLatency plus targetRoundTripCount round trips without queueing. A lower one refuses
	// first attempts in a brief congestion, and their retries then sustain it. See journal/hedge-storms.md.
	targetLocalLatency   = 200 * time.Millisecond
	targetRoundTripCount = 4
	// overloadAddedLatency raises the target in an overloaded cluster. On saturated processors even a single read exceeds the
	// normal target, so the limits would fall to their minimum, and the time would go to refusals.
	overloadAddedLatency = 200 * time.Millisecond
	answerRateWindow     = 200 * time.Millisecond
	// A read counts for the node for at most maxAgeFactor times the target, so that reads of a failed shard do not fill its limit.
	maxAgeFactor = 3
	// limitDuration outlasts the congestion, because the limit itself hides it.
	limitDuration = 2 * time.Second
	// The pool holds maxPooledCount reads. It takes a further read of a pending key only below maxDuplicateCount.
	maxPooledCount, maxDuplicateCount = 16, 8
)

// readLimit bounds the reads in progress while peers are congested: a minimum, plus as many as are answered within the target
// latency. By Little's law, more would only wait in the queues of peers. It has no queue, because the client of a waiting read
// would send duplicates to other nodes. The listener enforces the node's limit, and tryAcquireSlot each shard's share of it.
//
// Anyone can make reads slow, by asking for keys whose copies are blocked. So a read that has passed its barrier and waits for
// copies moves to a small pool, which counts for neither limit. Further reads of a pending key start there, because they share
// its fate. An overloaded cluster has no pool, because one hot key or slow copies may be the cause.
type readLimit struct {
	endpoint *rpc.Endpoint
	shards   []shardLoad
	answers  hedging.Rate
	// counted has the *readSlot that count for the node, oldest first.
	counted list.List
	// runningCount includes pooledCount.
	runningCount, pooledCount int
	pendingKeys               map[string]pendingKey
	// The node's limit applies until limitedUntil. overloadDetector sets clusterOverloadedUntil.
	limitedUntil, clusterOverloadedUntil time.Duration
}

type shardLoad struct {
	answers hedging.Rate
	// runningCount excludes the pool.
	runningCount int
}

type pendingKey struct {
	readCount int
	// needsCopies is set from a report that a read waits for copies, until the next answer.
	needsCopies bool
}

// readSlot is an admitted read.
type readSlot struct {
	limit      *readLimit
	shard      *shardLoad
	key        string
	admittedAt time.Duration
	// element is nil once the read no longer counts for the node.
	element  *list.Element
	isPooled bool
}

func newReadLimit(endpoint *rpc.Endpoint, shardCount int) *readLimit {
	noAnswers := hedging.Rate{Window: answerRateWindow}
	return &readLimit{
		endpoint: endpoint, answers: noAnswers, pendingKeys: map[string]pendingKey{},
		shards: slices.Repeat([]shardLoad{{answers: noAnswers}}, shardCount+1),
	}
}

func (l *readLimit) isClusterOverloaded() bool {
	return l.endpoint.Clock.Now() < l.clusterOverloadedUntil
}

func (l *readLimit) getNormalTarget() time.Duration {
	return targetLocalLatency + targetRoundTripCount*l.endpoint.RoundTrip.GetBase()
}

func (l *readLimit) getTarget() time.Duration {
	if l.isClusterOverloaded() {
		return l.getNormalTarget() + overloadAddedLatency
	}
	return l.getNormalTarget()
}

func (l *readLimit) countAnswersWithinTarget(answers *hedging.Rate) int {
	return int(answers.Add(l.endpoint.Clock.Now(), 0) * l.getTarget().Seconds())
}

// tryAcquireSlot returns nil for a refusal.
func (l *readLimit) tryAcquireSlot(shardID wire.ShardID, key string) *readSlot {
	shard, pending := &l.shards[shardID], l.pendingKeys[key]
	fitsPool := pending.readCount > 0 && l.pooledCount < maxDuplicateCount
	isPooled := (fitsPool || pending.needsCopies) && !l.isClusterOverloaded()
	isFull := !fitsPool
	if !isPooled {
		isFull = shard.runningCount >= minShardLimit+l.countAnswersWithinTarget(&shard.answers)
	}
	if isImpairedAndFull(l.endpoint, l.runningCount) || isFull && l.endpoint.CheckCongestion() {
		l.endpoint.Counters.CongestionRefusals++
		return nil
	}
	slot := &readSlot{limit: l, shard: shard, key: key, admittedAt: l.endpoint.Clock.Now(), isPooled: isPooled}
	if isPooled {
		l.pooledCount++
	} else {
		slot.element = l.counted.PushBack(slot)
		shard.runningCount++
	}
	l.runningCount++
	pending.readCount++
	l.pendingKeys[key] = pending
	return slot
}

// countFreeSlots returns math.MaxInt unless the node's limit applies.
func (l *readLimit) countFreeSlots() int {
	now, maxAge := l.endpoint.Clock.Now(), maxAgeFactor*l.getTarget()
	for l.counted.Len() > 0 && now-l.counted.Front().Value.(*readSlot).admittedAt > maxAge {
		l.counted.Front().Value.(*readSlot).leaveNodeLimit()
	}
	freeCount := minNodeLimit + l.countAnswersWithinTarget(&l.answers) - l.counted.Len()
	// A check may cost a ping, so none follows a recent confirmation.
	if freeCount <= 0 && now >= l.limitedUntil-limitDuration/2 && l.endpoint.CheckCongestion() {
		l.limitedUntil = now + limitDuration
	}
	if now >= l.limitedUntil {
		return math.MaxInt
	}
	return freeCount
}

// ObserveWait implements rpc.WaitObserver.
func (s *readSlot) ObserveWait(cause wire.WaitCause) {
	l := s.limit
	if cause != wire.WaitPage && cause != wire.WaitValue {
		return
	}
	l.pendingKeys[s.key] = pendingKey{readCount: l.pendingKeys[s.key].readCount, needsCopies: true}
	if !s.isPooled && l.pooledCount < maxPooledCount && !l.isClusterOverloaded() {
		s.leaveNodeLimit()
		s.shard.runningCount--
		l.pooledCount++
		s.isPooled = true
	}
}

func (s *readSlot) leaveNodeLimit() {
	if s.element != nil {
		s.limit.counted.Remove(s.element)
		s.element = nil
	}
}

// releaseSlot ends the read. No method may be called afterwards.
func (s *readSlot) releaseSlot(isAnswered bool) {
	l, pending := s.limit, s.limit.pendingKeys[s.key]
	if s.leaveNodeLimit(); s.isPooled {
		l.pooledCount--
	} else {
		s.shard.runningCount--
	}
	l.runningCount--
	if isAnswered {
		now := l.endpoint.Clock.Now()
		l.answers.Add(now, 1)
		s.shard.answers.Add(now, 1)
		pending.needsCopies = false
	}
	if pending.readCount--; pending.readCount == 0 {
		delete(l.pendingKeys, s.key)
	} else {
		l.pendingKeys[s.key] = pending
	}
}

// CountFreeReadSlots implements api.Operations.
func (c *Coordinator) CountFreeReadSlots() int {
	if c.endpoint.GetRosterSize() < minSheddingNodeCount {
		return math.MaxInt
	}
	return c.readLimit.countFreeSlots()
}
