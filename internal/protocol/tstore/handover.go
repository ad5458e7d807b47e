package tstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// announceInterval, times the group size, spreads the repeated announcements of the old members.
	announceInterval = 100 * time.Millisecond
	// confirmationInterval separates the requests of awaitLaterState.
	confirmationInterval = time.Second
	// lingerDuration keeps a deleted group in memory, so that non-voting replicas can fetch its last entries.
	lingerDuration = 10 * time.Second
)

// handover passes a shard from a sealed group to its successor, and decides when the old log may go.
//
// The old members keep their state until the successor is established, because until then a power loss may leave
// their disks with the only copy. The directory has recorded the later epoch before a log is deleted, so no delayed
// message can open the group again.
type handover struct {
	*membership
	log        *raftLog
	raft       *raftNode
	machine    *stateMachine
	divergence *divergenceDetector
	reporter   *divergenceReporter
	zones      *zoneLayout

	// seal is the position of this group's seal, once the successor's descriptor is known.
	seal      wire.Position
	isDeleted bool
	// confirmation is the race of awaitLaterState.
	confirmation *rpc.Race
}

// recordSeal takes the position that the descriptor of this group's successor names.
func (h *handover) recordSeal(seal wire.Position) { h.seal = seal }

// handleSeal publishes the successor after this member has applied the seal.
func (h *handover) handleSeal() {
	if h.isRetired {
		return
	}
	wasLeader := h.raft.isLeader()
	h.directory.Learn(h.machine.state.Successor, h.endpoint.Self)
	if wasLeader {
		h.endpoint.Counters.Rotations++
		h.announceToGroups(h.machine.state.Successor)
	}
}

// announceToGroups sends the directory's descriptor to its members and to those of its predecessor.
func (h *handover) announceToGroups(descriptor *wire.Descriptor) {
	nodes := slices.Concat(descriptor.GetNodes(), descriptor.PredecessorNodes)
	slices.Sort(nodes)
	h.directory.Announce(descriptor.Group.Shard, slices.Compact(nodes)...)
}

// applyKnownSeal applies the log up to the seal, which the successor's descriptor proves to be committed.
// So any member that has the seal in its log can install the successor, even a recovering one.
func (h *handover) applyKnownSeal() {
	if h.isRetired {
		h.machine.applyThrough(h.seal)
	}
}

// scheduleAnnouncement repeats the successor's descriptor to its members until it is established.
func (h *handover) scheduleAnnouncement() {
	delay := 3*announceInterval + h.endpoint.DrawDuration(announceInterval*time.Duration(len(h.nodes)*len(h.nodes)/4+1))
	h.endpoint.Clock.RunAfter(delay, func() {
		if !h.isDeleted {
			h.directory.Announce(h.address.Shard, h.directory.GetMembers(h.address.Shard)...)
			h.scheduleAnnouncement()
		}
	})
}

// checkEstablished releases the predecessor once majority + 2k members hold an entry of this group. Then
// a recovery quorum includes a member with the state, even after k disks are lost. One of them must be outside each
// critical zone, if any member is.
func (h *handover) checkEstablished() {
	known := h.directory.GetDescriptor(h.address.Shard)
	if !h.raft.isLeader() || known.IsEstablished {
		return
	}
	holderCount, isHolder := 0, make([]bool, len(h.nodes))
	h.raft.visitProgress(func(member int, progress tracker.Progress) {
		if isHolder[member] = progress.Match > wire.InitialPosition.Index; isHolder[member] {
			holderCount++
		}
	})
	_, lacksOutsideHolder := h.zones.findExclusiveZone(func(member int) bool { return isHolder[member] })
	_, lacksOutsideMember := h.zones.findExclusiveZone(func(int) bool { return true })
	if coversZones := !lacksOutsideHolder || lacksOutsideMember; coversZones && holderCount >= h.quorums.Handover {
		established := *known
		established.IsEstablished = true
		h.directory.Learn(&established, h.endpoint.Self)
		h.announceToGroups(&established)
	}
}

// isStillNeeded reports that later, a descriptor of a later epoch, may yet need this member's state.
func (h *handover) isStillNeeded(later *wire.Descriptor) bool {
	// Any older state can be the next source if later.Source is lost.
	mayStartLater := h.address == later.Predecessor || later.Source != nil
	return mayStartLater && !later.IsEstablished
}

// mayHaveOnlyStateOutsideZone reports that this node is outside a large zone, and that no member of later is
// known to hold the state outside it. The node then keeps its own for a reset.
func (h *handover) mayHaveOnlyStateOutsideZone(later *wire.Descriptor) bool {
	roster := h.directory.Catalog.Roster
	return slices.ContainsFunc(roster.Zones.LargeZones, func(zone string) bool {
		isOutside := func(node wire.NodeID) bool { return roster.GetZone(node) != zone }
		hasOutsideHolder := later.IsEstablished && slices.ContainsFunc(later.GetNodes(), isOutside)
		return isOutside(h.endpoint.Self) && !hasOutsideHolder
	})
}

