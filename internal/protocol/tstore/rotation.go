package tstore

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A group rotates early once one member in unhealthyDivisor is missing or has restarted. An attacker can make
	// members go missing, so that waits for minAgeWhenMissing.
	unhealthyDivisor  = 6
	minAgeWhenMissing = 10 * time.Second
	// rotationRetryDelay separates the attempts of one leader.
	rotationRetryDelay = 500 * time.Millisecond
	probeRoundCount    = 4
	// reservationDuration lasts until the second round of a pre-copy, in case the first is lost.
	reservationDuration = 3 * statetransfer.PrecopyInterval
	// These bound rotationState.epochShare.
	minEpochShare, maxEpochShare = 0.75, 1.25
)

// rotationState outlasts terms, so that an election discards no progress.
type rotationState struct {
	// epochShare is this group's lifetime as a share of the epoch duration. It staggers rotations.
	epochShare    float64
	nextAttemptAt time.Duration
	// race is the probe or the pre-copy. It continues after this member's term, until another member leads.
	race      *rpc.Race
	isSealing bool
	// plan is the newest pre-copy of any leader. It may be resumed until planDeadline.
	plan         wire.PrecopyNotice
	planDeadline time.Duration
	// hasRestarted, which is indexed by member, and hasOtherDisk collect the wire.RecoveringNotices.
	hasRestarted []bool
	hasOtherDisk bool
	// joinedNodeDeadline is zero until a probe has lacked only a node outside this group.
	joinedNodeDeadline time.Duration
}

func (g *group) initializeRotation() {
	g.rotation.epochShare, g.rotation.nextAttemptAt, g.rotation.isSealing = minEpochShare+g.endpoint.Random.Float64()*(maxEpochShare-minEpochShare), 0, false
}

// isRotationOverdue is false in a group that has not found enough nodes for a successor.
func (g *group) isRotationOverdue() bool {
	age := g.getAge()
	return !g.store.IsLayoutFrozen && g.rotation.plan.Members != nil && float64(age) > maxEpochShare*float64(g.directory.Catalog.Settings.EpochDuration)
}

func (g *group) isRotationDue() bool {
	age := g.getAge()
	restartedCount, missingCount := g.countUnhealthyMembers()
	switch {
	case g.store.IsLayoutFrozen:
		return false
	case g.recovery.hasRestarted, g.rotation.hasOtherDisk, g.machine.state.Metadata.DivergedEpoch == g.address.Epoch, restartedCount*unhealthyDivisor >= len(g.nodes):
		return true
	case ((restartedCount+missingCount)*unhealthyDivisor >= len(g.nodes) || g.zoneProber.hasCandidate()) && age >= minAgeWhenMissing:
		return true
	case age >= minAgeWhenMissing && g.needsLaterVoters():
		return true
	}
	return g.isRotationScheduled()
}

// isRotationScheduled reports that the epoch has ended, or that an administrator has requested a rotation.
func (g *group) isRotationScheduled() bool {
	settings, age := g.directory.Catalog.Settings, g.getAge()
	return g.getSuccessorOrder() != g.descriptor.Order || age >= time.Duration(float64(settings.EpochDuration)*g.rotation.epochShare)
}

func (g *group) getSuccessorOrder() wire.DrawOrder {
	return g.directory.GetSuccessorOrder(g.descriptor, g.address.Epoch+1)
}

// considerRotation starts a rotation if one is due: probe, pre-copy, then seal.
func (g *group) considerRotation() {
	rotation, now := &g.rotation, g.endpoint.Clock.Now()
	if rotation.isSealing || rotation.race.IsRunning() || now < rotation.nextAttemptAt || g.machine.getApplied().Term != g.raft.term {
		return
	}
	if now < rotation.planDeadline && !g.store.IsLayoutFrozen {
		if plan := rotation.plan; plan.IsComplete {
			g.proposeSeal(plan.Members, plan.DrawnAt, plan.Order)
		} else {
			g.precopyState(plan.Members, plan.DrawnAt, plan.Order, true, 0)
		}
		return
	}
	if !g.isRotationDue() {
		return
	}
	rotation.nextAttemptAt = now + rotationRetryDelay
	drawnAt, order := g.endpoint.GetPlacementTime(g.descriptor.DrawnAt), g.getSuccessorOrder()
	minSize := g.getMinSuccessorSize()
	minReplyCount := minSize
	if g.canRetainMember() {
		minReplyCount--
	}
	var probe wire.ProbeRequest
	if g.needsEveryActiveNode() {
		probe = wire.ProbeRequest{IsRequiredMember: true, Shard: g.address.Shard, StateSize: g.machine.estimateStateSize()}
	}
	rotation.race = g.store.newProbeRaceWithMinimum(minReplyCount, probe, func(members []wire.Member) {
		if len(members) >= minSize {
			g.precopyState(members, drawnAt, order, false, 0)
		} else if completed, retainedCount := g.completeSuccessor(members); completed != nil {
			g.precopyState(completed, drawnAt, order, false, retainedCount)
		}
	})
	g.endpoint.StartRace(rotation.race)
}

