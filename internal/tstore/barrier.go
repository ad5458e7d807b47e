package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/index"
	"github.com/jorvik-press/shiftkv/internal/rpc"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

const (
	// barrierIntervalPerPeer paces barriers: a busy member waits this long for each peer after the first
	// that it must ask, which is 34 ms in a group of 37. See journal/pacing.md.
	barrierIntervalPerPeer = 2 * time.Millisecond
	minBarrierInterval     = 200 * time.Microsecond
	maxRunningBarriers     = 6
	barrierTimeout         = time.Second
	// maxListedKeys bounds the key list of a barrier reply. A longer list makes every key wait.
	maxListedKeys = 128
	// maxReadersPerPeer and maxReaders bound the reads that wait in one group. The first limit applies
	// only to other nodes, and only once half of the second is in use.
	maxReadersPerPeer = 64
	maxReaders        = 8192
)

// Reader is a read that waits for a barrier.
type Reader struct {
	From wire.NodeID
	// Key is the key to read, unless NeedsAllKeys is set.
	Key          wire.KeyHash
	NeedsAllKeys bool
	// Done receives a refusal, or a state that is at least as new, for that key, as every write that was
	// acknowledged or read before the reader arrived. The state is valid only during the call.
	Done func(*index.State, *wire.Refusal)
}

type readState struct {
	batcher      rpc.Batcher[Reader]
	readerCount  int
	readerCounts map[wire.NodeID]int
	// blocked holds the readers that have passed a barrier, and wait for an entry to be applied.
	blocked []blockedReader
	catchUp *rpc.Race
	// isMemberSilent marks the members whose last answer to a barrier was that they are silent.
	isMemberSilent []bool
	followers      []follower
}

// barrier is one round of questions to a majority. Any committed entry is in the synced log, or below
// the floor, of at least one member of any majority.
type barrier struct {
	group      *group
	race       rpc.Race
	readers    []Reader
	request    *wire.BarrierRequest
	hasReplied []bool
	replyCount int
	// newest, keys and affectsAllKeys are the union of the replies.
	newest         wire.Position
	keys           []wire.KeyHash
	affectsAllKeys bool
	acknowledged   []wire.Position
}

func (g *group) initializeReads() {
	g.reads = readState{
		batcher: rpc.Batcher[Reader]{
			Clock: g.endpoint.Clock, Interval: max(minBarrierInterval, time.Duration(g.majority-2)*barrierIntervalPerPeer),
			MaxRunning: maxRunningBarriers, RunBatch: g.startBarrier,
		},
		readerCounts: map[wire.NodeID]int{}, isMemberSilent: make([]bool, len(g.nodes)),
	}
}

// PassBarrier runs a barrier for reader in the group at address. The barrier starts after this call.
func (s *Store) PassBarrier(address wire.GroupAddress, reader Reader) {
	g, refusal := s.findActiveGroup(address)
	if refusal != nil {
		reader.Done(nil, refusal)
		return
	}
	reads := &g.reads
	isOverShare := reads.readerCount >= maxReaders/2 && reader.From != s.endpoint.Self && reads.readerCounts[reader.From] >= maxReadersPerPeer
	if isOverShare || reads.readerCount >= maxReaders {
		reader.Done(nil, &wire.Refusal{Reason: wire.RefusalOverloaded})
		return
	}
	reads.readerCount++
	reads.readerCounts[reader.From]++
	reads.batcher.Add(reader)
}

// completeReader passes the state to reader, or refusal if that is not nil.
func (g *group) completeReader(reader Reader, refusal *wire.Refusal) {
	g.reads.readerCount--
	if g.reads.readerCounts[reader.From]--; g.reads.readerCounts[reader.From] == 0 {
		delete(g.reads.readerCounts, reader.From)
	}
	if refusal == nil {
		_, refusal = g.store.findActiveGroup(g.address)
	}
	if refusal != nil {
		reader.Done(nil, refusal)
	} else {
		reader.Done(g.state, nil)
	}
}

func (g *group) startBarrier(readers []Reader) {
	b := &barrier{
		group: g, readers: readers, hasReplied: make([]bool, len(g.nodes)),
		request: &wire.BarrierRequest{Group: g.address, AppliedIndex: max(g.getApplied().Index, wire.InitialPosition.Index)},
	}
	b.race = rpc.Race{
		Class: wire.ClassRead, Latency: &g.endpoint.RoundTrip, Deadline: g.endpoint.Clock.Now() + barrierTimeout,
		RunRound: b.runRound, OnTimeout: b.fail,
	}
	g.endpoint.Counters.Barriers++
	g.endpoint.StartRace(&b.race)
}

