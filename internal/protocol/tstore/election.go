package tstore

import (
	"time"

	"go.etcd.io/raft/v3"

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
	// After a term below maxBriefTerm, a leader may stall for backlogGrace more. See journal/bug-repeated-proposals-saturate-leader.md.
	maxBriefTerm = 5 * time.Second
	backlogGrace = 1500 * time.Millisecond
	// syncPollInterval is how often a member whose campaign is due checks whether its state is synced.
	syncPollInterval      = 4 * time.Millisecond
	impairedCampaignDelay = 2 * time.Second
	// minWakeInterval is the time for which a member sends no wake notice after it has sent or received one.
	minWakeInterval = 300 * time.Millisecond
)

// election decides when a follower gives up its leader.
//
// Reads need no leader, so an idle group exchanges one heartbeat a second. Heartbeats prove little anyway:
// a flooded leader still sends them. A follower instead expects the commit index to advance whenever its
// log has an undecided entry or a member has sent a wake notice, and gives up the leader if it stalls.
//
// These times affect only liveness. Raft and the rules of recovery keep any election safe.
type election struct {
	*membership
	log       *raftLog
	raft      *raftNode
	machine   *stateMachine
	recovery  *recovery
	installer *installer
	prober    *majorityProber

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
	followsBriefTerm bool
	// isAfterRecovery reports that a recovery or a transfer has ended the last term.
	isAfterRecovery bool
	holdUntil       time.Duration
	nextWakeAt      time.Duration
	// campaignedAt is the start of the last campaign since the last contact with a leader or a majority, or zero.
	campaignedAt time.Duration
	// isResuming is set on the next leader of expectElection, until it campaigns or another member leads.
	isResuming bool
	// hasWithdrawn is set by recordRival, until the next campaign. The replies to the pre-vote are then ignored.
	hasWithdrawn bool
}

// open lets the first member campaign at once, so that coordinators can guess the leader.
func (e *election) open() {
	e.leaderContactAt, e.leaderIndex = e.openedAt, len(e.nodes)-1
	e.stallAt, e.stallSyncTimeout = e.openedAt, e.log.syncLatency.GetTimeout()
	if e.selfIndex > 0 {
		e.stallAt += e.getStallTimeout()
	}
}

func (e *election) getStallTimeout() time.Duration {
	factor := min(maxStallFactor, 1+e.idleTermCount/2)
	return minStallTimeout*time.Duration(factor) + 2*e.getCommitAllowance() + 2*e.endpoint.GetBackoff()
}

// getCommitAllowance returns the time to allow for one sync and one round trip, which may be to a distant leader.
func (e *election) getCommitAllowance() time.Duration {
	return e.log.getSyncAllowance() + max(e.endpoint.RoundTrip.GetTypicalDistance(), e.endpoint.RoundTrip.GetDistance(e.nodes[e.leaderIndex]))
}

// getStallExtension applies a sudden slowdown of this member's own disk to a stall timeout that is already running.
func (e *election) getStallExtension() time.Duration {
	const minGrowth = 500 * time.Millisecond
	if growth := e.log.syncLatency.GetTimeout() - e.stallSyncTimeout; growth >= minGrowth {
		return 2 * growth
	}
	return 0
}

// getBacklogGrace lets a leader that has just committed work off the proposals that earlier elections have delayed. Replacing
// it would only enlarge that backlog. The first two replacements in a row get no grace, nor does a leader that commits nothing.
func (e *election) getBacklogGrace() time.Duration {
	if sinceTermStart := e.committedAt - e.termStartedAt; e.followsBriefTerm && sinceTermStart >= 0 && sinceTermStart < maxBriefTerm {
		return backlogGrace
	}
	return 0
}

func (e *election) getLeaderExpiry() time.Duration {
	expiry := e.leaderContactAt + idleLeaderTimeout
	if e.stallAt != 0 {
		expiry = min(expiry, e.stallAt+e.getStallExtension()+e.getBacklogGrace())
	}
	// In an overload any leader is slow, and none would last long enough to commit a seal.
	if count := e.overdueTermCount; count > 0 && expiry-e.termStartedAt < maxShortTerm {
		expiry += minOverdueGrace << min(count-1, maxOverdueDoublings)
	}
	return expiry
}

func (e *election) recordNewTerm() { e.idleTermCount++ }

// hasNewLeader reports a leader of a term for which recordNewLeader has not been called.
func (e *election) hasNewLeader() bool { return e.raft.hasLeader() && e.raft.term != e.contactTerm }