// awaitLaterState calls done once a member of later that stays in the roster replies that it has that group's state.
// A descriptor alone is no proof: a group that is cut off can rotate among nodes that are then lost, and a
// reset would find no state but this one. Draining members do not count, because a drain precedes each removal.
func (h *handover) awaitLaterState(later *wire.Descriptor, done func()) {
	race := &rpc.Race{Class: wire.ClassBackground, Delay: confirmationInterval, Deadline: h.endpoint.Clock.Now() + confirmationInterval*time.Duration(len(later.Members))}
	race.OnTimeout = func() { h.awaitLaterState(later, done) }
	race.RunRound = func(round int) {
		// The old members start at different indexes, which spreads their requests.
		node := later.Members[(slices.Index(h.nodes, h.endpoint.Self)+round)%len(later.Members)].Node
		race.Call(node, &wire.DiagnosisRequest{Group: later.Group}, func(body wire.Value) {
			entry := h.directory.Catalog.Roster.FindNode(node)
			if reply, isReply := body.(*wire.Diagnosis); isReply && reply.HasState && entry != nil && !entry.IsDraining {
				race.Finish()
				done()
			}
		})
	}
	h.confirmation = race
	h.endpoint.StartRace(race)
}

// deleteLog deletes the log at once only if later descends from its state. Any other log may have the last copy of a lost
// write, and another node may be the one that finds the loss.
func (h *handover) deleteLog(later *wire.Descriptor) {
	h.isDeleted = true
	isEmptyPredecessor := h.address == later.Predecessor && !wire.InitialPosition.IsBefore(h.log.last)
	isEmpty := !h.machine.hasState() || isEmptyPredecessor
	if isEmpty || !h.divergence.hasDiverged && h.machine.state.IsSealedFor(later) {
		h.log.deleteRecords()
	} else {
		h.endpoint.Clock.RunAfter(comparisonDelay, func() { h.reporter.runAfterAcknowledgement(h.address.Shard, h.log.deleteRecords) })
	}
}

// handleDescriptor acts on the newest descriptor of a shard: it retires and deletes older groups, and
// opens the described one if this node is a member. An install is thus nothing but a committed descriptor,
// by whatever path it arrives, and one that arrives late is older than the directory and has no effect.
func (s *Store) handleDescriptor(descriptor *wire.Descriptor, source wire.NodeID) {
	address := descriptor.Group
	for _, g := range slices.Clone(s.groups) {
		if g.address.Shard == address.Shard && g.address.Epoch < address.Epoch {
			g.handleLaterDescriptor(descriptor)
			s.deleteIfReleased(g)
		}
	}
	if descriptor.IsGenerationSwitch() {
		s.divergences.wakeWaiters(address.Shard)
	}
	// The entries that the older groups have just applied may have led to a still later descriptor.
	if descriptor.FindMember(s.endpoint.Self) < 0 || s.directory.GetDescriptor(address.Shard) != descriptor {
		return
	}
	g := s.findGroup(address)
	if g == nil {
		// Two groups of one epoch would share their disk keys. The directory reports that fork.
		if slices.ContainsFunc(s.groups, func(other *group) bool {
			return other.address.Shard == address.Shard && other.address.Epoch == address.Epoch
		}) {
			return
		}
		g = s.openGroup(newLog(s.endpoint, &s.syncLatency, descriptor))
		s.probes.releaseReservation()
	}
	g.installer.startInstall(source)
}

// deleteIfReleased deletes the retired group g once neither the newest group nor a reset can need its state.
func (s *Store) deleteIfReleased(g *group) {
	later := s.directory.GetDescriptor(g.address.Shard)
	g.handover.confirmation.Cancel()
	if g.handover.isDeleted || g.handover.isStillNeeded(later) {
		return
	}
	hasLaterState := slices.ContainsFunc(s.groups, func(other *group) bool {
		return other.address.Shard == g.address.Shard && other.address.Epoch > g.address.Epoch && other.log.base != nil
	})
	if hasLaterState || !g.machine.hasState() {
		s.deleteGroup(g, later)
	} else if !g.handover.mayHaveOnlyStateOutsideZone(later) {
		g.handover.awaitLaterState(later, func() { s.deleteGroup(g, later) })
	}
}

func (s *Store) deleteGroup(g *group, later *wire.Descriptor) {
	g.handover.deleteLog(later)
	s.endpoint.Clock.RunAfter(min(lingerDuration, s.directory.Catalog.Settings.EpochDuration), func() {
		s.groups = slices.DeleteFunc(s.groups, func(other *group) bool { return other == g })
		s.retainAppliedLog(g.machine.getAppliedLog())
	})
}
