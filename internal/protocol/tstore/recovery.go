package tstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A recovering member recovers after one to two recoveryTimeouts without a leader. A recovered one repeats
	// its Query after one to two repeatTimeouts without a leader, because its floor may be out of reach.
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

// These markers spread with the fence set. No process has an even incarnation.
const (
	// unverifiedMarker means that the group has recovered from disks alone.
	unverifiedMarker wire.Incarnation = 0
	// waiverMarker means that a member has recovered without a reply that it needed. Only this marker is stored.
	waiverMarker wire.Incarnation = 2
)

// recoveryListener is what a recovery needs of its group.
type recoveryListener interface {
	// handleRecoveryStart runs before each Query.
	handleRecoveryStart()
	// handleTermEndedByRaise runs when a Raise has ended a term whose leader this member knew.
	handleTermEndedByRaise(wasLeader bool)
	// handleRecoveryEnd runs once the member may vote.
	handleRecoveryEnd()
	// scheduleTimer runs after startAt has moved.
	scheduleTimer()
}

// recovery lets a restarted member vote again, although its disk may be old or empty. Raft is unsafe if a member
// forgets a vote or an entry. While at most k members ever have such a disk, a round of majority + k replies shares an
// intact member with every majority. That gives three invariants:
//
//  1. A forgotten acknowledgement commits only an entry that a Raise reply covers. A majority elected the leader that
//     received it, so the Query sees that term. After the Raise, some member of every majority rejects that leader.
//  2. No leader lacks a committed entry that this member has forgotten. The floor is the newest log end in the
//     Raise replies, so it covers that entry, and the member supports no log below it.
//  3. No forgotten vote elects a second leader. If the other votes preceded the Raise, a reply shows their term, and the
//     member moves above it. Otherwise one of them carries a larger fence set, which ends the candidacy.
//
// A verified round needs no intact member, because it shares a current one with every majority. That member has forgotten
// nothing, or has restored it by these invariants. If it forgets the Raise later, its own recovery follows the election and
// the vote in question, so it rejects that leader again, and its own incarnation enlarges the fence set.
//
// Until both rounds have ended, the member steps no Raft message and answers no barrier. docs/protocol.md numbers the rules.
type recovery struct {
	*membership
	log        *raftLog
	raft       *raftNode
	divergence *divergenceDetector
	listener   recoveryListener

	// isRecovering is set from a restart until the end of the first Raise. hasRestarted stays set.
	isRecovering, hasRestarted bool
	// startAt is the time of the next Query, if hasRestarted is set.
	startAt time.Duration
	round   *rpc.Race
	// hasLeaderContact is set once a leader's message has arrived during recovery.
	hasLeaderContact bool
	leaderContactAt  time.Duration
	// floor is at least as new as every committed entry that this member may have acknowledged and lost.
	floor wire.Position
	// fenceSet holds the incarnations that have raised terms, sorted. It is replaced, never modified.
	fenceSet []wire.Incarnation
	// awaitedNodes keep the rounds from a quorum. An administrator has ended the wait for waivedNodes.
	awaitedNodes, waivedNodes []wire.NodeID
	// blankNodes have replied to the same round from another disk than the descriptor's.
	blankNodes []wire.NodeID

	hasStartedQuery, hasMeasuredSync bool
}

// open must follow raftNode.open. A process cannot detect an old disk, so every process other than the
// descriptor's recovers.
func (r *recovery) open() {
	r.isRecovering = r.descriptor.Members[r.selfIndex].Incarnation != r.endpoint.Incarnation
	r.hasRestarted = r.isRecovering
	if r.log.hasWaiver {
		r.fenceSet = []wire.Incarnation{waiverMarker}
	}
	r.postponeRounds()
	if isFirstGroup := r.address.Epoch == 1 || r.descriptor.IsReset(); isFirstGroup && r.raft.term == 0 {
		r.startAt = r.openedAt + genesisTimeout + r.endpoint.DrawDuration(genesisTimeout)
	} else if r.isRecovering {
		r.notifyMembers(wire.ClassBackground, r.newNotice())
	}
}