// recordNewLeader gives the leader of the current term one whole timeout to commit, counted from the first contact with it.
func (e *election) recordNewLeader(isRotationOverdue bool) {
	now := e.endpoint.Clock.Now()
	wasShortTerm := now-e.termStartedAt < maxShortTerm && !e.isAfterRecovery
	if e.overdueTermCount++; !isRotationOverdue || !wasShortTerm {
		e.overdueTermCount = 0
	}
	e.followsBriefTerm = e.contactTerm != 0 && now-e.termStartedAt < maxBriefTerm && !e.isAfterRecovery
	e.termStartedAt, e.isAfterRecovery, e.contactTerm, e.stallAt = now, false, e.raft.term, 0
	e.expectCommit(0)
}

// recordRecovery must be called when this member has recovered. The terms of that recovery do not lengthen its timeout.
func (e *election) recordRecovery() {
	e.idleTermCount = 0
	e.expectCommit(0)
	e.holdCampaign()
}

// getTurnDelay lets the members after the last known leader campaign in turn. A turn does not include the distance,
// because most turns may belong to members that are lost or have an older log. recordRival decides between the sites.
func (e *election) getTurnDelay() time.Duration {
	rank := (e.selfIndex - e.leaderIndex - 1 + len(e.nodes)) % len(e.nodes)
	return time.Duration(rank+1) * e.endpoint.RoundTrip.Excess.GetTimeout()
}

// recordMajorityContact must be called when a suspension has ended. All members resume at about the same time.
func (e *election) recordMajorityContact() {
	e.campaignedAt, e.holdUntil = 0, max(e.holdUntil, e.endpoint.Clock.Now()+e.getTurnDelay())
}

// getCampaignTime is always in the future for a suspended member.
func (e *election) getCampaignTime() time.Duration {
	if e.prober.isSuspended() {
		return e.endpoint.Clock.Now() + idleLeaderTimeout
	}
	turn := e.getLeaderExpiry() + e.getTurnDelay()
	// A flooded or stopping member would be a poor leader, so all others come first.
	if e.endpoint.IsImpaired() || e.endpoint.IsStopping(e.endpoint.Self) {
		turn += impairedCampaignDelay
	}
	if isFirstLeader := e.raft.term == 0 && e.selfIndex == 0; isFirstLeader || e.isResuming {
		turn = e.openedAt
	}
	return max(turn, e.holdUntil)
}

// expectElection must be called when a recovery or a transfer has ended the term of a leader. After a recovery, that leader
// is the next one, because it has not failed. The next leader campaigns at once, and the others after the stall timeout.
func (e *election) expectElection(isNextLeader bool) {
	e.stallAt, e.isAfterRecovery = 0, true
	e.expectCommit(0)
	if isNextLeader {
		// The other members ignore a pre-vote that overtakes the end of that term.
		e.isResuming, e.holdUntil = true, e.endpoint.Clock.Now()+e.endpoint.RoundTrip.GetTimeout()
	}
}

// holdCampaign spreads the next attempts of all members over a span that grows with the group.
func (e *election) holdCampaign() {
	timeout := e.getStallTimeout()
	e.holdUntil = e.endpoint.Clock.Now() + timeout/4 + e.endpoint.DrawDuration(timeout*time.Duration(1+len(e.nodes)/8))
}

// extendCandidacy must be called when the vote requests leave. The pre-vote across sites, or the candidate's own sync on a slow
// disk, has used up the delay of holdCampaign, and another campaign would discard the votes that are still on their way.
func (e *election) extendCandidacy() {
	e.holdUntil = max(e.holdUntil, e.endpoint.Clock.Now()+2*(e.log.syncLatency.GetTimeout()+e.endpoint.RoundTrip.GetTypicalDistance()))
}

// startCampaign needs a state to lead with, and a log at the floor: a member supports no older log, its own included.
func (e *election) startCampaign() {
	// While this member's own disk is behind, a stall is no evidence against the leader.
	if e.log.isSyncing() {
		e.holdUntil = e.endpoint.Clock.Now() + syncPollInterval
		return
	}
	if e.campaignedAt != 0 {
		if e.prober.checkMajority(e.campaignedAt); e.prober.isSuspended() {
			return
		}
	}
	e.holdCampaign()
	e.isResuming, e.hasWithdrawn = false, false
	if !e.machine.hasState() {
		e.installer.startInstall(e.endpoint.Self)
		if e.installer.isInstalling() && e.selfIndex == 0 {
			e.holdUntil = e.endpoint.Clock.Now() + syncPollInterval
		}
	} else if !e.log.last.IsBefore(e.recovery.getVotingFloor()) {
		e.campaignedAt = e.endpoint.Clock.Now()
		e.raft.callNode(func(node *raft.RawNode) { _ = node.Campaign() })
	}
}

