package tstore

import (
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
	// majorityCheckRound follows two rounds that have asked every missing member.
	majorityCheckRound = 4
)

// barrier collects the replies that a batch of readers needs (see barrierTally).
//
// It asks a majority. If that leaves readers blocked, it asks the leader, whose reply releases them without any sync.
// Only if that is late does it ask everyone, and infer commits. A write that is on a minority then blocks nobody, and one
// that is on a majority is committed, so a read rarely waits for an election.
type barrier struct {
	*membership
	queue *readQueue

	race    rpc.Race
	readers []Reader
	request *wire.BarrierRequest
	tally   barrierTally
	isAsked []bool
	// siteMembers are left to readQueue.askSiteMembers in the first round.
	siteMembers []int
	// newest is the newest applied position in a reply, from newestMember. fetchTarget is its value at the last fetch.
	newest, fetchTarget wire.Position
	newestMember        int
	// mayInfer allows one call of spreadInference in each round after the first.
	mayInfer bool
	// repeatedAt is the start of the last round that could ask any member.
	repeatedAt time.Duration
	// holdUntil is the time before which no reply of another member counts. It is zero unless an earlier group was probed.
	holdUntil time.Duration
}

func (q *readQueue) startBarrier(readers []Reader) {
	b := &barrier{
		membership: q.membership, queue: q, readers: readers, tally: newBarrierTally(q.membership), isAsked: make([]bool, len(q.nodes)),
		request: &wire.BarrierRequest{Group: q.address, Applied: q.machine.getCheckpoint()}, repeatedAt: q.endpoint.Clock.Now(),
	}
	b.race = rpc.Race{
		Class: wire.ClassRead, Latency: &q.endpoint.RoundTrip.Excess, Deadline: q.endpoint.Clock.Now() + barrierTimeout,
		RunRound: b.runRound, OnTimeout: b.fail, Breaker: &q.breaker,
	}
	q.endpoint.Counters.Barriers++
	q.roundTrip.addSample(q.endpoint.RoundTrip.Excess.GetMean())
	q.endpoint.StartRace(&b.race)
	for _, reader := range b.readers {
		q.startPrefetch(&reader)
	}
}

func (b *barrier) finish() {
	b.race.Finish()
	b.readers = nil
	b.queue.removeBarrier(b)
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
	if !b.tally.hasMajority() {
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
		b.askMember(q.selfIndex)
		b.askFirstMembers(q.majority - 1 + q.selector.spareCount)
		return
	}
	if round >= majorityCheckRound && !b.tally.hasMajority() {
		q.prober.checkMajority(b.race.Deadline - barrierTimeout)
	}
	// One barrier of a stalled group asks again for acknowledgements and entries, which help all of them.
	isOldestBlocked := q.isOldestBlocked(b)
	if missingCount := q.majority - b.tally.replyCount; round == 1 && missingCount > 0 {
		q.selector.recordHedge()
		q.witness.watchBarrier(b)
		b.askMembers(2*missingCount+1, false)
	} else {
		b.askMembers(len(q.nodes), isOldestBlocked && round > 1)
	}
	if b.mayInfer = true; isOldestBlocked {
		b.askMember(q.selfIndex)
		b.fetchEntries(q.endpoint.Random.IntN(len(q.nodes)))
	}
	if round >= wakeRound && !q.endpoint.IsImpaired() {
		q.wakeGroup()
	}
}

// askMembers asks count members. Those that have left this barrier unanswered come last. A suspended member asks none.
func (b *barrier) askMembers(count int, includesAnswered bool) {
	if b.queue.prober.isSuspended() {
		b.queue.addSuspended(b)
		return
	}
	// A reply that only waits in a queue needs no second request.
	now := b.endpoint.Clock.Now()
	mayRepeat := now >= b.repeatedAt+b.endpoint.GetQueueAllowance()+b.endpoint.GetBackoff()
	if mayRepeat {
		b.repeatedAt = now
	}
	members := b.queue.selector.orderMembers(b.isAsked, func(member int) bool {
		return !b.isAsked[member] || mayRepeat && (includesAnswered || b.tally.replies[member] == nil)
	})
	for _, member := range members[:min(count, len(members))] {
		b.askMember(member)
	}
}