func (r *recovery) newNotice() *wire.RecoveringNotice {
	return &wire.RecoveringNotice{Group: r.address, HasRecovered: !r.isRecovering, HasOtherDisk: !r.hasListedDisk()}
}

// checkActive returns nil if this member may answer for its group, and otherwise the refusal.
func (r *recovery) checkActive() *wire.Refusal {
	switch {
	case r.isRetired:
		return getRedirect(r.directory, r.address.Shard)
	case r.isRecovering:
		return &wire.Refusal{Reason: wire.RefusalRecovering}
	}
	return nil
}

// markFailed must follow raftNode.markFailed. The member then stays recovering, because startRounds runs no round.
func (r *recovery) markFailed() {
	r.isRecovering, r.hasRestarted = true, true
	r.postponeRounds()
}

func (r *recovery) cancelRound() { r.round.Finish() }

// postponeRounds cancels a running round, and restarts the wait for a leader.
func (r *recovery) postponeRounds() {
	if !r.hasRestarted {
		return
	}
	timeout := repeatTimeout
	if r.isRecovering {
		timeout = recoveryTimeout
	}
	r.cancelRound()
	r.round, r.startAt = nil, r.endpoint.Clock.Now()+timeout+r.endpoint.DrawDuration(timeout)
}

// recordLeaderContact must be called for each message of a leader. Only the first one delays a recovering
// member, because the group may be unable to rotate. Members that receive it together share one election.
func (r *recovery) recordLeaderContact() {
	r.leaderContactAt, r.awaitedNodes = r.endpoint.Clock.Now(), nil
	if !r.isRecovering {
		r.postponeRounds()
		return
	}
	if !r.hasLeaderContact && r.round == nil {
		r.startAt = r.leaderContactAt + rotationGrace
		r.listener.scheduleTimer()
	}
	r.hasLeaderContact = true
}

// hasRunningLeader reports that the group runs without this member, so that no waiver is needed.
func (r *recovery) hasRunningLeader() bool {
	return r.hasLeaderContact && r.endpoint.Clock.Now() < r.leaderContactAt+recoveryTimeout
}

// waiveNodes waives only those of nodes that the member is waiting for now. waivedNodes is held in memory and in
// one group, so it never covers a later restart.
func (r *recovery) waiveNodes(nodes []wire.NodeID) {
	for _, node := range excludeNodes(r.awaitedNodes, r.waivedNodes...) {
		if slices.Contains(nodes, node) {
			r.waivedNodes = append(r.waivedNodes, node)
		}
	}
}

// startRounds runs a Query, and then a Raise above every term that the Query saw.
func (r *recovery) startRounds() {
	r.postponeRounds()
	if r.raft.hasFailed {
		return
	}
	r.listener.handleRecoveryStart()
	if r.needsSyncMeasurement() {
		r.measureSync()
		return
	}
	r.hasStartedQuery, r.startAt = true, r.startAt+roundSyncCount*r.getSlowSync()
	r.runRound(&wire.RecoveryRequest{Group: r.address, Applied: r.log.applied}, r.startRaise)
}

// startRaise takes the floor from the Raise replies, because an entry can still commit after the Query.
func (r *recovery) startRaise(query *recoveryTally) {
	// A recovered member can gain only a lower floor. Each Raise ends an election, so if all members repeated theirs, one on
	// slow disks would never finish. See journal/bug-repeated-recoveries-prevent-election.md.
	if !r.isRecovering && !query.newest.IsBefore(r.floor) {
		r.awaitedNodes = nil
		return
	}
	if r.isRaiseDeferred(query) {
		r.awaitedNodes = nil
		r.postponeRounds()
		r.listener.scheduleTimer()
		return
	}
	// Each Raise ends a term, so slow syncs must not make a recovering member start again.
	if r.isRecovering {
		r.startAt = r.endpoint.Clock.Now() + r.getRoundTimeout() + replySyncCount*r.getSlowSync()
	}
	raise := &wire.RecoveryRequest{
		Group: r.address, Term: query.highestTerm + 1, Incarnation: r.endpoint.Incarnation, IsUnverified: !query.isVerified(), Applied: r.log.applied,
	}
	r.runRound(raise, func(tally *recoveryTally) {
		if raise.IsUnverified {
			// Every leader from this term on has unverifiedMarker.
			r.log.recordUnverifiedTerm(tally.highestTerm + 1)
		} else if tally.hasUnverifiedRecovery || !tally.isVerified() {
			r.mergeFenceSet(unverifiedMarker)
		}
		if !query.usesWaiver && !tally.usesWaiver {
			r.finishRounds(tally.highestTerm, tally.newest)
			return
		}
		// A waiver needs the replies of all running members, so this Raise gives waiverMarker to every later leader.
		marked := *raise
		marked.Term, marked.Incarnation = tally.highestTerm+1, waiverMarker
		r.runRound(&marked, func(last *recoveryTally) { r.finishRounds(last.highestTerm, last.newest) })
	})
}

