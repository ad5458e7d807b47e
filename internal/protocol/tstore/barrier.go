package tstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	barrierTimeout = 1500 * time.Millisecond
	// maxListedKeys bounds the key list of a barrier reply. A longer list makes every key wait.
	maxListedKeys = 128
	// A barrier first asks the group size divided by spareDivisor members more than it needs, or by
	// hedgedSpareDivisor once one has had to hedge. See journal/probing.md.
	spareDivisor       = 8
	hedgedSpareDivisor = 3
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
	group   *group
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

func (g *group) startBarrier(readers []Reader) {
	b := &barrier{
		group: g, readers: readers, replies: make([]*wire.BarrierReply, len(g.nodes)), acknowledged: make([]wire.Position, len(g.nodes)),
		isAsked: make([]bool, len(g.nodes)),
		request: &wire.BarrierRequest{Group: g.address, Applied: g.machine.getCheckpoint()},
	}
	b.race = rpc.Race{
		Class: wire.ClassRead, Latency: &g.endpoint.RoundTrip, Deadline: g.endpoint.Clock.Now() + barrierTimeout,
		RunRound: b.runRound, OnTimeout: b.fail, Breaker: &g.reads.breaker,
	}
	g.endpoint.Counters.Barriers++
	g.endpoint.StartRace(&b.race)
	for _, reader := range b.readers {
		if reader.Prefetch != nil && g.machine.hasState() {
			reader.Prefetch(g.machine.state)
		}
	}
}

func (b *barrier) hasMajority() bool { return b.replyCount >= b.group.majority }

func (b *barrier) finish() {
	b.race.Finish()
	b.readers = nil
	b.group.reads.blocked = slices.DeleteFunc(b.group.reads.blocked, func(other *barrier) bool { return other == b })
}

func (b *barrier) fail() {
	g, readers := b.group, b.readers
	b.race.Cancel()
	b.finish()
	_, refusal := g.store.findActiveGroup(g.address)
	if refusal == nil {
		refusal = &wire.Refusal{Reason: wire.RefusalUnavailable}
	}
	for _, reader := range readers {
		g.completeReader(reader, refusal)
	}
	if !b.hasMajority() {
		g.reads.batcher.FinishBatch()
	}
}

func (b *barrier) runRound(round int) {
	g := b.group
	if g.isRetired || g.recovery.isRecovering {
		b.fail()
		return
	}
	if round == 0 {
		b.addReply(g.selfIndex, g.describeLog(b.request))
		b.askMembers(g.majority-1+g.reads.spareCount, false)
		return
	}
	// One barrier of a stalled group asks again for acknowledgements and entries, which help all of them.
	isOldestBlocked := len(g.reads.blocked) > 0 && g.reads.blocked[0] == b
	if missingCount := g.majority - b.replyCount; round == 1 && missingCount > 0 {
		// A hedge delays its readers, which tells an attacker that the blocked set holds several members.
		// So each member hedges about once in a group, and from then on asks nearly everyone at first.
		g.reads.spareCount = len(g.nodes) / hedgedSpareDivisor
		b.askMembers(2*missingCount+1, false)
	} else {
		b.askMembers(len(g.nodes), isOldestBlocked && round > 1)
	}
	if isOldestBlocked {
		b.acknowledged[g.selfIndex] = g.log.acknowledged
		b.fetchEntries(g.endpoint.Random.IntN(len(g.nodes)))
	}
	if round >= wakeRound && !g.endpoint.IsImpaired() {
		g.wakeGroup()
	}
}

// askMembers asks the count least loaded members, and equal ones in ring order from this one. Those that are
// suspected or have left this barrier unanswered come last.
func (b *barrier) askMembers(count int, includesAnswered bool) {
	g, now := b.group, b.group.endpoint.Clock.Now()
	members := make([]int, 0, len(g.nodes))
	var reserves []int
	for offset := 1; offset < len(g.nodes); offset++ {
		switch member := (g.selfIndex + offset) % len(g.nodes); {
		case b.replies[member] != nil && !includesAnswered:
		case b.isAsked[member] || g.reads.memberLoads[member].isRecovering || g.endpoint.IsSuspected(g.nodes[member]):
			reserves = append(reserves, member)
		default:
			members = append(members, member)
		}
	}
	slices.SortStableFunc(members, func(first, second int) int {
		return cmp.Compare(g.reads.memberLoads[first].getRequestRate(now), g.reads.memberLoads[second].getRequestRate(now))
	})
	members = append(members, reserves...)
	for _, member := range members[:min(count, len(members))] {
		b.askMember(member)
	}
}

func (b *barrier) askMember(member int) {
	g := b.group
	b.isAsked[member] = true
	load := &g.reads.memberLoads[member]
	// A member that has never answered in time counts as loaded like this one.
	load.requestRate, load.refreshAt = cmp.Or(load.requestRate, b.replies[g.selfIndex].RequestRate), g.endpoint.Clock.Now()+loadRefreshInterval
	b.race.Call(g.nodes[member], b.request, func(body wire.Value) {
		reply, isReply := body.(*wire.BarrierReply)
		isReply = isReply && !g.divergence.detectDivergence(reply.Applied)
		if load.isRecovering = !isReply; isReply {
			load.requestRate = reply.RequestRate
			b.addReply(member, reply)
		}
	})
}