// newProbeRace returns a race that probes nodes in a fresh random order, and selects from those that answer
// in that same order, so that a fast reply is no advantage. done receives nil if too few nodes answer.
func (s *Store) newProbeRace(done func([]wire.Member)) *rpc.Race {
	return s.newProbeRaceWithMinimum(placement.GetMinGroupSize(s.directory.Catalog.Roster.GroupSize), wire.ProbeRequest{}, done)
}

// newProbeRaceWithMinimum sends copies of probe, in which it sets IsForZone.
func (s *Store) newProbeRaceWithMinimum(minGroupSize int, probe wire.ProbeRequest, done func([]wire.Member)) *rpc.Race {
	roster := s.directory.Catalog.Roster
	nodes := slices.Clone(roster.Order)
	s.endpoint.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	roster.Zones.PrioritizeOtherZones(nodes, roster.GroupSize*3/2, roster.GetZone, s.directory.Catalog.IsStopReserved)
	var replies []*wire.ProbeReply
	// exclusiveZones are the large zones outside which no node has accepted.
	var exclusiveZones []string
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: 4 * s.endpoint.RoundTrip.GetTimeout(), Deadline: s.endpoint.Clock.Now() + statetransfer.PrecopyTimeout}
	finishIfEnough := func(isLastChance bool) {
		var candidates []placement.Candidate
		for index, reply := range replies {
			if node := roster.FindNode(nodes[index]); reply != nil {
				candidates = append(candidates, placement.Candidate{
					Member: reply.Member, Host: node.Host, Zone: node.Zone, IsBusy: reply.IsBusy, IsStopReserved: s.directory.Catalog.IsStopReserved(node.ID),
				})
			}
		}
		candidates = placement.LimitZones(candidates, roster.GroupSize, roster.Nodes)
		members, preferredCount := placement.SelectMembers(candidates, roster.GroupSize, roster.HostCount, roster.ZoneCount, roster.Zones.LargeZones...)
		isFull := preferredCount == roster.GroupSize || len(members) == roster.GroupSize && len(replies) == len(nodes)
		exclusiveZones = slices.DeleteFunc(slices.Clone(roster.Zones.LargeZones), func(zone string) bool {
			return slices.ContainsFunc(members, func(member wire.Member) bool { return roster.GetZone(member.Node) != zone })
		})
		if isFull && len(exclusiveZones) == 0 || isLastChance {
			race.Finish()
			if len(members) < minGroupSize {
				members = nil
			}
			done(members)
		}
	}
	race.RunRound = func(round int) {
		if round > 0 {
			finishIfEnough(round == probeRoundCount)
		}
		replies = append(replies, make([]*wire.ProbeReply, min(roster.GroupSize*3/2, len(nodes)-len(replies)))...)
		for index, node := range nodes[:len(replies)] {
			if replies[index] != nil {
				continue
			}
			request := probe
			request.IsForZone = round >= probeRoundCount/2 && slices.ContainsFunc(exclusiveZones, func(zone string) bool { return roster.GetZone(node) != zone })
			race.Call(node, &request, func(body wire.Value) {
				if reply, isReply := body.(*wire.ProbeReply); isReply && reply.Member.Node == node {
					if replies[index] = reply; !slices.Contains(replies, nil) {
						finishIfEnough(false)
					}
				}
			})
		}
	}
	race.OnTimeout = func() { done(nil) }
	return race
}

