package tstore

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A recovering member recovers after one to two recoveryTimeouts without a leader. A recovered one repeats
	// the rounds after one to two repeatTimeouts without a leader, because its floor may be out of reach.
	recoveryTimeout = 3 * idleHeartbeatInterval / 2
	repeatTimeout   = 4 * time.Second
	// rotationGrace is the time from a recovering member's first contact with a leader to its recovery. A rotation
	// that replaces the member within it saves the election that a recovery causes.
	rotationGrace = 200 * time.Millisecond
	roundTimeout  = 2 * repeatTimeout
	// genesisTimeout replaces recoveryTimeout in a new cluster, whose first groups have no leader to await.
	genesisTimeout = 100 * time.Millisecond
	roundInterval  = 100 * time.Millisecond
	// A node that has left awaitedRoundCount requests unanswered is awaited.
	awaitedRoundCount = 4
)

// recoveryState lets a restarted member vote again, although its disk may be old or empty. The rules are
// safe while at most k members ever have such a disk. docs/protocol.md states and numbers them.
type recoveryState struct {
	hasRestarted bool
	startAt      time.Duration
	round        *rpc.Race
	// hasLeaderContact is set once a leader's message has arrived during recovery.
	hasLeaderContact bool
	// floor is at least as new as every committed entry that this member may have acknowledged and lost.
	floor wire.Position
	// fenceSet holds the incarnations that have raised terms, sorted. It is replaced, never modified.
	fenceSet []wire.Incarnation
	// awaitedNodes keep the rounds from a quorum. An administrator has ended the wait for waivedNodes.
	awaitedNodes, waivedNodes []wire.NodeID
	// blankNodes have replied to the same round from another disk than the descriptor's.
	blankNodes []wire.NodeID
}

func (g *group) initializeRecovery() {
	g.recovery.hasRestarted = g.isRecovering
	g.postponeRecovery()
	if (g.address.Epoch == 1 || g.descriptor.IsReset()) && g.raft.term == 0 {
		g.recovery.startAt = g.openedAt + genesisTimeout + g.endpoint.DrawDuration(genesisTimeout)
	} else if g.isRecovering {
		g.notifyMembers(wire.ClassBackground, g.newRecoveringNotice())
	}
}