func (b *barrier) fail() {
	b.race.Finish()
	_, refusal := b.group.store.findActiveGroup(b.group.address)
	if refusal == nil {
		refusal = &wire.Refusal{Reason: wire.RefusalUnavailable}
	}
	for _, reader := range b.readers {
		b.group.completeReader(reader, refusal)
	}
	b.group.reads.batcher.FinishBatch()
}

// runRound first asks just enough members, those after this one, so that the load is even. Later rounds
// ask all that have not replied.
func (b *barrier) runRound(round int) {
	g := b.group
	if g.isRetired || g.isSilent {
		b.fail()
		return
	}
	askCount := len(g.nodes)
	if round == 0 {
		b.addReply(g.selfIndex, g.describeLog(b.request.AppliedIndex))
		askCount = g.majority - 1 + len(g.nodes)/16
	} else if round > 2 {
		g.wakeGroup()
	}
	var reserves []int
	for offset := 1; offset < len(g.nodes) && askCount > 0; offset++ {
		switch member := (g.selfIndex + offset) % len(g.nodes); {
		case b.hasReplied[member]:
		case g.reads.isMemberSilent[member] || g.endpoint.IsSuspected(g.nodes[member]):
			reserves = append(reserves, member)
		default:
			b.askMember(member)
			askCount--
		}
	}
	for _, member := range reserves[:min(askCount, len(reserves))] {
		b.askMember(member)
	}
}

func (b *barrier) askMember(member int) {
	g := b.group
	b.race.Call(g.nodes[member], b.request, func(body wire.Value) {
		reply, isReply := body.(*wire.BarrierReply)
		g.reads.isMemberSilent[member] = !isReply
		if isReply && !b.hasReplied[member] {
			b.addReply(member, reply)
		}
	})
}

func (b *barrier) addReply(member int, reply *wire.BarrierReply) {
	b.hasReplied[member] = true
	b.newest = b.newest.GetNewer(reply.Last)
	b.affectsAllKeys = b.affectsAllKeys || reply.AffectsAllKeys
	b.keys = append(b.keys, reply.Keys...)
	if reply.IsLastAcknowledged {
		b.acknowledged = append(b.acknowledged, reply.Last)
	}
	b.group.applyThrough(reply.Applied)
	if b.replyCount++; b.replyCount == b.group.majority {
		b.complete()
	}
}

func (b *barrier) complete() {
	g := b.group
	b.race.Finish()
	// A majority that holds an entry in that entry's own term has committed it, whether or not the leader
	// knows. So a read need not wait for a blocked leader to announce its last commit.
	if len(b.acknowledged) == g.majority {
		oldest := slices.MinFunc(b.acknowledged, func(first, second wire.Position) int { return int(first.Index - second.Index) })
		if !slices.ContainsFunc(b.acknowledged, func(position wire.Position) bool { return position.Term != oldest.Term }) {
			g.applyThrough(oldest)
		}
	}
	slices.Sort(b.keys)
	for _, reader := range b.readers {
		required := wire.InitialPosition
		if _, isListed := slices.BinarySearch(b.keys, reader.Key); isListed || b.affectsAllKeys || reader.NeedsAllKeys {
			required = required.GetNewer(b.newest)
		}
		g.waitForPosition(reader, required)
	}
	g.reads.batcher.FinishBatch()
}

func (g *group) handleBarrierRequest(caller rpc.Caller, _ int, request *wire.BarrierRequest) {
	if g.isSilent {
		caller.Refuse(wire.RefusalSilent)
	} else {
		caller.Reply(g.describeLog(request.AppliedIndex))
	}
}

// describeLog returns this member's reply to an asker that has applied the entries up to appliedIndex.
func (g *group) describeLog(appliedIndex uint64) *wire.BarrierReply {
	last := g.log.last
	reply := &wire.BarrierReply{Last: last, Applied: g.getApplied()}
	if last.IsBefore(g.recovery.floor) {
		reply.Last, reply.AffectsAllKeys = g.recovery.floor, true
		return reply
	}
	reply.IsLastAcknowledged = last.Term == g.raft.term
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
