package tstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A leader sends a heartbeat activeHeartbeatInterval after its last entry. That announces the commit,
	// and makes Raft resend what was lost.
	activeHeartbeatInterval = 100 * time.Millisecond
	idleHeartbeatInterval   = time.Second
	// missingTimeout is how long a member may leave the leader's messages unanswered before it is missing.
	missingTimeout = 5 * idleHeartbeatInterval / 2
	// snapshotTimeout is the time after which a snapshot that was not acknowledged may be sent again. It doubles
	// for each further snapshot to that member, up to maxSnapshotDoublings times.
	snapshotTimeout      = 2 * time.Second
	maxSnapshotDoublings = 3
	// floorStepCount is the number of steps in which the write ID floor crosses one retention period.
	floorStepCount   = 64
	minFloorInterval = 500 * time.Millisecond
)

// leaderState is what only a leader uses. All but floorChangedAt is reset for each term that it leads.
type leaderState struct {
	members         []memberProgress
	heartbeatAt     time.Duration
	lastHeartbeatAt time.Duration
	nextPollAt      time.Duration
	// lastIndex is the end of the leader's log, synced or not.
	lastIndex uint64
	// floorChangedAt is when this member last saw the write ID floor change, or received the state.
	floorChangedAt time.Duration
	// hasProposedFloorCorrection limits correctGenesisFloor to one proposal.
	hasProposedFloorCorrection bool
}

type memberProgress struct {
	heardAt time.Duration
	// clockOffset is the member's wall clock less the leader's monotonic clock. It is zero until measured.
	clockOffset  time.Duration
	isRecovering bool
	// needsAppendProbe allows one MsgApp without entries.
	needsAppendProbe bool
	// snapshotCount counts the snapshots since the member last accepted an append.
	snapshotCount int
	// snapshotIndex is the index of the first of those snapshots whose later entries the log still has.
	snapshotIndex uint64
	// acceptedIndex is the last entry that the member has acknowledged in this term.
	acceptedIndex uint64
	appendLimiter repeatLimiter
}

func (g *group) startLeading() {
	now := g.endpoint.Clock.Now()
	g.leader = leaderState{
		members: make([]memberProgress, len(g.nodes)), floorChangedAt: g.leader.floorChangedAt,
		heartbeatAt: now + activeHeartbeatInterval, lastHeartbeatAt: now, lastIndex: g.log.writtenIndex + 1,
	}
	for member := range g.leader.members {
		g.leader.members[member].heardAt = now
	}
	g.initializeRotation()
	g.recovery.postponeRounds()
	g.endpoint.Counters.Elections++
	if observe := g.config.Observer.OnLeader; observe != nil {
		observe(g.address.Shard, g.address.Epoch, g.raft.term)
	}
}

func (g *group) stopLeading() {
	g.announcePrecopy()
	g.refuseProposals(&wire.Refusal{Reason: wire.RefusalNotLeader})
}

// getActiveHeartbeatInterval grows under congestion, because each response to a heartbeat can make Raft repeat an append.
func (g *group) getActiveHeartbeatInterval() time.Duration {
	return min(activeHeartbeatInterval+g.endpoint.GetBackoff()/2, idleHeartbeatInterval)
}

func (g *group) runLeaderTick() {
	now := g.endpoint.Clock.Now()
	g.leader.lastHeartbeatAt, g.leader.heartbeatAt = now, now+idleHeartbeatInterval
	if g.raft.commit < g.leader.lastIndex {
		g.leader.heartbeatAt = now + g.getActiveHeartbeatInterval()
	}
	g.raft.callNode(func(node *raft.RawNode) { node.Tick() })
	if !g.raft.isLeader() {
		return
	}
	// A group that rotates within one step advances the floor only by catching up.
	if age := now - g.leader.floorChangedAt; age >= g.config.ResultRetention/floorStepCount || age >= minFloorInterval && g.getCatchUpFloor() > g.machine.state.Floors.WriteIDTime {
		g.advanceWriteIDFloor()
	}
	g.correctGenesisFloor(g.endpoint.GetLocalTimestamp())
	g.probeOtherZones()
	g.considerRotation()
	g.store.Hooks.OnLeaderProgress(g.machine.state)
}

