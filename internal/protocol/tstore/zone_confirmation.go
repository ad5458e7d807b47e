package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A zone is critical if its loss leaves the group without a majority. A reset then keeps only the entries that a
// survivor knows to be committed. So a leader reports a write as saved only once a member outside each critical zone
// has synced that fact. Commits, reads and the system shard do not wait. See journal/bug-large-zone-commits-alone.md.
const (
	zoneConfirmationTimeout = 4 * time.Second
	// zoneProbeCount is the number of nodes that a leader without a member outside a critical zone probes each second.
	zoneProbeCount = 3
)

type zoneState struct {
	// memberZones, which is indexed by member, and criticalZones are computed from roster.
	roster        *directory.Roster
	memberZones   []string
	criticalZones []string
	probe         *rpc.Race
	// candidateExpiry is in the future while a node outside the critical zones is known to accept a membership.
	candidateExpiry time.Duration
}

func (g *group) getCriticalZones() []string {
	if z, roster := &g.zones, g.directory.Catalog.Roster; z.roster != roster {
		z.roster, z.memberZones = roster, make([]string, len(g.nodes))
		for member, node := range g.nodes {
			z.memberZones[member] = roster.GetZone(node)
		}
		z.criticalZones = roster.Zones.ListCriticalZones(z.memberZones)
	}
	return g.zones.criticalZones
}

// isOutsideZone is false for a member that has left the roster.
func (g *group) isOutsideZone(member int, zone string) bool {
	return g.zones.memberZones[member] != zone && g.zones.roster.FindNode(g.nodes[member]) != nil
}

// findExclusiveZone returns a critical zone outside which no member satisfies predicate.
func (g *group) findExclusiveZone(predicate func(member int) bool) (zone string, exists bool) {
	for _, zone := range g.getCriticalZones() {
		isExclusive := true
		for member := range g.nodes {
			isExclusive = isExclusive && (!g.isOutsideZone(member, zone) || !predicate(member))
		}
		if isExclusive {
			return zone, true
		}
	}
	return "", false
}

// findIsolatedZone returns a critical zone outside which no member answers this leader.
func (g *group) findIsolatedZone() (zone string, exists bool) {
	return g.findExclusiveZone(func(member int) bool {
		return member == g.selfIndex || !g.leader.isMissing(member) && !g.mayBeSilentSinceSeal(member)
	})
}

// getMinSuccessorSize lets a group that refuses writes rotate at its current size, although a grown roster calls for more members.
func (g *group) getMinSuccessorSize() int {
	size := placement.GetMinGroupSize(g.directory.Catalog.Roster.GroupSize)
	if _, isIsolated := g.findIsolatedZone(); isIsolated {
		return min(size, len(g.nodes))
	}
	return size
}

// refusesUnconfirmableWrite keeps a write that could not be acknowledged from becoming visible.
func (g *group) refusesUnconfirmableWrite() bool {
	if !g.raft.isLeader() {
		return false
	}
	_, isIsolated := g.findIsolatedZone()
	return isIsolated
}

// needsZoneConfirmation takes an applied entry and its result.
func (g *group) needsZoneConfirmation(entry wire.Entry, result *wire.Result) bool {
	if len(g.getCriticalZones()) == 0 {
		return false
	}
	reportsSavedData := result.Status == wire.StatusApplied || len(result.Merged) > 0
	return reportsSavedData && !wire.GetCommandKind(entry.Command).GetProperties().SkipsZoneConfirmation
}

// confirmResults sends the results in proposals.unconfirmed once a member outside each critical zone has synced the
// applied checkpoint. After a timeout or a change of leader, the proposers repeat their commands.
func (g *group) confirmResults() {
	effects := g.proposals.unconfirmed
	if len(effects) == 0 {
		return
	}
	g.proposals.unconfirmed = nil
	request, hasConfirmed := &wire.CheckpointSyncRequest{Group: g.address, Applied: g.machine.getCheckpoint()}, make([]bool, len(g.nodes))
	race := &rpc.Race{Class: wire.ClassWrite, Delay: 2 * g.log.getSyncAllowance(), Deadline: g.endpoint.Clock.Now() + zoneConfirmationTimeout}
	race.OnTimeout = func() {
		for _, effect := range effects {
			g.answerProposal(effect.Nonce, &wire.Refusal{Reason: wire.RefusalUnavailable})
		}
	}
	finishIfConfirmed := func() {
		if _, isUnconfirmed := g.findExclusiveZone(func(member int) bool { return hasConfirmed[member] }); !isUnconfirmed {
			race.Finish()
			for _, effect := range effects {
				g.sendResult(effect)
			}
		}
	}
	race.RunRound = func(int) {
		if finishIfConfirmed(); !slices.ContainsFunc(effects, func(effect index.Effect) bool { return g.proposals.callers[effect.Nonce] != nil }) {
			race.Finish()
		}
		for member, node := range g.nodes {
			if hasConfirmed[member] || !slices.ContainsFunc(g.getCriticalZones(), func(zone string) bool { return g.isOutsideZone(member, zone) }) {
				continue
			}
			race.Poll(node, request, func(body wire.Value) {
				if reply, isConfirmed := body.(*wire.CheckpointSyncReply); isConfirmed {
					if reply.IsDiskFull {
						g.store.ReportFullDisks(g.address.Shard)
					}
					hasConfirmed[member] = true
					finishIfConfirmed()
				}
			})
		}
	}
	g.endpoint.StartRace(race)
}

// handleCheckpointSync does not answer while the log lacks an entry. The leader repeats the request.
func (g *group) handleCheckpointSync(caller rpc.Caller, _ int, request *wire.CheckpointSyncRequest) {
	log, position := g.log, request.Applied.Position
	// An append of the same batch of messages must reach the disk first.
	g.raft.processReady()
	log.runAfterSync(func() {
		if g.isRetired || g.recovery.isRecovering || g.divergence.detectDivergence(request.Applied) {
			return
		}
		g.machine.applyThrough(position)
		hasEntries := log.getTerm(position.Index) == position.Term || log.base != nil && log.base.Applied.Index >= position.Index
		if hasEntries && !g.isRetired && !g.divergence.detectDivergence(request.Applied) && log.applied.Position.Index >= position.Index {
			log.writeCheckpoint(func() {
				caller.Reply(&wire.CheckpointSyncReply{IsDiskFull: g.endpoint.Disk.GetSpaceLevel() > env.SpaceLow})
			})
		}
	})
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
