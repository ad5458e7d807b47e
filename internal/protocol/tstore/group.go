package tstore

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// group connects the parts of this process's membership of one group. It passes each event to the parts that it
// concerns, in order, and has the one timer that they share.
//
// Each part owns its fields: other types may read them, but only its own methods write them, which a test enforces.
// A part points only to parts that are listed above it. It reaches the others through a listener or a callback of the group.
type group struct {
	*membership
	store *Store

	// These replicate and apply the log.
	log        *raftLog
	raft       raftNode
	machine    stateMachine
	divergence divergenceDetector
	recovery   recovery
	reordered  reorderBuffer
	installer  installer
	prober     majorityProber
	election   election
	leader     leader
	tree       appendTree

	// These serve writes.
	zones        zoneLayout
	zoneProber   zoneProber
	proposers    proposerTable
	repeats      repeatedWrites
	confirmer    zoneConfirmer
	proposals    proposalQueue
	forwarder    proposalForwarder
	writeIDFloor writeIDFloor
	generations  generationSwitch

	// These serve reads.
	reads     readQueue
	followers followServer

	// These move the shard to its next group.
	schedule rotationSchedule
	rotation rotation
	handover handover

	timer   env.Timer
	timerAt time.Duration
	// commandError is set by stopAtUnknownCommand.
	commandError error
}

// newGroup connects the parts, and has no other effect.
func newGroup(s *Store, log *raftLog) *group {
	m := newMembership(s.endpoint, s.directory, &s.config, &s.Hooks, log.descriptor)
	g := &group{membership: m, store: s, log: log}
	g.raft = raftNode{membership: m, log: log, listener: g}
	g.machine = stateMachine{membership: m, log: log, listener: g}
	g.divergence = divergenceDetector{membership: m, log: log, machine: &g.machine, reporter: &s.divergences}
	g.recovery = recovery{membership: m, log: log, raft: &g.raft, divergence: &g.divergence, listener: g}
	g.reordered = reorderBuffer{membership: m, log: log, raft: &g.raft, recovery: &g.recovery}
	g.installer = installer{membership: m, raft: &g.raft, machine: &g.machine, recovery: &g.recovery, replicas: s.replicas, probes: &s.probes}
	g.prober = majorityProber{membership: m, machine: &g.machine, onResume: g.handleMajorityContact, repliedAt: make([]time.Duration, len(m.nodes))}
	g.election = election{membership: m, log: log, raft: &g.raft, machine: &g.machine, recovery: &g.recovery, installer: &g.installer, prober: &g.prober}
	g.leader = leader{membership: m, log: log, raft: &g.raft}
	g.tree = appendTree{membership: m, leader: &g.leader}
	g.zones = zoneLayout{membership: m, leader: &g.leader}
	g.zoneProber = zoneProber{membership: m, raft: &g.raft, zones: &g.zones, onCandidate: g.rotation.startIfDue, onBetterLeader: g.stepDownIfIsolated}
	g.proposers = proposerTable{membership: m, sentResults: s.sentResults}
	g.repeats = repeatedWrites{membership: m, machine: &g.machine}
	g.confirmer = zoneConfirmer{
		membership: m, log: log, raft: &g.raft, machine: &g.machine, divergence: &g.divergence, recovery: &g.recovery,
		zones: &g.zones, proposers: &g.proposers, reportFullDisks: s.ReportFullDisks,
	}
	g.proposals = proposalQueue{membership: m, log: log, raft: &g.raft, leader: &g.leader, proposers: &g.proposers, repeats: &g.repeats, confirmer: &g.confirmer}
	g.forwarder = proposalForwarder{membership: m, raft: &g.raft, election: &g.election}
	g.writeIDFloor = writeIDFloor{membership: m, machine: &g.machine, leader: &g.leader, proposals: &g.proposals, createdAt: s.genesis.CreatedAt, changedAt: m.openedAt}
	g.generations = generationSwitch{membership: m, raft: &g.raft, machine: &g.machine, recovery: &g.recovery, leader: &g.leader, proposals: &g.proposals, genesis: s.genesis}
	g.reads = readQueue{
		membership: m, log: log, raft: &g.raft, machine: &g.machine, divergence: &g.divergence, recovery: &g.recovery,
		election: &g.election, leader: &g.leader, prober: &g.prober, generations: &g.generations, requestRate: &s.requestRate, wakeGroup: g.wakeGroup,
	}
	g.followers = followServer{membership: m, machine: &g.machine, divergence: &g.divergence, fetchLimiters: make([]repeatLimiter, len(m.nodes))}
	g.schedule = rotationSchedule{
		membership: m, machine: &g.machine, recovery: &g.recovery, leader: &g.leader, zones: &g.zones, zoneProber: &g.zoneProber,
		hasRestarted: make([]bool, len(m.nodes)), losses: make(lossReports, len(m.nodes)),
	}
	g.rotation = rotation{
		membership: m, log: log, raft: &g.raft, machine: &g.machine, recovery: &g.recovery, leader: &g.leader, zones: &g.zones,
		proposals: &g.proposals, writeIDFloor: &g.writeIDFloor, generations: &g.generations, schedule: &g.schedule, isFrozen: &s.IsLayoutFrozen,
	}
	g.handover = handover{membership: m, log: log, raft: &g.raft, machine: &g.machine, divergence: &g.divergence, reporter: &s.divergences, zones: &g.zones}
	return g
}