func (g *group) newRecoveringNotice() *wire.RecoveringNotice {
	return &wire.RecoveringNotice{
		Group: g.address, HasRecovered: !g.isRecovering, HasOtherDisk: g.descriptor.Members[g.selfIndex].Disk != g.endpoint.Disk.GetID(),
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

// scheduleRecoveryWithLeader must be called for each message of a leader. Only the first one delays a recovering
// member, because the group may be unable to rotate. Members that receive it together share one election.
func (g *group) scheduleRecoveryWithLeader() {
	if !g.isRecovering {
		g.postponeRecovery()
		return
	}
	if !g.recovery.hasLeaderContact && g.recovery.round == nil {
		g.recovery.startAt = g.endpoint.Clock.Now() + rotationGrace
		g.scheduleTimer()
	}
	g.recovery.hasLeaderContact = true
}

// isRecoveringWithLeader reports that the group runs without this member, so that no waiver is needed.
func (g *group) isRecoveringWithLeader() bool {
	return g.recovery.hasLeaderContact && g.endpoint.Clock.Now() < g.election.leaderContactAt+recoveryTimeout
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
	g.runRecoveryRound(&wire.RecoveryRequest{Group: g.address, Applied: g.log.applied}, func(query *recoveryTally) {
		// Each Raise ends a term, so slow syncs must not make a recovering member start again.
		if g.isRecovering {
			g.recovery.startAt = g.endpoint.Clock.Now() + roundTimeout
		}
		raise := &wire.RecoveryRequest{
			Group: g.address, Term: query.highestTerm + 1, Incarnation: g.endpoint.Incarnation, IsUnverified: !query.isVerified(), Applied: g.log.applied,
		}
		g.runRecoveryRound(raise, func(tally *recoveryTally) {
			if raise.IsUnverified {
				// Every leader from this term on has unverifiedMarker. The disk gets it no later than a checkpoint of that term.
				g.log.hardState.UnverifiedTerm = cmp.Or(g.log.hardState.UnverifiedTerm, tally.highestTerm+1)
			} else if tally.hasUnverifiedRecovery || !tally.isVerified() {
				g.mergeFenceSet([]wire.Incarnation{unverifiedMarker})
			}
			g.finishRecovery(tally.highestTerm, tally.newest)
		})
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
		g.recovery.floor, g.recovery.awaitedNodes, g.isRecovering = floor, nil, false
		g.endpoint.Counters.Recoveries++
		g.postponeRecovery()
		g.election.idleTermCount = 0
		g.expectCommit(0)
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
func (g *group) runRecoveryRound(request *wire.RecoveryRequest, done func(*recoveryTally)) {
	tally, stragglerDeadline := g.newRecoveryTally(), g.endpoint.Clock.Now()+g.store.config.StragglerTimeout
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: roundInterval, Deadline: g.endpoint.Clock.Now() + roundTimeout}
	finishIfQuorum := func(waivedNodes []wire.NodeID) {
		if tally.hasQuorum(waivedNodes) && (len(tally.missingNodes) == 0 || g.endpoint.Clock.Now() >= stragglerDeadline) {
			race.Finish()
			done(tally)
		}
	}
	race.RunRound = func(round int) {
		// A waived node that is running has had the time to answer.
		if round >= awaitedRoundCount && !g.isRecoveringWithLeader() {
			g.recovery.awaitedNodes, g.recovery.blankNodes = tally.listAwaitedNodes(), tally.blankNodes
			finishIfQuorum(g.recovery.waivedNodes)
		} else {
			finishIfQuorum(nil)
		}
		for _, node := range tally.missingNodes {
			g.requestRecoveryReply(race, node, request, func(reply *wire.RecoveryReply) {
				tally.addReply(node, reply)
				finishIfQuorum(nil)
			})
		}
	}
	g.recovery.round = race
	g.answerRecovery(request, func(reply *wire.RecoveryReply) {
		if race.IsRunning() {
			tally.addReply(g.endpoint.Self, reply)
			finishIfQuorum(nil)
		}
		if race.IsRunning() {
			g.endpoint.StartRace(race)
		}
	})
}

// requestRecoveryReply sends request to a member. Any other node is asked for its descriptor, and gives
// an empty reply if it knows no later group.
func (g *group) requestRecoveryReply(race *rpc.Race, node wire.NodeID, request wire.Value, done func(*wire.RecoveryReply)) {
	isMember := slices.Contains(g.nodes, node)
	if !isMember {
		request = &wire.DiagnosisRequest{Group: g.address}
	}
	race.Call(node, request, func(body wire.Value) {
		switch reply := body.(type) {
		case *wire.RecoveryReply:
			g.store.inheritClockBaseline(reply.ClockBaseline)
			if reply.IsDiverged {
				g.reportDivergence()
			} else {
				done(reply)
			}
		case *wire.Refusal:
			if g.store.directory.Learn(reply.Descriptor, node); !isMember && reply.Descriptor != nil && !g.isRetired {
				done(&wire.RecoveryReply{})
			}
		}
	})
}

func (g *group) handleRecoveryRequest(caller rpc.Caller, _ int, request *wire.RecoveryRequest) {
	// After a recovery, the leader would overwrite the entries that only the sender has.
	if g.detectDivergence(request.Applied) {
		caller.Reply(&wire.RecoveryReply{IsDiverged: true})
		return
	}
	g.answerRecovery(request, func(reply *wire.RecoveryReply) { caller.Reply(reply) })
}

func (g *group) answerRecovery(request *wire.RecoveryRequest, done func(*wire.RecoveryReply)) {
	if request.Term != 0 {
		hadLeader, wasLeader := g.raft.leaderID != raft.None, g.isLeader()
		if g.raiseTerm(request.Term); hadLeader && g.raft.leaderID == raft.None {
			g.expectElection(wasLeader)
		}
		g.mergeFenceSet([]wire.Incarnation{request.Incarnation})
	}
	if request.IsUnverified {
		g.mergeFenceSet([]wire.Incarnation{unverifiedMarker})
	}
	term := g.raft.term
	g.syncRaft(func() {
		done(&wire.RecoveryReply{
			Term: term, Disk: g.endpoint.Disk.GetID(), Last: g.log.last, Committed: g.log.applied.Position,
			IsCurrent:             !g.isRecovering && !g.log.last.IsBefore(g.recovery.floor),
			HasUnverifiedRecovery: slices.Contains(g.recovery.fenceSet, unverifiedMarker),
			ClockBaseline:         g.store.getClockBaseline(),
		})
	})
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