// handleProbe accepts a membership. The incarnation in the reply works as a single-use ticket: a later process
// is recovering in that group, and this one never opens a group again after it has learned of a later epoch.
// A node with a full disk comes last. It must not decline, because only a rotation raises the watermark that frees its space.
func (s *Store) handleProbe(caller rpc.Caller, request *wire.ProbeRequest) {
	if request.IsRequiredMember && s.directory.HasShard(request.Shard) {
		s.probedStateSizes[request.Shard] = request.StateSize
	}
	level := s.endpoint.Disk.GetSpaceLevel()
	if level == env.SpaceExhausted || level == env.SpaceVeryLow && !request.IsForZone && (!request.IsRequiredMember || !s.hasSpaceForSuccessors()) {
		caller.Refuse(wire.RefusalDiskFull)
		return
	}
	isDiskFull := level != env.SpaceSufficient
	if !isDiskFull && s.endpoint.Disk.IsOverloaded() {
		caller.Refuse(wire.RefusalOverloaded)
		return
	}
	caller.Reply(&wire.ProbeReply{
		Member:     wire.Member{Node: s.endpoint.Self, Incarnation: s.endpoint.Incarnation, Disk: s.endpoint.Disk.GetID()},
		IsDiskFull: isDiskFull,
		IsBusy:     isDiskFull || s.endpoint.IsImpaired() || !request.IsForJob && !s.reserveMembership(),
	})
}

// reserveMembership reports whether this node is below its limit of groups, and if so counts one more
// for reservationDuration. One block makes several shards rotate at once.
func (s *Store) reserveMembership() bool {
	now, roster := s.endpoint.Clock.Now(), s.directory.Catalog.Roster
	s.reservations = slices.DeleteFunc(s.reservations, func(expiry time.Duration) bool { return now >= expiry })
	if s.GetGroupCount()+max(len(s.reservations), s.replicas.CountPrecopies(s.directory)) >= placement.GetMembershipLimit(len(roster.Order), s.directory.GetShardCount(), roster.GroupSize) {
		return false
	}
	s.reservations = append(s.reservations, now+reservationDuration)
	return true
}

func (g *group) proposeSeal(members []wire.Member, drawnAt wire.Timestamp, order wire.DrawOrder) {
	epoch, window := g.address.Epoch+1, wire.Epoch(g.config.WatermarkWindow)
	g.rotation.isSealing = true
	g.writeIDFloor.advanceFloor()
	successor := &wire.Descriptor{
		Group:   wire.GroupAddress{Shard: g.address.Shard, Epoch: epoch, ID: wire.GroupID(g.endpoint.Random.Uint64())},
		Members: members, DrawnAt: drawnAt, Order: order, Predecessor: g.address, PredecessorNodes: g.nodes,
		Watermark: max(epoch, window) - window, RollbackLimit: uint8(getRollbackLimit(g.directory.Catalog.Roster)),
		// A leader with a stale catalog must not lower the version that leases are checked against.
		CatalogVersion: max(g.directory.Catalog.RosterVersion, g.descriptor.CatalogVersion),
	}
	g.proposals.queueSeal(func(batch []*pb.Entry) *pb.Entry { return g.encodeSeal(successor, batch) })
}

// encodeSeal returns the seal that follows the synced log and batch. It applies those to a copy of the state,
// so that the seal has the digest and the watermark of the leader's state, whichever member publishes it.
func (g *group) encodeSeal(successor *wire.Descriptor, batch []*pb.Entry) *pb.Entry {
	state, seal := g.machine.state.Clone(), &wire.Seal{Successor: *successor}
	var unapplied []*pb.Entry
	if state.Applied.Index < g.log.last.Index {
		unapplied = g.log.getEntries(state.Applied.Index, g.log.last.Index)
	}
	for _, entry := range slices.Concat(unapplied, batch, []*pb.Entry{{Data: wire.EncodeCommand(&wire.Command{Body: seal})}}) {
		if _, err := state.Apply(wire.Entry{Position: wire.Position{Term: g.raft.term, Index: state.Applied.Index + 1}, Command: entry.GetData()}); err != nil {
			// This member stops at that entry, before the seal.
			break
		}
	}
	if successor := &seal.Successor; state.Successor != nil {
		successor.Watermark, successor.StateDigest = state.Watermark, state.StartSuccessor().GetCheckpoint().Digest
		successor.Recoveries = g.listRecoveries(successor.Group.ID, state.Applied)
	}
	return &pb.Entry{Data: wire.EncodeCommand(&wire.Command{Body: seal})}
}

// listRecoveries returns Descriptor.Recoveries for the successor that this leader proposes at the position seal.
func (g *group) listRecoveries(successorID wire.GroupID, seal wire.Position) []wire.RecoveryRecord {
	if !g.recovery.isUnverified() {
		return g.descriptor.Recoveries
	}
	record := wire.RecoveryRecord{
		Epoch: g.address.Epoch, SuccessorID: successorID, TermEnds: keepLastElements(append(slices.Clone(g.machine.state.TermEnds), seal), wire.MaxTermEndCount),
	}
	return keepLastElements(append(slices.Clone(g.descriptor.Recoveries), record), wire.MaxRecoveryRecordCount)
}