// finishRounds syncs a term above highestTerm first. An election may have ended between the two rounds, with a vote
// that this member has forgotten, so it must not vote in any term of the replies.
func (r *recovery) finishRounds(highestTerm uint64, floor wire.Position) {
	round := r.round
	r.raft.raiseTerm(highestTerm + 1)
	r.raft.runAfterSync(func() {
		if r.round != round {
			return
		}
		// A lower floor replaces a higher one, which may be an undecided entry that no running member has.
		r.floor, r.awaitedNodes, r.isRecovering = floor, nil, false
		r.endpoint.Counters.Recoveries++
		r.reportActiveMember()
		r.postponeRounds()
		r.listener.handleRecoveryEnd()
	})
}

// runRound handles request locally first, then sends it to the others until it has a quorum.
func (r *recovery) runRound(request *wire.RecoveryRequest, done func(*recoveryTally)) {
	tally, stragglerDeadline := newRecoveryTally(r.membership), r.endpoint.Clock.Now()+r.config.StragglerTimeout+r.endpoint.RoundTrip.GetMaxDistance(r.nodes)
	isQuery := request.Term == 0
	if isQuery && r.mayDeferRaise() {
		stragglerDeadline += replySyncCount * r.getSlowSync()
	}
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: roundInterval, Deadline: r.endpoint.Clock.Now() + r.getRoundTimeout()}
	finishIfQuorum := func(waivedNodes []wire.NodeID) {
		awaitsStragglers := len(tally.missingNodes) > 0 && r.endpoint.Clock.Now() < stragglerDeadline && (!isQuery || !r.isRaiseDeferred(tally))
		if tally.hasQuorum(waivedNodes) && !awaitsStragglers {
			race.Finish()
			tally.usesWaiver = !tally.hasQuorum(nil)
			done(tally)
		}
	}
	race.RunRound = func(round int) {
		// A waived node that is running has had the time to answer.
		if round >= awaitedRoundCount && !r.hasRunningLeader() {
			r.awaitedNodes, r.blankNodes = tally.listAwaitedNodes(), tally.blankNodes
			finishIfQuorum(r.waivedNodes)
		} else {
			finishIfQuorum(nil)
		}
		for _, node := range tally.missingNodes {
			r.requestReply(race, node, request, func(reply *wire.RecoveryReply) {
				tally.addReply(node, reply)
				finishIfQuorum(nil)
			})
		}
	}
	r.round = race
	r.answerRequest(request, func(reply *wire.RecoveryReply) {
		if race.IsRunning() {
			tally.addReply(r.endpoint.Self, reply)
			finishIfQuorum(nil)
		}
		if race.IsRunning() {
			r.endpoint.StartRace(race)
		}
	})
}

// requestReply sends request to a member. Any other node is asked for its descriptor, and gives
// an empty reply if it knows no later group.
func (r *recovery) requestReply(race *rpc.Race, node wire.NodeID, request wire.Value, done func(*wire.RecoveryReply)) {
	isMember := slices.Contains(r.nodes, node)
	if !isMember {
		request = &wire.DiagnosisRequest{Group: r.address}
	}
	race.Call(node, request, func(body wire.Value) {
		switch reply := body.(type) {
		case *wire.RecoveryReply:
			if !reply.IsDiverged {
				done(reply)
				return
			}
			r.divergence.reportDivergence()
			// An administrator has given up the history of node, and this group has acknowledged no write since.
			if r.hasWaiver() && !slices.Contains(r.waivedNodes, node) {
				r.waivedNodes = append(r.waivedNodes, node)
			}
		case *wire.Refusal:
			r.directory.Learn(reply.Descriptor, node)
			if knowsNoLaterGroup := reply.Descriptor != nil && !r.isRetired; knowsNoLaterGroup && !isMember {
				done(&wire.RecoveryReply{})
			}
		}
	})
}

