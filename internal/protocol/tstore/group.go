package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// These bound the applied entries that a member keeps for those that follow its state.
const (
	maxHistoryLength    = 8192
	maxHistoryBytes     = 6 << 20
	pinnedHistoryFactor = 4
)

// group is this process's membership of one group.
//
// The state machine may run ahead of Raft's commit index: a member also applies entries that it has learned
// to be committed from a barrier, a descriptor or a peer. Those never change Raft's log or commit index.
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

	// state is nil until it is installed. history holds the entries that were applied last.
	state        *index.State
	history      []wire.Entry
	historyBytes int
	// checkpoints holds the checkpoint before history, and the one after each of its entries.
	checkpoints []wire.Checkpoint
	lagLimit    lagLimit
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
	g.recovery = recovery{membership: m, log: log, raft: &g.raft, divergence: g, clocks: s, listener: g}
	g.reordered = reorderBuffer{membership: m, log: log, raft: &g.raft, recovery: &g.recovery}
	if log.base != nil {
		g.replaceState(log.base.Clone())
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
	if g.state == nil {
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

// getApplied returns the applied position, which is zero without a state.
func (g *group) getApplied() wire.Position {
	if g.state == nil {
		return wire.Position{}
	}
	return g.state.Applied
}

// applyEntry applies a committed entry if it is the next one. The caller then calls finishApplying.
func (g *group) applyEntry(entry wire.Entry) {
	if g.state == nil || g.state.Successor != nil {
		return
	}
	if g.contradictsState(wire.Checkpoint{Position: entry.Position}) {
		g.leaveGroup("the term of a committed entry contradicts the applied entries")
		return
	}
	if entry.Position.Index != g.state.Applied.Index+1 {
		return
	}
	if observe := g.config.Observer.OnApply; observe != nil {
		observe(g.address.Shard, g.address.Epoch, entry.Position.Index, entry.Position.Term, entry.Command)
	}
	g.lagLimit.advanceTo(g.endpoint.Clock.Now(), g.state.Applied)
	previousFloor := g.state.Floors.WriteIDTime
	effect := g.state.Apply(entry)
	if g.state.Floors.WriteIDTime != previousFloor {
		g.leader.floorChangedAt = g.endpoint.Clock.Now()
	}
	if observe := g.config.Observer.OnTransition; observe != nil {
		observe(g.address, g.getCheckpoint(), entry.Command, g.state)
	}
	g.checkpoints = append(g.checkpoints, g.state.GetCheckpoint())
	g.advanceStoredCheckpoint()
	g.history, g.historyBytes = append(g.history, entry), g.historyBytes+getEntrySize(entry)
	g.trimHistory()
	g.completeProposal(entry, effect)
	if effect.Superseded != nil && g.raft.isLeader() {
		g.store.Hooks.OnSuperseded(g.address.Shard, effect.Superseded...)
	}
	if effect.Unstored != nil && g.raft.isLeader() {
		g.store.Hooks.OnUnstored(g.state, effect.Unstored)
	}
}

// applyThrough applies this member's own log up to a position that is known to be committed. If the log
// holds an entry of that term, it matches that term's leader's log up to the entry.
func (g *group) applyThrough(committed wire.Position) {
	lastIndex := min(committed.Index, g.log.last.Index)
	if g.state == nil || lastIndex <= g.state.Applied.Index || g.log.getTerm(lastIndex) != committed.Term {
		return
	}
	for _, entry := range g.log.getEntries(g.state.Applied.Index, lastIndex) {
		g.applyEntry(decodeEntry(entry))
	}
	g.finishApplying()
}

// replaceState adopts a committed state of this group, if it is newer.
func (g *group) replaceState(state *index.State) {
	if state.Applied.Index > g.getApplied().Index {
		g.lagLimit.advanceTo(g.endpoint.Clock.Now(), g.getApplied())
		g.state, g.history, g.historyBytes, g.checkpoints = state, nil, 0, []wire.Checkpoint{state.GetCheckpoint()}
		g.advanceStoredCheckpoint()
		g.leader.floorChangedAt = g.endpoint.Clock.Now()
	}
}

// finishApplying runs everything that waits for the state to advance.
func (g *group) finishApplying() {
	if g.state == nil {
		return
	}
	if catalog := g.directory.Catalog; g.address.Shard == wire.SystemShard && g.state.Floors.Version > catalog.Version {
		catalog.Merge(g.state.GetView("", 1, catalog.Version))
	}
	g.serveFollowers()
	if g.state.Successor != nil {
		g.handleSeal()
		return
	}
	g.confirmResults()
	g.releaseReaders()
	if g.raft.isLeader() {
		g.store.Hooks.OnLeaderProgress(g.state)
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
