package tstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A recovering member recovers after one to two recoveryTimeouts without a leader. A recovered one repeats
	// the rounds after one to two repeatTimeouts without a leader, because its floor may be out of reach.
	recoveryTimeout = 3 * idleHeartbeatInterval / 2
	repeatTimeout   = 4 * time.Second
	// genesisTimeout replaces recoveryTimeout in a new cluster, whose first groups have no leader to await.
	genesisTimeout      = 100 * time.Millisecond
	roundInterval       = 100 * time.Millisecond
	stragglerRoundCount = 4
)

// recoveryState lets a restarted member vote again, although its disk may be old or empty. The rules are
// safe while at most k members ever have such a disk. docs/protocol.md states and numbers them.
type recoveryState struct {
	hasRestarted bool
	startAt      time.Duration
	round        *rpc.Race
	// floor is at least as new as every committed entry that this member may have acknowledged and lost.
	floor wire.Position
	// fenceSet holds the incarnations that have raised terms, sorted. It is replaced, never modified.
	fenceSet []wire.Incarnation
}

func (g *group) initializeRecovery() {
	g.recovery.hasRestarted = g.isRecovering
	g.postponeRecovery()
	if (g.address.Epoch == 1 || g.descriptor.IsReset()) && g.raft.term == 0 {
		g.recovery.startAt = g.openedAt + genesisTimeout + g.endpoint.DrawDuration(genesisTimeout)
	}
}

// postponeRecovery cancels a running round, and restarts the wait for a leader.
func (g *group) postponeRecovery() {
	if !g.recovery.hasRestarted && !g.isRecovering {
		return
	}
	timeout := repeatTimeout
	if g.isRecovering {
		timeout = recoveryTimeout
	}
	g.recovery.round.Finish()
	g.recovery.round = nil
	g.recovery.startAt = g.endpoint.Clock.Now() + timeout + g.endpoint.DrawDuration(timeout)
	g.recovery.hasRestarted = true
}

// startRecovery runs a Query, and then a Raise above every term that the Query saw.
func (g *group) startRecovery() {
	g.postponeRecovery()
	if g.raft.hasFailed {
		return
	}
	if g.state == nil {
		g.startInstall(g.endpoint.Self)
	}
	g.runRecoveryRound(&wire.RecoveryRequest{Group: g.address}, func(highestTerm uint64, _ wire.Position) {
		raise := &wire.RecoveryRequest{Group: g.address, Term: highestTerm + 1, Incarnation: g.endpoint.Incarnation}
		g.runRecoveryRound(raise, g.finishRecovery)
	})
}

func (g *group) finishRecovery(highestTerm uint64, floor wire.Position) {
	round := g.recovery.round
	g.raiseTerm(highestTerm + 1)
	g.syncRaft(func() {
		if g.recovery.round != round {
			return
		}
		// A lower floor replaces a higher one, which may be an undecided entry that no running member has.
		g.recovery.floor, g.isRecovering = floor, false
		g.endpoint.Counters.Recoveries++
		g.postponeRecovery()
		g.election.idleTermCount = 0
		g.expectCommit()
		g.holdCampaign()
		g.scheduleTimer()
	})
}

// syncRaft runs callback once everything that the RawNode has done is synced, unless the group has ended.
func (g *group) syncRaft(callback func()) {
	g.processReady()
	g.log.runAfterSync(func() {
		if !g.isRetired && !g.raft.hasFailed {
			callback()
		}
	})
}