// open starts the member from its log.
func (g *group) open() {
	if g.log.base != nil {
		g.machine.replaceState(g.log.base.Clone())
	}
	g.raft.open()
	g.election.open()
	g.recovery.open()
	g.reads.open()
	g.scheduleTimer()
}

// scheduleTimer arms the group's one timer for its earliest deadline. It leaves a timer that is too early.
func (g *group) scheduleTimer() {
	var deadline time.Duration
	switch {
	case g.isRetired:
		return
	case g.raft.isLeader():
		deadline = g.leader.heartbeatAt
	case g.recovery.isRecovering:
		deadline = g.recovery.startAt
	default:
		deadline = g.election.getCampaignTime()
		if g.recovery.hasRestarted {
			deadline = min(deadline, g.recovery.startAt)
		}
	}
	if g.timer != nil {
		if g.timerAt <= deadline {
			return
		}
		g.timer.Stop()
	}
	g.timer, g.timerAt = g.endpoint.Clock.RunAfter(deadline-g.endpoint.Clock.Now(), g.handleTimer), deadline
}

func (g *group) handleTimer() {
	g.timer = nil
	now := g.endpoint.Clock.Now()
	switch {
	case g.isRetired:
	case g.raft.isLeader():
		if now >= g.leader.heartbeatAt {
			g.runLeaderTick()
		}
	case g.recovery.hasRestarted && now >= g.recovery.startAt:
		g.recovery.startRounds()
	case !g.recovery.isRecovering && now >= g.election.getCampaignTime():
		g.election.startCampaign()
	}
	g.scheduleTimer()
}

func (g *group) runLeaderTick() {
	if g.leader.sendHeartbeats(); !g.raft.isLeader() {
		return
	}
	g.writeIDFloor.advanceIfDue()
	g.writeIDFloor.correctGenesisFloor(g.endpoint.GetLocalTimestamp())
	g.generations.proposeIfDue()
	g.zoneProber.probeOtherZones()
	g.rotation.startIfDue()
	if g.rotation.isSealBlocked() {
		g.wakeGroup()
	}
	g.hooks.OnLeaderProgress(g.machine.state)
}

// handleLaterDescriptor retires the group, and applies and verifies what later proves to be committed in it.
func (g *group) handleLaterDescriptor(later *wire.Descriptor) {
	isPredecessor := g.address == later.Predecessor
	if isPredecessor {
		g.handover.recordSeal(later.Seal)
	}
	g.divergence.verifyRecoveries(later)
	g.retire()
	g.handover.applyKnownSeal()
	if isPredecessor {
		g.divergence.verifySeal(later)
	}
	if later.Source != nil && g.address == later.Source.Group {
		g.machine.applyThrough(later.Source.Checkpoint.Position)
	}
}

// retire stops Raft in a group that has a successor. The group still serves its state to that successor.
func (g *group) retire() {
	if g.isRetired {
		return
	}
	g.markRetired()
	g.rotation.cancelAttempt()
	g.recovery.cancelRound()
	g.installer.cancelSnapshot()
	g.failRequests(getRedirect(g.directory, g.address.Shard))
	g.handover.scheduleAnnouncement()
	g.endpoint.Clock.RunAfter(comparisonDelay, func() { g.store.compareUnsealedState(g) })
}

