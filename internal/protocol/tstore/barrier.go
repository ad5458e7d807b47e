package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	barrierTimeout = 1500 * time.Millisecond
	// maxListedKeys bounds the key list of a barrier reply. A longer list makes every key wait.
	maxListedKeys = 128
	// wakeRound is the round from which a barrier suspects the leader, and not just a lost datagram.
	wakeRound = 3
)

// barrier asks the members for the ends of their logs, for a batch of readers.
//
// An entry that committed before the barrier started is in the synced log, or below the floor, of at least
// one member of any majority. So a reader may go on once the state covers the replies of some majority. The
// state covers a reply that does not list the reader's key, or whose last entry, or an entry of a later
// term, has been applied. Any majority will do: if the first one leaves readers blocked, the barrier asks
// the other members too. A write that is on a minority then blocks nobody, and one that is on a majority is
// committed, so a read rarely waits for an election.
type barrier struct {
	*membership
	queue *readQueue

	race    rpc.Race
	readers []Reader
	request *wire.BarrierRequest
	// replies holds each member's first reply, with its keys sorted.
	replies    []*wire.BarrierReply
	replyCount int
	isAsked    []bool
	// acknowledged holds each member's newest acknowledged entry.
	acknowledged []wire.Position
}

func (q *readQueue) startBarrier(readers []Reader) {
	b := &barrier{
		membership: q.membership, queue: q, readers: readers,
		replies: make([]*wire.BarrierReply, len(q.nodes)), acknowledged: make([]wire.Position, len(q.nodes)), isAsked: make([]bool, len(q.nodes)),
		request: &wire.BarrierRequest{Group: q.address, Applied: q.machine.getCheckpoint()},
	}
	b.race = rpc.Race{
		Class: wire.ClassRead, Latency: &q.endpoint.RoundTrip, Deadline: q.endpoint.Clock.Now() + barrierTimeout,
		RunRound: b.runRound, OnTimeout: b.fail, Breaker: &q.breaker,
	}
	q.endpoint.Counters.Barriers++
	q.endpoint.StartRace(&b.race)
	for _, reader := range b.readers {
		if reader.Prefetch != nil && q.machine.hasState() {
			reader.Prefetch(q.machine.state)
		}
	}
}

func (b *barrier) hasMajority() bool { return b.replyCount >= b.majority }

func (b *barrier) finish() {
	b.race.Finish()
	b.readers = nil
	b.queue.removeBlocked(b)
}

func (b *barrier) fail() {
	q, readers := b.queue, b.readers
	b.race.Cancel()
	b.finish()
	refusal := q.recovery.checkActive()
	if refusal == nil {
		refusal = &wire.Refusal{Reason: wire.RefusalUnavailable}
	}
	for _, reader := range readers {
		q.completeReader(reader, refusal)
	}
	if !b.hasMajority() {
		q.batcher.FinishBatch()
	}
}

func (b *barrier) runRound(round int) {
	q := b.queue
	if q.isRetired || q.recovery.isRecovering {
		b.fail()
		return
	}
	if round == 0 {
		b.addReply(q.selfIndex, q.describeLog(b.request))
		b.askMembers(q.majority-1+q.selector.spareCount, false)
		return
	}
	// One barrier of a stalled group asks again for acknowledgements and entries, which help all of them.
	isOldestBlocked := q.isOldestBlocked(b)
	if missingCount := q.majority - b.replyCount; round == 1 && missingCount > 0 {
		q.selector.recordHedge()
		b.askMembers(2*missingCount+1, false)
	} else {
		b.askMembers(len(q.nodes), isOldestBlocked && round > 1)
	}
	if isOldestBlocked {
		b.acknowledged[q.selfIndex] = q.log.acknowledged
		b.fetchEntries(q.endpoint.Random.IntN(len(q.nodes)))
	}
	if round >= wakeRound && !q.endpoint.IsImpaired() {
		q.wakeGroup()
	}
}

// askMembers asks count members. Those that have left this barrier unanswered come last.
func (b *barrier) askMembers(count int, includesAnswered bool) {
	members := b.queue.selector.orderMembers(b.isAsked, func(member int) bool { return includesAnswered || b.replies[member] == nil })
	for _, member := range members[:min(count, len(members))] {
		b.askMember(member)
	}
}

