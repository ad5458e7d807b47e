package tstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// announceInterval, times the group size, spreads the repeated announcements of the old members.
	announceInterval = 100 * time.Millisecond
	// lingerDuration keeps a deleted group in memory, so that non-voting replicas can fetch its last entries.
	lingerDuration = 10 * time.Second
)

type handoverState struct {
	// seal is the position of this group's seal, once the successor's descriptor is known.
	seal      wire.Position
	isDeleted bool
}

// handleDescriptor acts on the newest descriptor of a shard: it retires and deletes older groups, and
// opens the described one if this node is a member. An install is thus nothing but a committed descriptor,
// by whatever path it arrives, and one that arrives late is older than the directory and has no effect.
func (s *Store) handleDescriptor(descriptor *wire.Descriptor, source wire.NodeID) {
	for _, g := range slices.Clone(s.groups) {
		if g.address.Shard != descriptor.Group.Shard || g.address.Epoch >= descriptor.Group.Epoch {
			continue
		}
		isPredecessor := g.address == descriptor.Predecessor
		if isPredecessor {
			g.handover.seal = descriptor.Seal
		}
		g.divergence.verifyRecoveries(descriptor)
		g.retire()
		g.applyKnownSeal()
		if isPredecessor {
			g.divergence.verifySeal(descriptor)
		}
		if descriptor.Source != nil && g.address == descriptor.Source.Group {
			g.machine.applyThrough(descriptor.Source.Checkpoint.Position)
		}
		// Any older state can be the next source if descriptor.Source is lost.
		if (!isPredecessor && descriptor.Source == nil || descriptor.IsEstablished) && !g.mayHaveOnlyStateOutsideZone(descriptor) {
			g.deleteGroup(descriptor)
		}
	}
	if descriptor.FindMember(s.endpoint.Self) < 0 || s.directory.GetDescriptor(descriptor.Group.Shard) != descriptor {
		return
	}
	g := s.findGroup(descriptor.Group)
	if g == nil {
		// Two groups of one epoch would share their disk keys. The directory reports that fork.
		if slices.ContainsFunc(s.groups, func(other *group) bool {
			return other.address.Shard == descriptor.Group.Shard && other.address.Epoch == descriptor.Group.Epoch
		}) {
			return
		}
		g = s.openGroup(newLog(s.endpoint, &s.syncLatency, descriptor))
		s.reservations = s.reservations[min(1, len(s.reservations)):]
	}
	g.installer.startInstall(source)
}

// handleSeal publishes the successor after this member has applied the seal.
func (g *group) handleSeal() {
	if g.isRetired {
		return
	}
	wasLeader := g.raft.isLeader()
	g.directory.Learn(g.machine.state.Successor, g.endpoint.Self)
	if wasLeader {
		g.endpoint.Counters.Rotations++
		g.store.announceToGroups(g.machine.state.Successor)
	}
}

// announceToGroups sends the directory's descriptor to its members and to those of its predecessor.
func (s *Store) announceToGroups(descriptor *wire.Descriptor) {
	nodes := slices.Concat(descriptor.GetNodes(), descriptor.PredecessorNodes)
	slices.Sort(nodes)
	s.directory.Announce(descriptor.Group.Shard, slices.Compact(nodes)...)
}

// applyKnownSeal applies the log up to the seal, which the successor's descriptor proves to be committed.
// So any member that has the seal in its log can install the successor, even a recovering one.
func (g *group) applyKnownSeal() {
	if g.isRetired {
		g.machine.applyThrough(g.handover.seal)
	}
}

// retire stops Raft in a group that has a successor. The group still serves its state to that successor.
func (g *group) retire() {
	if g.isRetired {
		return
	}
	g.markRetired()
	g.rotation.race.Finish()
	g.recovery.cancelRound()
	g.installer.cancelSnapshot()
	g.failRequests(getRedirect(g.directory, g.address.Shard))
	g.scheduleAnnouncement()
	g.endpoint.Clock.RunAfter(comparisonDelay, func() { g.store.compareUnsealedState(g) })
}

// scheduleAnnouncement repeats the successor's descriptor to its members until it is established.
func (g *group) scheduleAnnouncement() {
	delay := 3*announceInterval + g.endpoint.DrawDuration(announceInterval*time.Duration(len(g.nodes)*len(g.nodes)/4+1))
	g.endpoint.Clock.RunAfter(delay, func() {
		if !g.handover.isDeleted {
			g.directory.Announce(g.address.Shard, g.directory.GetMembers(g.address.Shard)...)
			g.scheduleAnnouncement()
		}
	})
}

// deleteGroup deletes the log at once only if later descends from its state. Any other log may have the last copy of a lost
// write, and another node may be the one that finds the loss.
func (g *group) deleteGroup(later *wire.Descriptor) {
	if g.handover.isDeleted {
		return
	}
	g.handover.isDeleted = true
	isEmptyPredecessor := g.address == later.Predecessor && !wire.InitialPosition.IsBefore(g.log.last)
	if g.machine.hasState() && !isEmptyPredecessor && (g.divergence.hasDiverged || !g.machine.state.IsSealedFor(later)) {
		g.endpoint.Clock.RunAfter(comparisonDelay, func() { g.store.divergences.runAfterAcknowledgement(g.address.Shard, g.log.deleteRecords) })
	} else {
		g.log.deleteRecords()
	}
	s := g.store
	s.endpoint.Clock.RunAfter(min(lingerDuration, s.directory.Catalog.Settings.EpochDuration), func() {
		s.groups = slices.DeleteFunc(s.groups, func(other *group) bool { return other == g })
		s.retainAppliedLog(g.machine.getAppliedLog())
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
	_, lacksOutsideHolder := g.zones.findExclusiveZone(func(member int) bool { return isHolder[member] })
	_, lacksOutsideMember := g.zones.findExclusiveZone(func(int) bool { return true })
	if holderCount >= g.quorums.Handover && (!lacksOutsideHolder || lacksOutsideMember) {
		established := *known
		established.IsEstablished = true
		g.directory.Learn(&established, g.endpoint.Self)
		g.store.announceToGroups(&established)
	}
}

// mayHaveOnlyStateOutsideZone reports that this node is outside a large zone, and that no member of the later group is
// known to hold the state outside it. The node then keeps its own for a reset.
func (g *group) mayHaveOnlyStateOutsideZone(later *wire.Descriptor) bool {
	roster := g.directory.Catalog.Roster
	return g.machine.hasState() && slices.ContainsFunc(roster.Zones.LargeZones, func(zone string) bool {
		isOutside := func(node wire.NodeID) bool { return roster.GetZone(node) != zone }
		return isOutside(g.endpoint.Self) && (!later.IsEstablished || !slices.ContainsFunc(later.GetNodes(), isOutside))
	}) && !slices.ContainsFunc(g.store.groups, func(other *group) bool {
		return other.address.Shard == g.address.Shard && other.address.Epoch > g.address.Epoch && other.log.base != nil
	})
}