// takeAppendProbe reports whether to send a MsgApp without entries. Raft sends one to every member after
// each commit, which doubles the cost of a write; the next entry or heartbeat carries the commit instead.
// One is still needed after a heartbeat response or a rejection, to find where a member's log ends.
func (g *group) takeAppendProbe(member int) bool {
	if !g.raft.isLeader() || !g.leader.members[member].needsAppendProbe {
		return false
	}
	g.leader.members[member].needsAppendProbe = false
	return true
}

func (g *group) recordResponse(member int, response *wire.RaftMessage) {
	if !g.raft.isLeader() {
		return
	}
	now, progress := g.endpoint.Clock.Now(), &g.leader.members[member]
	progress.heardAt, progress.isRecovering = now, false
	progress.clockOffset = time.Duration(response.SentAt)*time.Millisecond - now
	g.correctGenesisFloor(response.SentAt)
	progress.needsAppendProbe = response.IsReject || pb.MessageType(response.Type) == pb.MsgHeartbeatResp
	if !progress.needsAppendProbe {
		progress.snapshotCount = 0
		if response.Term == g.raft.term {
			progress.acceptedIndex = max(progress.acceptedIndex, response.Log.Index)
		}
	}
}

// rejectsAcceptedEntry reports a rejection that was delayed, or whose sender has lost the entry. Raft would
// answer the second kind with the same append, without end.
func (g *group) rejectsAcceptedEntry(member int, response *wire.RaftMessage) bool {
	return g.raft.isLeader() && response.IsReject && response.Term == g.raft.term && response.Log.Index <= g.leader.members[member].acceptedIndex
}

// handleRecoveringNotice counts a restarted member. A leader whose majority is recovering steps down, because it
// can commit nothing.
func (g *group) handleRecoveringNotice(_ rpc.Caller, sender int, notice *wire.RecoveringNotice) {
	if !g.raft.isLeader() {
		return
	}
	// The next heartbeat starts the member's recovery, or its catch-up.
	if g.leader.members[sender].isRecovering == notice.HasRecovered {
		g.leader.heartbeatAt = min(g.leader.heartbeatAt, g.leader.lastHeartbeatAt+g.getActiveHeartbeatInterval())
		g.scheduleTimer()
	}
	g.leader.members[sender].isRecovering = !notice.HasRecovered
	g.rotation.hasRestarted[sender] = true
	g.rotation.hasOtherDisk = g.rotation.hasOtherDisk || notice.HasOtherDisk
	if len(g.nodes)-g.countRecoveringMembers() < g.majority {
		g.raft.raiseTerm(g.raft.term + 1)
	} else {
		g.considerRotation()
	}
}

func (g *group) countRecoveringMembers() (count int) {
	for _, progress := range g.leader.members {
		if progress.isRecovering {
			count++
		}
	}
	return count
}

// countUnhealthyMembers counts a restarted member after its recovery too, because its disk may be one of the k old ones.
func (g *group) countUnhealthyMembers() (restartedCount, missingCount int) {
	heardAfter := g.endpoint.Clock.Now() - missingTimeout
	for member, progress := range g.leader.members {
		if g.rotation.hasRestarted[member] {
			restartedCount++
		} else if progress.heardAt < heardAfter && member != g.selfIndex {
			missingCount++
		}
	}
	return restartedCount, missingCount
}

// watchSnapshot lets Raft resume a member whose snapshot was lost.
func (g *group) watchSnapshot(member int) {
	if !g.raft.isLeader() {
		return
	}
	progress := &g.leader.members[member]
	timeout := snapshotTimeout << min(progress.snapshotCount, maxSnapshotDoublings)
	if progress.snapshotCount == 0 || g.log.getTerm(progress.snapshotIndex) == 0 {
		progress.snapshotIndex = g.log.base.Applied.Index
	}
	progress.snapshotCount++
	g.endpoint.Clock.RunAfter(timeout, func() {
		g.raft.callNode(func(node *raft.RawNode) { node.ReportSnapshot(getRaftID(member), raft.SnapshotFailure) })
	})
}

