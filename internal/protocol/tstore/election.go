package tstore

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// idleLeaderTimeout replaces a leader from which nothing arrives, while no request needs one.
	idleLeaderTimeout = 3 * idleHeartbeatInterval
	// minStallTimeout, plus an allowance for syncs, replaces a leader that does not commit.
	minStallTimeout = 250 * time.Millisecond
	// maxStallFactor caps the growth of that timeout over terms that commit nothing.
	maxStallFactor = 8
	// In a group whose rotation is overdue, each further term doubles the time that the next leader gets beyond
	// both timeouts, from minOverdueGrace and up to maxOverdueDoublings times. See journal/bug-election-discards-rotation.md.
	minOverdueGrace     = time.Second
	maxOverdueDoublings = 3
	// A term of maxShortTerm ends that grace.
	maxShortTerm = 30 * time.Second
	// syncPollInterval is how often a member whose campaign is due checks whether its state is synced.
	syncPollInterval      = 4 * time.Millisecond
	impairedCampaignDelay = 2 * time.Second
	// minWakeInterval is the time for which a member sends no wake notice after it has sent or received one.
	minWakeInterval = 300 * time.Millisecond
)

// electionState decides when a follower gives up its leader.
//
// Reads need no leader, so an idle group exchanges one heartbeat a second. Heartbeats prove little anyway:
// a flooded leader still sends them. A follower instead expects the commit index to advance whenever its
// log has an undecided entry or a member has sent a wake notice, and gives up the leader if it stalls.
type electionState struct {
	leaderContactAt time.Duration
	// leaderIndex is the last known leader. The members after it campaign in turn.
	leaderIndex int
	contactTerm uint64
	// stallAt is the time by which the commit index must advance, or zero if nothing is expected.
	stallAt     time.Duration
	committedAt time.Duration
	// stallSyncTimeout is the estimate of a sync with which stallAt was computed.
	stallSyncTimeout time.Duration
	// idleTermCount counts the terms since the commit index last advanced.
	idleTermCount int
	// overdueTermCount counts the consecutive short terms that ended while the rotation was overdue.
	overdueTermCount int
	termStartedAt    time.Duration
	// isAfterRecovery reports that a recovery has ended the last term.
	isAfterRecovery bool
	holdUntil       time.Duration
	nextWakeAt      time.Duration
	// isResuming is set on a leader whose term a recovery has ended, until it campaigns or another member leads.
	isResuming bool
}

// initializeElection lets the first member campaign at once, so that coordinators can guess the leader.
func (g *group) initializeElection() {
	g.election = electionState{leaderContactAt: g.openedAt, leaderIndex: len(g.nodes) - 1, stallAt: g.openedAt, stallSyncTimeout: g.log.syncLatency.GetTimeout()}
	if g.selfIndex > 0 {
		g.election.stallAt += g.getStallTimeout()
	}
}

func (g *group) getStallTimeout() time.Duration {
	factor := min(maxStallFactor, 1+g.election.idleTermCount/2)
	return minStallTimeout*time.Duration(factor) + 2*g.log.getSyncAllowance() + 2*g.endpoint.GetBackoff()
}

// getStallExtension applies a sudden slowdown of this member's own disk to a stall timeout that is already running.
func (g *group) getStallExtension() time.Duration {
	const minGrowth = 500 * time.Millisecond
	if growth := g.log.syncLatency.GetTimeout() - g.election.stallSyncTimeout; growth >= minGrowth {
		return 2 * growth
	}
	return 0
}

func (g *group) getLeaderExpiry() time.Duration {
	expiry := g.election.leaderContactAt + idleLeaderTimeout
	if g.election.stallAt != 0 {
		expiry = min(expiry, g.election.stallAt+g.getStallExtension())
	}
	// In an overload any leader is slow, and none would last long enough to commit a seal.
	if count := g.election.overdueTermCount; count > 0 && expiry-g.election.termStartedAt < maxShortTerm {
		expiry += minOverdueGrace << min(count-1, maxOverdueDoublings)
	}
	return expiry
}

// recordNewLeader must be called for each term whose leader this member learns.
func (g *group) recordNewLeader() {
	e, now := &g.election, g.endpoint.Clock.Now()
	if e.overdueTermCount++; !g.isRotationOverdue() || now-e.termStartedAt >= maxShortTerm || e.isAfterRecovery {
		e.overdueTermCount = 0
	}
	e.termStartedAt, e.isAfterRecovery = now, false
}

func (g *group) getCampaignTime() time.Duration {
	rank := (g.selfIndex - g.election.leaderIndex - 1 + len(g.nodes)) % len(g.nodes)
	turn := g.getLeaderExpiry() + time.Duration(rank+1)*g.endpoint.RoundTrip.GetTimeout()
	// A flooded member would be a poor leader, so all others come first.
	if g.endpoint.IsImpaired() {
		turn += impairedCampaignDelay
	}
	if g.raft.term == 0 && g.selfIndex == 0 || g.election.isResuming {
		turn = g.openedAt
	}
	return max(turn, g.election.holdUntil)
}

// expectElection must be called when a recovery has ended the term of a leader. That leader has not failed, so it
// campaigns at once. The others follow after the stall timeout.
func (g *group) expectElection(wasLeader bool) {
	g.election.stallAt, g.election.isAfterRecovery = 0, true
	g.expectCommit(0)
	if wasLeader {
		// The other members ignore a pre-vote that overtakes their Raise.
		g.election.isResuming, g.election.holdUntil = true, g.endpoint.Clock.Now()+g.endpoint.RoundTrip.GetTimeout()
	}
}

