package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// group is this process's membership of one group.
type group struct {
	// disksFullUntil is set by ReportFullDisks.
	disksFullUntil time.Duration

	*membership
	store *Store

	log              *raftLog
	raft             raftNode
	reordered        reorderBuffer
	snapshotTransfer *transfer
	timer            env.Timer
	timerAt          time.Duration

	machine    stateMachine
	divergence divergenceDetector
	// fetchLimiters paces the replies to each member's blocked barriers.
	fetchLimiters []repeatLimiter

	// forwardedCount counts the forwarded proposals that wait for the leader.
	forwardedCount int

	election  electionState
	recovery  recovery
	reads     readState
	proposals proposalState
	leader    leaderState
	rotation  rotationState
	handover  handoverState
	zones     zoneState
}

func (s *Store) openGroup(log *raftLog) *group {
	m := newMembership(s.endpoint, s.directory, &s.config, log.descriptor)
	g := &group{membership: m, store: s, log: log, fetchLimiters: make([]repeatLimiter, len(m.nodes))}
	g.raft = raftNode{membership: m, log: log, listener: g}
	g.machine = stateMachine{membership: m, log: log, listener: g}
	g.divergence = divergenceDetector{membership: m, log: log, machine: &g.machine, reporter: &s.divergences}
	g.recovery = recovery{membership: m, log: log, raft: &g.raft, divergence: &g.divergence, clocks: s, listener: g}
	g.reordered = reorderBuffer{membership: m, log: log, raft: &g.raft, recovery: &g.recovery}
	if log.base != nil {
		g.machine.replaceState(log.base.Clone())
	}
	g.raft.open()
	g.initializeElection()
	g.recovery.open()
	g.initializeReads()
	g.rotation.hasRestarted = make([]bool, len(g.nodes))
	g.leader.floorChangedAt = g.openedAt
	s.groups = append(s.groups, g)
	g.scheduleTimer()
	return g
}

func (g *group) handleRecoveryStart() {
	if !g.machine.hasState() {
		g.startInstall(g.endpoint.Self)
	}
}

func (g *group) handleTermEndedByRaise(wasLeader bool) { g.expectElection(wasLeader) }

func (g *group) handleRecoveryEnd() {
	g.election.idleTermCount = 0
	g.expectCommit(0)
	g.holdCampaign()
	g.scheduleTimer()
}

func (g *group) handleStateChange(hasNewFloor bool) {
	if hasNewFloor {
		g.leader.floorChangedAt = g.endpoint.Clock.Now()
	}
	g.divergence.advanceStoredCheckpoint()
}

func (g *group) handleEntryApplied(entry wire.Entry, effect index.Effect) {
	g.store.trimHistory(g)
	g.completeProposal(entry, effect)
	if effect.Superseded != nil && g.raft.isLeader() {
		g.store.Hooks.OnSuperseded(g.address.Shard, effect.Superseded...)
	}
	if effect.Unstored != nil && g.raft.isLeader() {
		g.store.Hooks.OnUnstored(g.machine.state, effect.Unstored)
	}
}

// leaveGroup makes a member whose state or log contradicts its leader step no message again.
func (g *group) leaveGroup(cause string) {
	if g.raft.hasFailed {
		return
	}
	g.endpoint.Counters.InconsistentGroups++
	g.endpoint.Logger.Debug("a group's Raft state is inconsistent, so this node has left it", "cause", cause)
	g.raft.markFailed()
	g.rotation.race.Finish()
	g.recovery.markFailed()
	g.failRequests(&wire.Refusal{Reason: wire.RefusalRecovering})
	g.divergence.reportDivergence()
}

// finishApplying runs everything that waits for the state to advance.
func (g *group) finishApplying() {
	if !g.machine.hasState() {
		return
	}
	if catalog := g.directory.Catalog; g.address.Shard == wire.SystemShard && g.machine.state.Floors.Version > catalog.Version {
		catalog.Merge(g.machine.state.GetView("", 1, catalog.Version))
	}
	g.serveFollowers()
	if g.machine.isSealed() {
		g.handleSeal()
		return
	}
	g.confirmResults()
	g.releaseReaders()
	if g.raft.isLeader() {
		g.store.Hooks.OnLeaderProgress(g.machine.state)
	}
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
		deadline = g.getCampaignTime()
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
	case !g.recovery.isRecovering && now >= g.getCampaignTime():
		g.startCampaign()
	}
	g.scheduleTimer()
}
