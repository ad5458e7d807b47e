package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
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
	// Prefetch, unless nil, may receive the state as the barrier starts. That state may be stale.
	Prefetch func(*index.State)
	// Done receives a refusal, or a state that is at least as new, for that key, as every write that was
	// acknowledged or read before the reader arrived. The state is valid only during the call.
	Done func(*index.State, *wire.Refusal)
}

type readState struct {
	batcher      rpc.Batcher[Reader]
	breaker      rpc.Breaker
	readerCount  int
	readerCounts map[wire.NodeID]int
	// blocked holds the barriers that have a majority, and readers that wait for an entry, oldest first.
	blocked    []*barrier
	spareCount int
	// memberLoads is indexed by member.
	memberLoads []memberLoad
	followers   []follower
}

func (g *group) initializeReads() {
	g.reads = readState{
		batcher:      rpc.Batcher[Reader]{Clock: g.endpoint.Clock, RunBatch: g.startBarrier},
		readerCounts: map[wire.NodeID]int{}, memberLoads: make([]memberLoad, len(g.nodes)),
		spareCount: len(g.nodes) / spareDivisor,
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
	g.paceBarriers()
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
	if refusal == nil {
		refusal = g.checkLease()
	}
	if refusal != nil {
		reader.Done(nil, refusal)
	} else {
		reader.Done(g.machine.state, nil)
	}
}

// releaseReaders completes the blocked readers whose entries have been applied.
func (g *group) releaseReaders() {
	for _, b := range slices.Clone(g.reads.blocked) {
		b.releaseReaders()
	}
}

// failRequests refuses the blocked readers and the proposals. Other barriers fail at their next step.
func (g *group) failRequests(refusal *wire.Refusal) {
	for _, b := range slices.Clone(g.reads.blocked) {
		b.fail()
	}
	g.proposals.refuseAll(refusal)
}