func (b *barrier) askMember(member int) {
	if member == b.selfIndex {
		b.isAsked[member] = true
		b.addReply(member, b.queue.answerBarrier(b.request))
	} else {
		b.askMemberFor([]*barrier{b}, member)
	}
}

// askMemberFor sends the request of b to another member. Its reply counts for each of barriers, which must all have started.
func (b *barrier) askMemberFor(barriers []*barrier, member int) {
	q := b.queue
	for _, waiting := range barriers {
		waiting.isAsked[member] = true
	}
	q.selector.recordRequest(member, b.tally.replies[b.selfIndex].RequestRate)
	b.race.Call(b.nodes[member], b.request, func(body wire.Value) {
		q.prober.recordReply(member)
		reply, isReply := body.(*wire.BarrierReply)
		if !isReply || q.divergence.detectDivergence(reply.Applied) {
			q.selector.recordRefusal(member)
			return
		}
		q.selector.recordReply(member, reply.RequestRate)
		q.witness.recordReply(member)
		for _, waiting := range barriers {
			waiting.receiveReply(member, reply)
		}
	})
}

func (b *barrier) receiveReply(member int, reply *wire.BarrierReply) {
	if wait := b.holdUntil - b.endpoint.Clock.Now(); wait > 0 {
		b.endpoint.Clock.RunAfter(wait, func() { b.receiveReply(member, reply) })
	} else if b.race.IsRunning() {
		b.addReply(member, reply)
	}
}

func (b *barrier) addReply(member int, reply *wire.BarrierReply) {
	q, hadMajority := b.queue, b.tally.hasMajority()
	if b.tally.addReply(member, reply); b.newest.IsBefore(reply.Applied.Position) {
		b.newest, b.newestMember = reply.Applied.Position, member
	}
	if !hadMajority && b.tally.hasMajority() {
		q.addBlocked(b)
		q.witness.watchBarrier(b)
	}
	q.machine.applyThrough(wire.Position{Term: reply.Applied.Position.Term, Index: min(reply.Applied.Position.Index, q.log.last.Index)})
	if !b.tally.hasMajority() {
		return
	}
	if b.releaseReaders(); b.race.IsRunning() {
		b.unblockReaders()
	}
}

// unblockReaders applies what the replies prove to be committed, and asks for what the remaining readers need. Only
// this applies unsynced entries, because a state that is ahead of the synced log postpones the compaction of that log.
func (b *barrier) unblockReaders() {
	q := b.queue
	q.machine.applyThrough(b.newest)
	if q.machine.applyThrough(b.tally.getRecordedCommit()); !b.race.IsRunning() {
		return
	}
	if q.machine.getApplied().GetNewer(b.fetchTarget).IsBefore(b.newest) {
		b.fetchTarget = b.newest
		b.fetchEntries(b.newestMember)
	}
	if leader := q.election.leaderIndex; !b.isAsked[leader] {
		b.askMember(leader)
	}
	if b.mayInfer && q.isOldestBlocked(b) {
		b.spreadInference()
	}
}

// spreadInference has the members that hold a newly inferred commit record it.
func (b *barrier) spreadInference() {
	inferred := b.tally.inferCommit()
	if !b.queue.machine.getApplied().GetNewer(b.request.Inferred).IsBefore(inferred) {
		return
	}
	b.mayInfer, b.request = false, &wire.BarrierRequest{Group: b.address, Applied: b.request.Applied, Inferred: inferred}
	for member, acknowledged := range b.tally.acknowledged {
		if !acknowledged.IsBefore(inferred) {
			b.askMember(member)
		}
	}
}

// releaseReaders completes each reader for which the state covers the replies of a majority.
func (b *barrier) releaseReaders() {
	q := b.queue
	if isAwaitingState := !q.machine.hasState() && !q.isRetired; isAwaitingState || !b.race.IsRunning() {
		return
	}
	readers, uncovered := b.readers, b.tally.listUncoveredReplies(q.machine.getApplied())
	b.readers = nil
	for _, reader := range readers {
		// In a retired group, completeReader redirects the reader.
		if q.isRetired || b.tally.coversMajority(uncovered, reader) {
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
	// After a waiver, member may have committed entries that this group has replaced.
	if member == q.selfIndex || !q.machine.hasState() || !b.race.IsRunning() || q.recovery.hasWaiver() {
		return
	}
	appliedIndex := q.machine.state.Applied.Index
	if !q.takeEntryFetch(member) {
		return
	}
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