func keepLastElements[Element any](elements []Element, maxCount int) []Element {
	return elements[max(0, len(elements)-maxCount):]
}

// countUnhealthyMembers counts a restarted member after its recovery too, because its disk may be one of the k old ones.
func (g *group) countUnhealthyMembers() (restartedCount, missingCount int) {
	for member := range g.leader.members {
		if g.rotation.hasRestarted[member] {
			restartedCount++
		} else if g.leader.isMissing(member) {
			missingCount++
		}
	}
	return restartedCount, missingCount
}

// getMinSuccessorSize lets a group that refuses writes rotate at its current size, although a grown roster calls for more members.
func (g *group) getMinSuccessorSize() int {
	size := placement.GetMinGroupSize(g.directory.Catalog.Roster.GroupSize)
	if g.zones.hasIsolatedZone() {
		return min(size, len(g.nodes))
	}
	return size
}

// hasSpaceForSuccessors reports that the disk can take a further state of every group that has or needs this node,
// because all may rotate at once.
func (s *Store) hasSpaceForSuccessors() bool {
	byteCount, localSizes := 0, map[wire.ShardID]int{}
	for _, g := range s.groups {
		if g.machine.hasState() && !g.handover.isDeleted {
			byteCount += g.machine.estimateStateSize()
			localSizes[g.address.Shard] += g.machine.estimateStateSize()
		}
	}
	for shard, size := range s.probedStateSizes {
		byteCount += max(0, size-localSizes[shard])
	}
	return s.endpoint.Disk.HasSpaceFor(byteCount)
}

// precopyState has members copy the state, and then proposes the seal. retainedCount of them need no copy.
func (g *group) precopyState(members []wire.Member, drawnAt wire.Timestamp, order wire.DrawOrder, isResumed bool, retainedCount int) {
	precopy := &statetransfer.Precopy{
		Group: g.address, Members: members, IsResumed: isResumed, DrawSources: g.drawPrecopySources, OnRepeat: g.announcePrecopy,
		GetQuorum: func() int {
			return placement.GetQuorums(len(members), getRollbackLimit(g.directory.Catalog.Roster)).Handover - retainedCount
		},
		GetAppliedIndex: func() uint64 { return g.machine.getApplied().Index },
		OnProgress:      func(deadline time.Duration) { g.rotation.planDeadline = deadline },
		Done:            func(ordered []wire.Member) { g.finishPrecopy(ordered, isResumed) },
	}
	g.rotation.race = precopy.NewRace(g.endpoint)
	g.rotation.plan = wire.PrecopyNotice{Group: g.address, Term: g.raft.term, Members: members, DrawnAt: drawnAt, Order: order}
	// Elections must not prolong a pre-copy that does not advance.
	if !isResumed {
		g.rotation.planDeadline = g.rotation.race.Deadline
	}
	g.endpoint.StartRace(g.rotation.race)
}

func (g *group) finishPrecopy(members []wire.Member, isResumed bool) {
	g.rotation.plan.Members, g.rotation.plan.IsComplete = members, true
	// Otherwise the next leader that has committed an entry proposes the seal.
	canSeal := g.raft.isLeader() && g.machine.getApplied().Term == g.raft.term
	if !canSeal || isResumed {
		g.announcePrecopy()
	}
	if canSeal {
		g.proposeSeal(g.rotation.plan.Members, g.rotation.plan.DrawnAt, g.rotation.plan.Order)
	}
}

// drawPrecopySources returns the members that answer the leader, in random order.
func (g *group) drawPrecopySources() (sources []wire.NodeID) {
	for _, member := range g.endpoint.Random.Perm(len(g.nodes)) {
		if g.leader.isServing(member) {
			sources = append(sources, g.nodes[member])
		}
	}
	return sources
}

// announcePrecopy lets the next leader resume this member's pre-copy, if it has one.
func (g *group) announcePrecopy() {
	notice := g.rotation.plan
	if notice.Timeout = g.rotation.planDeadline - g.endpoint.Clock.Now(); notice.Timeout > 0 {
		g.notifyMembers(wire.ClassMaintenance, &notice)
	}
}

func (g *group) handlePrecopyNotice(_ rpc.Caller, _ int, notice *wire.PrecopyNotice) {
	successor := wire.Descriptor{Members: notice.Members}
	if notice.Term >= g.rotation.plan.Term && !g.rotation.race.IsRunning() && successor.HasDistinctMembers() {
		g.rotation.plan, g.rotation.planDeadline = *notice, g.endpoint.Clock.Now()+min(notice.Timeout, statetransfer.PrecopyTimeout)
	}
}