// postponeCampaign gives the candidate that this member has just supported the time to win.
func (e *election) postponeCampaign(isVote bool) {
	delay := 2 * e.getCommitAllowance()
	if isVote {
		delay = e.getStallTimeout()
	}
	e.holdUntil = max(e.holdUntil, e.endpoint.Clock.Now()+delay+e.endpoint.DrawDuration(delay))
}

// forgetExpiredLeader ends the lease under which CheckQuorum makes a follower ignore vote requests.
func (e *election) forgetExpiredLeader() {
	isFollowing := e.raft.role == raft.StateFollower && e.raft.hasLeader()
	hasLeaderExpired := (e.endpoint.Clock.Now() >= e.getLeaderExpiry() || e.isLeaderZoneLost()) && !e.log.isSyncing()
	if isFollowing && hasLeaderExpired {
		e.raft.callNode(func(node *raft.RawNode) { _ = node.ForgetLeader() })
	}
}

// isLeaderZoneLost reports that neither the leader nor its zone answers. The sites start their stall timeouts at different
// times, so without this the later one would ignore the first candidate of the other.
func (e *election) isLeaderZoneLost() bool {
	return e.endpoint.Clock.Now() >= e.leaderContactAt+minStallTimeout && e.endpoint.IsInSilentZone(e.nodes[e.leaderIndex])
}

// recordRival takes the pre-vote request of another member. Of two members that campaign within one round trip, both
// would pass the pre-vote, and each would get the votes of its own site. So only the one with the newer log, or else with
// the lower index, continues.
func (e *election) recordRival(member int, request *wire.RaftMessage) {
	isPreferred := e.log.last.IsBefore(request.Log) || e.log.last == request.Log && member < e.selfIndex
	if e.raft.role == raft.StatePreCandidate && request.Term > e.raft.term && isPreferred {
		e.hasWithdrawn = true
	}
}

func (e *election) recordLeaderContact(leader int) {
	e.leaderContactAt, e.leaderIndex, e.campaignedAt = e.endpoint.Clock.Now(), leader, 0
	if leader != e.selfIndex {
		e.isResuming = false
	}
}

// deferToOtherMembers makes the other members campaign first, even if they miss a wake notice.
func (e *election) deferToOtherMembers() {
	e.holdUntil = e.endpoint.Clock.Now() + idleLeaderTimeout + idleHeartbeatInterval
}

func (e *election) recordCommitProgress() {
	if e.raft.commit > wire.InitialPosition.Index {
		e.stallAt, e.idleTermCount, e.committedAt = 0, 0, e.endpoint.Clock.Now()
	}
}

// expectCommit starts the stall timeout after delay, unless it would end earlier anyway.
func (e *election) expectCommit(delay time.Duration) {
	if stallAt := e.endpoint.Clock.Now() + delay + e.getStallTimeout(); e.stallAt == 0 || stallAt < e.stallAt {
		e.stallAt, e.stallSyncTimeout = stallAt, e.log.syncLatency.GetTimeout()
	}
}

func (e *election) watchUndecidedEntries() {
	if e.log.last.Index > e.raft.commit {
		e.expectCommit(GetMaxLinger(len(e.nodes)))
	}
}

// hasCommittedWithin reports that the commit index has advanced in the last duration.
func (e *election) hasCommittedWithin(duration time.Duration) bool {
	return e.endpoint.Clock.Now() < e.committedAt+duration
}

// isWakeDue reports that neither a commit nor a wake notice has come recently, and that a majority may receive one.
func (e *election) isWakeDue() bool {
	return e.endpoint.Clock.Now() >= e.nextWakeAt && !e.prober.isSuspended() && !e.hasCommittedWithin(activeHeartbeatInterval+e.endpoint.GetBackoff())
}

func (e *election) recordWakeNotice() {
	e.nextWakeAt = e.endpoint.Clock.Now() + minWakeInterval + 2*e.endpoint.GetBackoff()
}