// leaveGroup makes a member whose state or log contradicts its leader step no message again.
func (g *group) leaveGroup(cause string) {
	if g.raft.hasFailed {
		return
	}
	g.endpoint.Counters.InconsistentGroups++
	g.endpoint.Logger.Debug("a group's Raft state is inconsistent, so this node has left it", "cause", cause)
	g.stopMember()
	g.divergence.reportDivergence()
}

// stopAtUnknownCommand keeps the log and the state, so a program that knows the command continues from them. It
// reports no divergence, because no replica has applied anything wrongly.
func (g *group) stopAtUnknownCommand(err error) {
	if g.commandError != nil {
		return
	}
	g.commandError = err
	g.endpoint.Counters.UnknownCommands++
	g.endpoint.Logger.Debug("this node cannot decode a committed command, so it has stopped serving that group", "shard", g.address.Shard, "error", err)
	g.stopMember()
}

// stopMember makes this member vote, append and serve no more, until its process ends.
func (g *group) stopMember() {
	g.raft.markFailed()
	g.rotation.cancelAttempt()
	g.recovery.markFailed()
	g.failRequests(&wire.Refusal{Reason: wire.RefusalRecovering})
}

// failRequests refuses the blocked readers and the proposals.
func (g *group) failRequests(refusal *wire.Refusal) {
	g.reads.failBlockedReaders()
	g.proposals.refuseAll(refusal)
}

func (g *group) handleLeaderChange(wasLeader, isNewTerm bool) {
	if isNewTerm {
		g.election.recordNewTerm()
	}
	if wasLeader {
		g.rotation.announcePrecopy()
		g.proposals.refuseAll(&wire.Refusal{Reason: wire.RefusalNotLeader})
		g.recordLeaderContact(g.selfIndex)
	}
	if g.raft.isLeader() {
		g.leader.startTerm()
		g.writeIDFloor.startTerm()
		g.rotation.startTerm()
		g.recovery.postponeRounds()
		// The member may have queued proposals before its election told it of a waiver.
		if g.generations.isClosed() {
			g.proposals.refuseAll(&wire.Refusal{Reason: wire.RefusalUnavailable})
		}
	}
	if wasLeader || g.election.hasNewLeader() {
		g.election.recordNewLeader(g.rotation.isOverdue())
	}
}

// recordLeaderContact must be called for each message of a leader, and when this member stops leading.
func (g *group) recordLeaderContact(leader int) {
	g.election.recordLeaderContact(leader)
	g.recovery.recordLeaderContact()
	if leader != g.selfIndex {
		g.rotation.cancelAttempt()
	}
}

// handleMajorityContact also starts the renewal of a lease that has expired during the suspension, before a request needs it.
func (g *group) handleMajorityContact() {
	g.hooks.HoldsLease(g.descriptor.CatalogVersion)
	g.election.recordMajorityContact()
	g.reads.resumeBarriers()
	g.scheduleTimer()
}

// wakeGroup makes every member expect a commit, because a request is waiting and none has come recently.
func (g *group) wakeGroup() {
	if g.election.isWakeDue() {
		g.notifyMembers(wire.ClassBackground, &wire.WakeNotice{Group: g.address})
		g.handleWakeNotice(rpc.Caller{}, g.selfIndex, nil)
	}
}

func (g *group) handleWakeNotice(rpc.Caller, int, *wire.WakeNotice) {
	g.election.recordWakeNotice()
	if g.raft.isLeader() {
		g.proposals.proposeProgress()
		return
	}
	g.installer.expectCommit()
	g.election.expectCommit(0)
	g.scheduleTimer()
}

// stepDownIfIsolated does nothing while a rotation by this leader can end the isolation.
func (g *group) stepDownIfIsolated() {
	canEndIsolation := g.rotation.isSealing || g.zoneProber.hasCandidate()
	if g.raft.isLeader() && !canEndIsolation && g.zones.hasIsolatedZone() {
		g.raft.raiseTerm(g.raft.term + 1)
		g.election.deferToOtherMembers()
		g.wakeGroup()
	}
}

// handleRecoveringNotice counts a restarted member. A leader whose majority is recovering steps down, because it
// can commit nothing.
func (g *group) handleRecoveringNotice(_ rpc.Caller, sender int, notice *wire.RecoveringNotice) {
	if !g.raft.isLeader() {
		return
	}
	if hasChanged := g.leader.recordRecoveryStatus(sender, !notice.HasRecovered); hasChanged {
		g.scheduleTimer()
	}
	g.schedule.recordRestart(sender, notice.HasOtherDisk)
	if g.leader.hasVotingMajority() {
		g.rotation.startIfDue()
	} else {
		g.raft.raiseTerm(g.raft.term + 1)
	}
}