func (b *barrier) askMember(member int) {
	b.isAsked[member] = true
	b.queue.selector.recordRequest(member, b.replies[b.selfIndex].RequestRate)
	b.race.Call(b.nodes[member], b.request, func(body wire.Value) {
		if reply, isReply := body.(*wire.BarrierReply); isReply && !b.queue.divergence.detectDivergence(reply.Applied) {
			b.queue.selector.recordReply(member, reply.RequestRate)
			b.addReply(member, reply)
		} else {
			b.queue.selector.recordRefusal(member)
		}
	})
}

func (b *barrier) addReply(member int, reply *wire.BarrierReply) {
	q := b.queue
	b.acknowledged[member] = b.acknowledged[member].GetNewer(reply.Acknowledged)
	isFirstMajority := false
	if b.replies[member] == nil {
		slices.Sort(reply.Keys)
		b.replies[member] = reply
		b.replyCount++
		isFirstMajority = b.replyCount == q.majority
	}
	if isFirstMajority {
		q.addBlocked(b)
	}
	q.machine.applyThrough(reply.Applied.Position)
	if !b.hasMajority() {
		return
	}
	q.machine.applyThrough(b.inferCommit())
	b.releaseReaders()
	if isFirstMajority && q.raft.hasLeader() {
		b.fetchEntries(q.raft.getLeaderIndex())
	}
}

// inferCommit returns the newest entry that a majority has acknowledged in that entry's own term, or zero.
// That is Raft's commit rule, so it holds whether or not the leader has heard the acknowledgements.
func (b *barrier) inferCommit() wire.Position {
	var newest wire.Position
	for _, position := range b.acknowledged {
		newest = newest.GetNewer(position)
	}
	if newest.Index <= b.queue.machine.getApplied().Index {
		return wire.Position{}
	}
	var indexes []uint64
	for _, position := range b.acknowledged {
		if position.Term == newest.Term {
			indexes = append(indexes, position.Index)
		}
	}
	if len(indexes) < b.majority {
		return wire.Position{}
	}
	slices.Sort(indexes)
	return wire.Position{Term: newest.Term, Index: indexes[len(indexes)-b.majority]}
}

// affectsReader reports that the unapplied entries of reply may change what reader reads.
func affectsReader(reply *wire.BarrierReply, reader Reader) bool {
	_, isListed := slices.BinarySearch(reply.Keys, reader.Key)
	return isListed || reply.AffectsAllKeys || reader.NeedsAllKeys
}

// releaseReaders completes each reader for which the state covers the replies of a majority.
func (b *barrier) releaseReaders() {
	q := b.queue
	if isAwaitingState := !q.machine.hasState() && !q.isRetired; isAwaitingState || !b.race.IsRunning() {
		return
	}
	var uncovered []*wire.BarrierReply
	for _, reply := range b.replies {
		if reply != nil && q.machine.getApplied().IsBefore(reply.Last) {
			uncovered = append(uncovered, reply)
		}
	}
	readers := b.readers
	b.readers = nil
	for _, reader := range readers {
		coveredCount := b.replyCount
		for _, reply := range uncovered {
			if affectsReader(reply, reader) {
				coveredCount--
			}
		}
		// In a retired group, completeReader redirects the reader.
		if coveredCount >= q.majority || q.isRetired {
			q.completeReader(reader, nil)
		} else {
			b.readers = append(b.readers, reader)
		}
	}
	if len(b.readers) == 0 {
		b.finish()
	}
}

// fetchEntries asks a member for the next committed entries, for as long as readers are blocked.
func (b *barrier) fetchEntries(member int) {
	q := b.queue
	if member == q.selfIndex || !q.machine.hasState() || !b.race.IsRunning() {
		return
	}
	appliedIndex := q.machine.state.Applied.Index
	b.race.Poll(q.nodes[member], &wire.FollowRequest{Group: q.address, Applied: q.machine.getCheckpoint(), LogEnd: q.log.last}, func(body wire.Value) {
		switch reply := body.(type) {
		case *wire.FollowReply:
			if q.machine.applyFollowReply(reply); q.machine.state.Applied.Index > appliedIndex {
				b.fetchEntries(member)
			}
		case *wire.Refusal:
			q.directory.Learn(reply.Descriptor, q.nodes[member])
		}
	})
}