// runRecoveryRound handles request locally first, then sends it to the others until it has a quorum.
func (g *group) runRecoveryRound(request *wire.RecoveryRequest, done func(highestTerm uint64, newest wire.Position)) {
	replies := make([]*wire.RecoveryReply, len(g.nodes))
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: roundInterval, Deadline: g.endpoint.Clock.Now() + 2*repeatTimeout}
	// With k = 0 a quorum does not cover an old disk, but the replies of all members do, so they get time.
	needsAllReplies := placement.GetRollbackLimit(len(g.nodes)) == 0
	finishIfQuorum := func() {
		highestTerm, newest, hasQuorum := g.summarizeRecoveryReplies(replies)
		if hasQuorum && (!needsAllReplies || !slices.Contains(replies, nil)) {
			race.Finish()
			done(highestTerm, newest)
		}
	}
	addReply := func(member int, reply *wire.RecoveryReply) {
		replies[member] = reply
		finishIfQuorum()
	}
	race.RunRound = func(round int) {
		if round == stragglerRoundCount {
			needsAllReplies = false
			finishIfQuorum()
		}
		for member, node := range g.nodes {
			if replies[member] != nil {
				continue
			}
			race.Call(node, request, func(body wire.Value) {
				if reply, isReply := body.(*wire.RecoveryReply); isReply && replies[member] == nil {
					addReply(member, reply)
				}
			})
		}
	}
	g.recovery.round = race
	g.answerRecovery(request, func(reply *wire.RecoveryReply) {
		if race.IsRunning() {
			addReply(g.selfIndex, reply)
		}
		if race.IsRunning() {
			g.endpoint.StartRace(race)
		}
	})
}

// summarizeRecoveryReplies requires majority + k replies, of which at most k are blank: from another disk
// than the descriptor's, with a log that is empty or older than another reply's.
func (g *group) summarizeRecoveryReplies(replies []*wire.RecoveryReply) (highestTerm uint64, newest wire.Position, hasQuorum bool) {
	replyCount, blankCount := 0, 0
	for _, reply := range replies {
		if reply != nil {
			replyCount++
			highestTerm, newest = max(highestTerm, reply.Term), newest.GetNewer(reply.Last)
		}
	}
	for member, reply := range replies {
		if reply != nil && reply.Disk != g.descriptor.Members[member].Disk && reply.Last.IsBefore(newest.GetNewer(wire.InitialPosition)) {
			blankCount++
		}
	}
	return highestTerm, newest, replyCount >= placement.GetRecoveryQuorum(len(replies)) && replyCount-blankCount >= g.majority
}

func (g *group) handleRecoveryRequest(caller rpc.Caller, _ int, request *wire.RecoveryRequest) {
	g.answerRecovery(request, func(reply *wire.RecoveryReply) { caller.Reply(reply) })
}

func (g *group) answerRecovery(request *wire.RecoveryRequest, done func(*wire.RecoveryReply)) {
	if request.Term != 0 {
		g.raiseTerm(request.Term)
		g.mergeFenceSet([]wire.Incarnation{request.Incarnation})
	}
	term := g.raft.term
	g.syncRaft(func() { done(&wire.RecoveryReply{Term: term, Disk: g.endpoint.Disk.GetID(), Last: g.log.last}) })
}

// mergeFenceSet adds incarnations to the fence set. A candidate whose set grows ends its candidacy,
// because it may hold a vote that the voter has forgotten.
func (g *group) mergeFenceSet(incarnations []wire.Incarnation) {
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.recovery.fenceSet, incarnations))))
	if len(merged) == len(g.recovery.fenceSet) {
		return
	}
	g.recovery.fenceSet = merged
	if g.raft.role == raft.StateCandidate {
		g.raiseTerm(g.raft.term + 1)
	}
}

// passesFence merges the fence set of a vote message, and drops a response whose set is not the merged one.
func (g *group) passesFence(kind pb.MessageType, fenceSet []wire.Incarnation) bool {
	if kind != pb.MsgVote && kind != pb.MsgVoteResp {
		return true
	}
	g.mergeFenceSet(fenceSet)
	return kind == pb.MsgVote || slices.Equal(fenceSet, g.recovery.fenceSet)
}

// getVotingFloor returns the oldest log that may win this member's vote.
func (g *group) getVotingFloor() wire.Position {
	return g.recovery.floor.GetNewer(wire.InitialPosition)
}

// passesFloor drops a request from a log below the floor. It also drops responses while this member's own
// log is below the floor: they may answer an earlier incarnation, whose log was longer.
func (g *group) passesFloor(kind pb.MessageType, candidateLog wire.Position) bool {
	if raft.IsResponseMsg(kind) {
		candidateLog = g.log.last
	}
	return !candidateLog.IsBefore(g.getVotingFloor())
}