func (g *group) handleRecoveryStart() { g.installer.startInstall(g.endpoint.Self) }

func (g *group) handleTermEndedByRaise(wasLeader bool) { g.election.expectElection(wasLeader) }

func (g *group) handleRecoveryEnd() {
	g.election.recordRecovery()
	g.scheduleTimer()
}

func (g *group) handleRaftStatus(previous raftStatus) {
	if g.raft.commit > previous.commit {
		g.election.recordCommitProgress()
		g.leader.recordCommit()
	}
	if isNewTerm := g.raft.term != previous.term; isNewTerm || g.raft.leaderID != previous.leaderID {
		g.handleLeaderChange(previous.role == raft.StateLeader, isNewTerm)
	}
}

func (g *group) flushProposals() { g.proposals.flushEntries() }

func (g *group) handleCandidacySynced() { g.election.extendCandidacy() }

func (g *group) handleRaftIdle() {
	g.tree.flushAppends()
	g.election.watchUndecidedEntries()
	g.scheduleTimer()
}

func (g *group) appendToLog(request *pb.Message, base *index.State) {
	if g.divergence.overwritesStoredCommit(request.GetEntries()) {
		g.leaveGroup("an append contradicts an entry that an earlier process has applied")
		return
	}
	if base != nil {
		g.machine.replaceState(base.Clone())
	}
	g.log.write(request, base, func() {
		if base != nil {
			g.raft.recordSnapshotSynced(base.Applied.Index)
		}
		g.raft.deliverResponses(request.GetResponses())
		g.handover.applyKnownSeal()
		g.raft.scheduleReady()
	})
	if base != nil {
		g.finishApplying()
	}
}

func (g *group) applyCommitted(request *pb.Message) {
	for _, entry := range request.GetEntries() {
		g.machine.applyEntry(decodeEntry(entry))
		g.raft.recordApplied(entry.GetIndex())
	}
	g.raft.deliverResponses(request.GetResponses())
	if !g.machine.isSealed() && !g.raft.isStopped() {
		g.log.compactIfDue(g.machine.state, g.raft.appliedIndex, g.store.getCompactionBytes(g), g.leader.listCatchUpIndexes)
	}
	g.finishApplying()
}

// handleReadyEnd lets a leader apply what it has committed, without waiting for its own sync. So no follower applies an entry
// before that leader does, which a barrier relies on.
func (g *group) handleReadyEnd() { g.machine.applyThrough(g.leader.committed) }

func (g *group) handleStateChange(hasNewFloor bool) {
	if hasNewFloor {
		g.writeIDFloor.recordChange()
	}
	g.divergence.advanceStoredCheckpoint()
}

func (g *group) handleEntryApplied(entry wire.Entry, effect index.Effect) {
	g.store.trimHistory(g)
	g.confirmer.submitResult(entry, g.repeats.resolveEffect(effect))
	if effect.Superseded != nil && g.raft.isLeader() {
		g.hooks.OnSuperseded(g.address.Shard, effect.Superseded...)
	}
	if effect.Unstored != nil && g.raft.isLeader() {
		g.hooks.OnUnstored(g.machine.state, effect.Unstored)
	}
	if g.hooks.OnOffloaded != nil {
		for _, value := range effect.Offloaded {
			g.hooks.OnOffloaded(value.Reference, value.Data)
		}
	}
}

// finishApplying runs everything that waits for the state to advance.
func (g *group) finishApplying() {
	if !g.machine.hasState() {
		return
	}
	if catalog := g.directory.Catalog; g.address.Shard == wire.SystemShard && g.machine.state.Metadata.Version > catalog.Version {
		catalog.Merge(g.machine.state.GetView("", 1, catalog.Version))
	}
	g.followers.serveFollowers()
	if g.machine.isSealed() {
		g.handover.handleSeal()
		return
	}
	g.confirmer.confirmResults()
	g.reads.releaseReaders()
	if g.raft.isLeader() {
		g.generations.proposeIfDue()
		g.hooks.OnLeaderProgress(g.machine.state)
	} else if g.hooks.OnFollowerProgress != nil {
		g.hooks.OnFollowerProgress(g.machine.state)
	}
}