func (b *barrier) addReply(member int, reply *wire.BarrierReply) {
	g := b.group
	b.acknowledged[member] = b.acknowledged[member].GetNewer(reply.Acknowledged)
	isFirstMajority := false
	if b.replies[member] == nil {
		slices.Sort(reply.Keys)
		b.replies[member] = reply
		b.replyCount++
		isFirstMajority = b.replyCount == g.majority
	}
	if isFirstMajority {
		g.reads.blocked = append(g.reads.blocked, b)
		g.reads.batcher.FinishBatch()
	}
	g.machine.applyThrough(reply.Applied.Position)
	if !b.hasMajority() {
		return
	}
	g.machine.applyThrough(b.inferCommit())
	b.releaseReaders()
	if isFirstMajority && g.raft.hasLeader() {
		b.fetchEntries(g.raft.getLeaderIndex())
	}
}

// inferCommit returns the newest entry that a majority has acknowledged in that entry's own term, or zero.
// That is Raft's commit rule, so it holds whether or not the leader has heard the acknowledgements.
func (b *barrier) inferCommit() wire.Position {
	var newest wire.Position
	for _, position := range b.acknowledged {
		newest = newest.GetNewer(position)
	}
	if newest.Index <= b.group.machine.getApplied().Index {
		return wire.Position{}
	}
	var indexes []uint64
	for _, position := range b.acknowledged {
		if position.Term == newest.Term {
			indexes = append(indexes, position.Index)
		}
	}
	if len(indexes) < b.group.majority {
		return wire.Position{}
	}
	slices.Sort(indexes)
	return wire.Position{Term: newest.Term, Index: indexes[len(indexes)-b.group.majority]}
}

func (b *barrier) releaseReaders() {
	g := b.group
	if !g.machine.hasState() && !g.isRetired || !b.race.IsRunning() {
		return
	}
	var uncovered []*wire.BarrierReply
	for _, reply := range b.replies {
		if reply != nil && g.machine.getApplied().IsBefore(reply.Last) {
			uncovered = append(uncovered, reply)
		}
	}
	readers := b.readers
	b.readers = nil
	for _, reader := range readers {
		coveredCount := b.replyCount
		for _, reply := range uncovered {
			if _, isListed := slices.BinarySearch(reply.Keys, reader.Key); isListed || reply.AffectsAllKeys || reader.NeedsAllKeys {
				coveredCount--
			}
		}
		if coveredCount >= g.majority || g.isRetired {
			g.completeReader(reader, nil)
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
	g := b.group
	if member == g.selfIndex || !g.machine.hasState() || !b.race.IsRunning() {
		return
	}
	appliedIndex := g.machine.state.Applied.Index
	b.race.Poll(g.nodes[member], &wire.FollowRequest{Group: g.address, Applied: g.machine.getCheckpoint(), LogEnd: g.log.last}, func(body wire.Value) {
		switch reply := body.(type) {
		case *wire.FollowReply:
			if g.machine.applyFollowReply(reply); g.machine.state.Applied.Index > appliedIndex {
				b.fetchEntries(member)
			}
		case *wire.Refusal:
			g.directory.Learn(reply.Descriptor, g.nodes[member])
		}
	})
}

func (g *group) handleBarrierRequest(caller rpc.Caller, _ int, request *wire.BarrierRequest) {
	if g.divergence.detectDivergence(request.Applied) || g.recovery.isRecovering {
		caller.Refuse(wire.RefusalRecovering)
	} else {
		caller.Reply(g.describeLog(request))
	}
}

// describeLog returns this member's reply to request.
func (g *group) describeLog(request *wire.BarrierRequest) *wire.BarrierReply {
	last, appliedIndex := g.log.last, max(request.Applied.Position.Index, wire.InitialPosition.Index)
	reply := &wire.BarrierReply{Last: last, Acknowledged: g.log.acknowledged, Applied: g.machine.getCheckpoint(), RequestRate: g.store.measureRequestRate()}
	if last.IsBefore(g.recovery.floor) {
		reply.Last, reply.AffectsAllKeys = g.recovery.floor, true
		return reply
	}
	if last.Index <= appliedIndex {
		return reply
	}
	entries := g.log.getEntries(appliedIndex, last.Index)
	if len(entries) == 0 || len(entries) > maxListedKeys {
		reply.AffectsAllKeys = true
		return reply
	}
	for _, entry := range entries {
		switch scope, key := wire.GetCommandScope(entry.GetData()); scope {
		case wire.ScopeNoKey:
		case wire.ScopeOneKey:
			reply.Keys = append(reply.Keys, key)
		default:
			reply.AffectsAllKeys = true
		}
	}
	return reply
}