// holdCampaign spreads the next attempts of all members over a span that grows with the group.
func (g *group) holdCampaign() {
	timeout := g.getStallTimeout()
	g.election.holdUntil = g.endpoint.Clock.Now() + timeout/4 + g.endpoint.DrawDuration(timeout*time.Duration(1+len(g.nodes)/8))
}

// extendCandidacy must be called when the vote requests leave. On slow disks, the candidate's own sync has used up the
// delay of holdCampaign, and another campaign would discard the votes that are still being synced.
func (g *group) extendCandidacy() {
	g.election.holdUntil = max(g.election.holdUntil, g.endpoint.Clock.Now()+2*g.log.syncLatency.GetTimeout())
}

func (g *group) startCampaign() {
	// While this member's own disk is behind, a stall is no evidence against the leader.
	if g.log.isSyncing() {
		g.election.holdUntil = g.endpoint.Clock.Now() + syncPollInterval
		return
	}
	g.holdCampaign()
	g.election.isResuming = false
	if !g.machine.hasState() {
		g.startInstall(g.endpoint.Self)
		if g.isInstalling() && g.selfIndex == 0 {
			g.election.holdUntil = g.endpoint.Clock.Now() + syncPollInterval
		}
	} else if !g.log.last.IsBefore(g.recovery.getVotingFloor()) {
		g.raft.callNode(func(node *raft.RawNode) { _ = node.Campaign() })
	}
}

// postponeCampaign gives the candidate that this member has just supported the time to win.
func (g *group) postponeCampaign(isVote bool) {
	delay := 2 * g.log.getSyncAllowance()
	if isVote {
		delay = g.getStallTimeout()
	}
	g.election.holdUntil = max(g.election.holdUntil, g.endpoint.Clock.Now()+delay+g.endpoint.DrawDuration(delay))
}

// forgetExpiredLeader ends the lease under which CheckQuorum makes a follower ignore vote requests.
func (g *group) forgetExpiredLeader() {
	if g.raft.role == raft.StateFollower && g.raft.hasLeader() && g.endpoint.Clock.Now() >= g.getLeaderExpiry() && !g.log.isSyncing() {
		g.raft.callNode(func(node *raft.RawNode) { _ = node.ForgetLeader() })
	}
}

func (g *group) recordLeaderContact(leader int) {
	g.election.leaderContactAt, g.election.leaderIndex = g.endpoint.Clock.Now(), leader
	g.recovery.recordLeaderContact()
	if leader != g.selfIndex {
		g.election.isResuming = false
		g.rotation.race.Finish()
	}
}

func (g *group) recordCommitProgress() {
	if g.raft.commit > wire.InitialPosition.Index {
		g.election.stallAt, g.election.idleTermCount, g.election.committedAt = 0, 0, g.endpoint.Clock.Now()
	}
}

// expectCommit starts the stall timeout after delay, unless it would end earlier anyway.
func (g *group) expectCommit(delay time.Duration) {
	if stallAt := g.endpoint.Clock.Now() + delay + g.getStallTimeout(); g.election.stallAt == 0 || stallAt < g.election.stallAt {
		g.election.stallAt, g.election.stallSyncTimeout = stallAt, g.log.syncLatency.GetTimeout()
	}
}

func (g *group) watchUndecidedEntries() {
	if g.log.last.Index > g.raft.commit {
		g.expectCommit(GetMaxLinger(len(g.nodes)))
	}
}

func (g *group) handleLeaderChange(wasLeader, isNewTerm bool) {
	if isNewTerm {
		g.election.idleTermCount++
	}
	if wasLeader {
		g.stopLeading()
		g.recordLeaderContact(g.selfIndex)
	}
	if g.raft.isLeader() {
		g.startLeading()
	}
	// Each term's leader gets one whole timeout to commit, counted from the first contact with it.
	if wasLeader || g.raft.hasLeader() && g.raft.term != g.election.contactTerm {
		g.recordNewLeader()
		g.election.contactTerm, g.election.stallAt = g.raft.term, 0
		g.expectCommit(0)
	}
}

// wakeGroup makes every member expect a commit, because a request is waiting and none has come recently.
func (g *group) wakeGroup() {
	now := g.endpoint.Clock.Now()
	if now < g.election.nextWakeAt || now < g.election.committedAt+activeHeartbeatInterval+g.endpoint.GetBackoff() {
		return
	}
	g.notifyMembers(wire.ClassBackground, &wire.WakeNotice{Group: g.address})
	g.handleWakeNotice(rpc.Caller{}, g.selfIndex, nil)
}

// WakeLocalGroup reports a delayed write of shard to its group, if this node is a member.
func (s *Store) WakeLocalGroup(shard wire.ShardID) {
	if g, _ := s.findActiveGroup(s.directory.GetDescriptor(shard).Group); g != nil {
		g.wakeGroup()
	}
}

func (g *group) handleWakeNotice(rpc.Caller, int, *wire.WakeNotice) {
	g.election.nextWakeAt = g.endpoint.Clock.Now() + minWakeInterval + 2*g.endpoint.GetBackoff()
	if g.raft.isLeader() {
		g.proposeProgress()
		return
	}
	g.expectCommit(0)
	g.scheduleTimer()
}
