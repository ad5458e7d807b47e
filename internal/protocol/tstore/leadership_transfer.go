package tstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A leader that is about to stop appends nothing further, waits until its log is committed, and steps down. It tells
// every member to forget it, and one that has the whole log to campaign at once. That is an ordinary election, with
// pre-votes, floors and fence sets, so a lost or late message costs only a stall timeout. The library's own transfer
// needs a context in the vote requests, and drops the proposals that arrive meanwhile.

const transferPollInterval = 5 * time.Millisecond

// TransferLeaderships calls done once this node leads no group in which another member could. It also transfers every
// leadership that it wins later.
func (s *Store) TransferLeaderships(done func()) {
	isPending := false
	for _, g := range s.groups {
		isPending = g.advanceTransfer() || isPending
	}
	if !isPending {
		done()
		done = func() {}
	}
	s.endpoint.Clock.RunAfter(transferPollInterval, func() { s.TransferLeaderships(done) })
}

// advanceTransfer reports whether this member still has to step down.
func (g *group) advanceTransfer() (isPending bool) {
	if !g.raft.isLeader() {
		return false
	}
	candidates := g.listNextLeaders()
	if g.proposals.setPaused(len(candidates) > 0); len(candidates) == 0 {
		return false
	}
	index := slices.IndexFunc(candidates, func(member int) bool { return g.leader.members[member].acceptedIndex >= g.leader.lastIndex })
	if index < 0 || g.leader.hasUndecidedEntries() {
		return true
	}
	for member := range g.nodes {
		kind := pb.MsgForgetLeader
		if member == candidates[index] {
			kind = pb.MsgTimeoutNow
		}
		if member != g.selfIndex {
			g.sendRaftMessage(&pb.Message{Type: &kind, To: new(getRaftID(member)), Term: new(g.raft.term)})
		}
	}
	g.proposals.refuseAll(&wire.Refusal{Reason: wire.RefusalNotLeader, Leader: &g.nodes[candidates[index]]})
	g.proposals.setPaused(false)
	g.raft.raiseTerm(g.raft.term + 1)
	g.election.deferToOtherMembers()
	return false
}

// listNextLeaders returns the members that may take over, with those whose stop is reserved last.
func (g *group) listNextLeaders() []int {
	var unreserved, reserved []int
	for _, node := range g.endpoint.OrderCandidates(g.nodes, g.selfIndex) {
		switch member := slices.Index(g.nodes, node); {
		case member == g.selfIndex || !g.leader.isServing(member) || g.endpoint.IsStopping(node):
		case g.directory.Catalog.IsStopReserved(node):
			reserved = append(reserved, member)
		default:
			unreserved = append(unreserved, member)
		}
	}
	return append(unreserved, reserved...)
}

// handleTransfer takes the MsgForgetLeader or MsgTimeoutNow of sender, which has stepped down in term.
func (g *group) handleTransfer(sender int, term uint64, isNextLeader bool) {
	if term == g.raft.term && g.raft.hasLeader() && g.raft.getLeaderIndex() == sender {
		g.raft.callNode(func(node *raft.RawNode) { _ = node.ForgetLeader() })
		g.election.expectElection(isNextLeader)
		g.scheduleTimer()
	}
}