// checkEstablished releases the predecessor once majority + 2k members hold an entry of this group. Then
// a recovery quorum includes a member with the state, even after k disks are lost. One of them must be outside each
// critical zone, if any member is.
func (g *group) checkEstablished() {
	known := g.directory.GetDescriptor(g.address.Shard)
	if !g.raft.isLeader() || known.IsEstablished {
		return
	}
	holderCount, isHolder := 0, make([]bool, len(g.nodes))
	g.raft.visitProgress(func(member int, progress tracker.Progress) {
		if isHolder[member] = progress.Match > wire.InitialPosition.Index; isHolder[member] {
			holderCount++
		}
	})
	_, lacksOutsideHolder := g.findExclusiveZone(func(member int) bool { return isHolder[member] })
	_, lacksOutsideMember := g.findExclusiveZone(func(int) bool { return true })
	if holderCount >= g.quorums.Handover && (!lacksOutsideHolder || lacksOutsideMember) {
		established := *known
		established.IsEstablished = true
		g.directory.Learn(&established, g.endpoint.Self)
		g.store.announceToGroups(&established)
	}
}

// advanceWriteIDFloor proposes to expire the write IDs that are older than the retention period.
//
// The floor follows a wall time that a majority of the members' clocks have reached, so no minority of
// wrong clocks can advance it. It also moves at most 1.25 times as fast as monotonic time, unless many
// recorded write IDs confirm that it lags.
func (g *group) advanceWriteIDFloor() {
	now := g.endpoint.Clock.Now()
	clocks := g.listMemberClocks()
	if len(clocks) < g.majority {
		return
	}
	current := g.machine.state.Floors.WriteIDTime
	maxFloor := max(current.Add((now-g.leader.floorChangedAt)*5/4), g.getCatchUpFloor())
	floor := min(clocks[len(clocks)-g.majority].Add(-g.config.ResultRetention), maxFloor)
	if floor > current {
		g.queueProposal(&wire.Command{Floors: &wire.Floors{WriteIDTime: floor}}, nil)
	} else {
		g.leader.floorChangedAt = now
	}
}

// getCatchUpFloor returns how far the write ID floor may advance at once. A floor never returns, so it follows a
// forward step of the cluster time that this process has observed only if the shard would otherwise fill.
func (g *group) getCatchUpFloor() wire.Timestamp {
	// A CatchUpTime that is further ahead comes from a wrong clock.
	if now, until := g.endpoint.GetTimestamp(), g.machine.state.Floors.CatchUpTime; now < until && until <= now.Add(index.DefaultResultRetention) {
		return g.machine.state.Floors.WriteIDTime
	}
	steadyFloor := g.store.minClockOrigin.Add(g.endpoint.Clock.Now() - g.config.ResultRetention)
	return max(g.machine.state.GetCatchUpFloor(), min(g.machine.state.GetClientCatchUpFloor(), steadyFloor))
}

// listMemberClocks returns the known wall times of the members, in ascending order.
func (g *group) listMemberClocks() []wire.Timestamp {
	now := g.endpoint.Clock.Now()
	clocks := []wire.Timestamp{g.endpoint.GetLocalTimestamp()}
	for _, progress := range g.leader.members {
		if progress.clockOffset != 0 {
			clocks = append(clocks, wire.Timestamp((progress.clockOffset + now).Milliseconds()))
		}
	}
	slices.Sort(clocks)
	return clocks
}

// listCatchUpIndexes returns, for each member that has needed a snapshot and answers this leader, the index after
// which it needs the entries.
func (g *group) listCatchUpIndexes() (indexes []uint64) {
	if !g.raft.isLeader() {
		return nil
	}
	for _, progress := range g.leader.members {
		if progress.snapshotIndex > 0 && g.endpoint.Clock.Now()-progress.heardAt < missingTimeout {
			indexes = append(indexes, max(progress.acceptedIndex, progress.snapshotIndex))
		}
	}
	return indexes
}
