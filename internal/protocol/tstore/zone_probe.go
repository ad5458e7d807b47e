package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// probeOtherZones looks for a node that can end the isolation of a zone. It reserves no membership, so that an
// outage of the other zones causes neither rotations nor busy nodes. A random member probes the same nodes, and
// the leader steps down if only that member reaches one.
func (g *group) probeOtherZones() {
	zone, isIsolated := g.findIsolatedZone()
	if !isIsolated {
		g.probeMissingZones()
		return
	}
	if g.zones.probe.IsRunning() {
		return
	}
	roster := g.zones.roster
	nodes := g.drawZoneCandidates(func(node wire.NodeID) bool { return roster.GetZone(node) == zone })
	var respondingNodes []wire.NodeID
	race := g.startZoneProbe(nodes, true, func(node wire.NodeID, body wire.Value) {
		respondingNodes = append(respondingNodes, node)
		if _, isAccepted := body.(*wire.ProbeReply); isAccepted {
			g.zones.candidateExpiry = g.endpoint.Clock.Now() + missingTimeout
		}
	})
	g.zones.probe = race
	if len(g.nodes) == 1 {
		return
	}
	relay, term := g.nodes[(g.selfIndex+1+g.endpoint.Random.IntN(len(g.nodes)-1))%len(g.nodes)], g.raft.term
	race.Poll(relay, &wire.RelayProbeRequest{Group: g.address, Nodes: nodes}, func(body wire.Value) {
		if reply, isAccepted := body.(*wire.ProbeReply); isAccepted {
			race.OnTimeout = func() {
				if g.raft.term == term && !slices.Contains(respondingNodes, reply.Member.Node) {
					g.stepDownIfIsolated()
				}
			}
		}
	})
}

// probeMissingZones makes a shrunken group with a critical zone rotate once a further node outside it accepts. The
// loss of that zone would otherwise stop the shard for the rest of the epoch, although all other nodes have returned.
func (g *group) probeMissingZones() {
	zones, roster := g.getCriticalZones(), g.directory.Catalog.Roster
	if len(zones) == 0 || len(g.nodes) >= roster.GroupSize {
		g.zones.candidateExpiry = 0
		return
	}
	if g.zones.probe.IsRunning() {
		return
	}
	nodes := g.drawZoneCandidates(func(node wire.NodeID) bool {
		return slices.Contains(g.nodes, node) || slices.Contains(zones, roster.GetZone(node))
	})
	g.zones.probe = g.startZoneProbe(nodes, false, func(_ wire.NodeID, body wire.Value) {
		if _, isAccepted := body.(*wire.ProbeReply); isAccepted {
			g.zones.candidateExpiry = g.endpoint.Clock.Now() + missingTimeout
		}
	})
}

// drawZoneCandidates returns up to zoneProbeCount random active nodes for which isExcluded is false.
func (g *group) drawZoneCandidates(isExcluded func(wire.NodeID) bool) []wire.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(g.zones.roster.Order), isExcluded)
	g.endpoint.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes[:min(len(nodes), zoneProbeCount)]
}

// startZoneProbe probes each of nodes once.
func (g *group) startZoneProbe(nodes []wire.NodeID, isForZone bool, onReply func(wire.NodeID, wire.Value)) *rpc.Race {
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: idleHeartbeatInterval, Deadline: g.endpoint.Clock.Now() + idleHeartbeatInterval}
	race.RunRound = func(round int) {
		if round > 0 {
			return
		}
		for _, node := range nodes {
			race.Call(node, &wire.ProbeRequest{IsForJob: true, IsForZone: isForZone}, func(body wire.Value) { onReply(node, body) })
		}
	}
	g.endpoint.StartRace(race)
	return race
}

func (g *group) handleRelayProbe(caller rpc.Caller, _ int, request *wire.RelayProbeRequest) {
	hasReplied := false
	g.startZoneProbe(request.Nodes[:min(len(request.Nodes), zoneProbeCount)], true, func(_ wire.NodeID, body wire.Value) {
		if _, isAccepted := body.(*wire.ProbeReply); isAccepted && !hasReplied {
			hasReplied = true
			caller.Reply(body)
		}
	})
}

// stepDownIfIsolated does nothing while a rotation by this leader can end the isolation.
func (g *group) stepDownIfIsolated() {
	if g.isRetired || !g.raft.isLeader() || g.rotation.isSealing || g.endpoint.Clock.Now() < g.zones.candidateExpiry {
		return
	}
	if _, isIsolated := g.findIsolatedZone(); isIsolated {
		g.raft.raiseTerm(g.raft.term + 1)
		g.election.deferToOtherMembers()
		g.wakeGroup()
	}
}