func (r *recovery) handleRequest(caller rpc.Caller, request *wire.RecoveryRequest) {
	// After a recovery, the leader would overwrite the entries that only the sender has. A member that has left the group
	// for a divergence answers no round.
	if r.divergence.detectDivergence(request.Applied) || r.raft.hasFailed && r.divergence.hasDiverged {
		caller.Reply(&wire.RecoveryReply{IsDiverged: true})
		return
	}
	r.answerRequest(request, func(reply *wire.RecoveryReply) { caller.Reply(reply) })
}

// answerRequest replies only after a sync. An entry that is still being synced may commit under the old term, so
// the reply must include it.
func (r *recovery) answerRequest(request *wire.RecoveryRequest, done func(*wire.RecoveryReply)) {
	if isRaise := request.Term != 0; isRaise {
		hadLeader, wasLeader := r.raft.hasLeader(), r.raft.isLeader()
		if r.raft.raiseTerm(request.Term); hadLeader && !r.raft.hasLeader() {
			r.listener.handleTermEndedByRaise(wasLeader)
		}
		r.mergeFenceSet(request.Incarnation)
	}
	if request.IsUnverified {
		r.mergeFenceSet(unverifiedMarker)
	}
	term := r.raft.term
	r.raft.runAfterSync(func() {
		done(&wire.RecoveryReply{
			Term: term, Disk: r.endpoint.Disk.GetID(), Last: r.log.last, Committed: r.log.applied.Position,
			IsCurrent:             !r.isRecovering && !r.log.last.IsBefore(r.floor),
			HasUnverifiedRecovery: r.isUnverified(),
		})
	})
}

// isUnverified reports that some member of this group has recovered from disks alone.
func (r *recovery) isUnverified() bool { return slices.Contains(r.fenceSet, unverifiedMarker) }

// hasWaiver reports that the group may lack acknowledged writes, because an administrator has ended a wait.
func (r *recovery) hasWaiver() bool { return slices.Contains(r.fenceSet, waiverMarker) }

// mergeFenceSet adds incarnations to the fence set. A candidate whose set grows ends its candidacy,
// because it may hold a vote that the voter has forgotten.
func (r *recovery) mergeFenceSet(incarnations ...wire.Incarnation) {
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.fenceSet, incarnations))))
	if len(merged) == len(r.fenceSet) {
		return
	}
	r.fenceSet = merged
	// The entry of the next leader outranks the waived members' logs, so a restart must not cancel the generation switch.
	if r.hasWaiver() && !r.log.hasWaiver && !r.isRetired {
		r.log.writeWaiver(r.raft.scheduleReady)
	}
	if r.raft.role == raft.StateCandidate {
		r.raft.raiseTerm(r.raft.term + 1)
	}
}

// passesFence merges the fence set of a vote message, and drops a response whose set is not the merged one.
func (r *recovery) passesFence(kind pb.MessageType, fenceSet []wire.Incarnation) bool {
	if kind != pb.MsgVote && kind != pb.MsgVoteResp {
		return true
	}
	r.mergeFenceSet(fenceSet...)
	return kind == pb.MsgVote || slices.Equal(fenceSet, r.fenceSet)
}

// getVotingFloor returns the oldest log that may win this member's vote.
func (r *recovery) getVotingFloor() wire.Position {
	return r.floor.GetNewer(wire.InitialPosition)
}

// passesFloor drops a request from a log below the floor. It also drops responses while this member's own
// log is below the floor: they may answer an earlier incarnation, whose log was longer.
func (r *recovery) passesFloor(kind pb.MessageType, candidateLog wire.Position) bool {
	if raft.IsResponseMsg(kind) {
		candidateLog = r.log.last
	}
	return !candidateLog.IsBefore(r.getVotingFloor())
}
