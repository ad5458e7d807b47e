package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetAppliedState returns the state of this node in the group of address, which may be stale, or nil.
func (s *Store) GetAppliedState(address wire.GroupAddress) *index.State {
	if g := s.findGroup(address); g != nil && !g.isRetired && !g.machine.isSealed() {
		return g.machine.state
	}
	return nil
}

// ServeBehindBarrier runs serve with a state that is current for every key, or refuses caller.
func (s *Store) ServeBehindBarrier(caller rpc.Caller, address wire.GroupAddress, serve func(*index.State)) {
	s.PassBarrier(address, Reader{From: caller.Node, NeedsAllKeys: true, Done: func(state *index.State, refusal *wire.Refusal) {
		if refusal != nil {
			caller.Reply(refusal)
		} else {
			serve(state)
		}
	}})
}

func (s *Store) handleView(caller rpc.Caller, request *wire.ViewRequest) {
	s.ServeBehindBarrier(caller, request.Group, func(state *index.State) {
		// The asker's catalog has a change that the system shard has lost.
		if state.Shard == wire.SystemShard && request.AfterVersion > state.Metadata.Version {
			s.divergences.reportDivergence(state.Shard)
			caller.Refuse(wire.RefusalUnavailable)
			return
		}
		view := state.GetRequestedView(request)
		view.IsDiverged = s.divergences.getUnacknowledgedEpoch(state) != 0
		caller.Reply(view)
	})
}

func (s *Store) handleStatus(caller rpc.Caller, request *wire.StatusRequest) {
	s.ServeBehindBarrier(caller, request.Group, func(state *index.State) {
		g := s.findGroup(request.Group)
		status := &wire.ShardStatus{
			Shard: state.Shard, Epoch: state.Epoch, Members: g.nodes, PageCount: state.GetPageCount(), ResultCount: state.GetResultCount(),
			Watermark: state.Watermark, Version: state.Metadata.Version, IsRestoring: state.IsRestoring(), HasLeader: g.raft.hasLeader(),
		}
		status.Format, status.WriteIDFloor = g.descriptor.GetFormat(), state.Metadata.WriteIDTime
		status.SegmentCount = state.GetChangeLog().GetSegmentCount()
		status.SetNextFormatFields(&state.Metadata)
		status.ExpiresCurrentIDs = state.ExpiresIDsAt(s.endpoint.GetTimeBounds().Upper.Add(2 * wire.MaxClockSkew))
		status.NewestWriteTime = s.GetNewestWriteTime(state)
		status.RollbackLimit, status.NeedsSalvage = g.quorums.RollbackLimit, state.NeedsSalvage()
		status.DivergedEpoch = s.divergences.getUnacknowledgedEpoch(state)
		if status.HasLeader {
			status.Leader = g.nodes[g.raft.getLeaderIndex()]
		}
		s.describePlacements(status, g.descriptor, state)
		status.IsFull, status.HasDrainingPredecessor = state.IsFull(), s.directory.Catalog.Roster.HasDrainingNode(g.descriptor.PredecessorNodes)
		status.Copies = state.GetCopyShortfall(s.directory.Catalog.Roster.Holders).GetSummary()
		status.Copies.UncountedPageCount += state.GetChangeLog().CountPendingMoves(index.MoveGoal{Holders: s.directory.Catalog.Roster.Holders})
		g.findActiveMembers(func(active []wire.NodeID) {
			status.ActiveMembers = active
			caller.Reply(status)
		})
	})
}

// GetNewestWriteTime returns the latest time in a client's ID that state, or a history that it has replaced, may have decided.
func (s *Store) GetNewestWriteTime(state *index.State) wire.Timestamp {
	horizon := min(state.GetWriteIDHorizon(), s.directory.Catalog.GetWriteIDHorizon())
	return max(horizon, state.GetNewestWriteTime(s.endpoint.GetRecordedTime(), s.endpoint.GetTimeBounds().Upper))
}

// describePlacements sets the fields of status that follow from the draw of the group and the objects of its state.
func (s *Store) describePlacements(status *wire.ShardStatus, descriptor *wire.Descriptor, state *index.State) {
	settings, bounds := s.directory.Catalog.Settings, s.directory.GetPlacementBounds()
	status.RotationVersion, status.SettingsVersion = descriptor.Order.RotationVersion, max(settings.RotationVersion, settings.RelocationVersion)
	status.GroupDrawnAt = bounds.Correct(descriptor.DrawnAt)
	status.OldestEpoch, status.OldestPlacementAt = descriptor.Group.Epoch, status.GroupDrawnAt
	goal := descriptor.GetRelocationGoal(settings)
	for _, summary := range state.GetCorrectedRanges(bounds) {
		status.OldestEpoch, status.OldestPlacementAt = min(status.OldestEpoch, summary.OldestEpoch), min(status.OldestPlacementAt, summary.OldestPlacedAt)
		status.PagedKeyCount += summary.Page.RecordCount
		status.RecentCount += summary.RecentCount
		if summary.NeedsUrgentRelocation(goal) {
			status.PendingRelocationCount++
		}
	}
	status.OldestEpoch = min(status.OldestEpoch, state.GetChangeLog().GetOldestEpoch())
	status.PendingRelocationCount += state.GetChangeLog().CountPendingMoves(index.MoveGoal{Holders: &placement.HolderSet{}, MinEpoch: descriptor.Order.RelayoutEpoch})
	// This is the verdict of "exposure" and "offboard", so it must compare no time.
	if status.RotationVersion >= settings.RelayoutVersion && status.OldestEpoch >= descriptor.Order.RelayoutEpoch {
		status.RelayoutVersion = settings.RelayoutVersion
	} else if settings.RelayoutVersion != 0 {
		status.OldestPlacementAt = min(status.OldestPlacementAt, settings.RelayoutCutoff-1)
	}
}

// findActiveMembers passes done the members that answer a barrier request within a few round trips, and do not lag. While a
// quarter is missing, which status reports as degraded, it waits stallAllowance longer, because the machines may have stalled.
func (g *group) findActiveMembers(done func([]wire.NodeID)) {
	const stallAllowance = 400 * time.Millisecond
	var active []wire.NodeID
	// A first contact takes two round trips.
	delay, distance := 3*g.endpoint.RoundTrip.Excess.GetTimeout(), g.endpoint.RoundTrip.GetMaxDistance(g.nodes)
	earlyDeadline := g.endpoint.Clock.Now() + 2*delay + 3*distance
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: delay, Deadline: earlyDeadline + stallAllowance}
	race.OnTimeout = func() { done(slices.Sorted(slices.Values(active))) }
	finishIfComplete := func() bool {
		isComplete := len(active) == len(g.nodes) || g.endpoint.Clock.Now() >= earlyDeadline && 4*len(active) > 3*len(g.nodes)
		if isComplete {
			race.Finish()
			race.OnTimeout()
		}
		return isComplete
	}
	race.RunRound = func(int) {
		// A stalled member has the earlier requests in its queue.
		if finishIfComplete() || g.endpoint.Clock.Now() >= earlyDeadline {
			return
		}
		for _, node := range excludeNodes(g.nodes, active...) {
			race.Call(node, &wire.BarrierRequest{Group: g.address, Applied: g.machine.getCheckpoint()}, func(body wire.Value) {
				reply, isReply := body.(*wire.BarrierReply)
				isActive := isReply && !g.divergence.detectDivergence(reply.Applied) && g.machine.isCaughtUp(reply)
				if isActive && !slices.Contains(active, node) {
					active = append(active, node)
					finishIfComplete()
				}
			})
		}
	}
	g.endpoint.StartRace(race)
}
