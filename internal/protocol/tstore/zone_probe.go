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
		g.zones.candidateExpiry = 0
	}
	if !isIsolated || g.zones.probe.IsRunning() {
		return
	}
	roster := g.zones.roster
	nodes := slices.DeleteFunc(slices.Clone(roster.Order), func(node wire.NodeID) bool { return roster.GetZone(node) == zone })
	g.endpoint.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	nodes = nodes[:min(len(nodes), zoneProbeCount)]
	var respondingNodes []wire.NodeID
	race := g.startZoneProbe(nodes, func(node wire.NodeID, body wire.Value) {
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

// startZoneProbe probes each of nodes once.
func (g *group) startZoneProbe(nodes []wire.NodeID, onReply func(wire.NodeID, wire.Value)) *rpc.Race {
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: idleHeartbeatInterval, Deadline: g.endpoint.Clock.Now() + idleHeartbeatInterval}
	race.RunRound = func(round int) {
		if round > 0 {
			return
		}
		for _, node := range nodes {
			race.Call(node, &wire.ProbeRequest{IsForJob: true, IsForZone: true}, func(body wire.Value) { onReply(node, body) })
		}
	}
	g.endpoint.StartRace(race)
	return race
}

func (g *group) handleRelayProbe(caller rpc.Caller, _ int, request *wire.RelayProbeRequest) {
	hasReplied := false
	g.startZoneProbe(request.Nodes[:min(len(request.Nodes), zoneProbeCount)], func(_ wire.NodeID, body wire.Value) {
		if _, isAccepted := body.(*wire.ProbeReply); isAccepted && !hasReplied {
			hasReplied = true
			caller.Reply(body)
		}
	})
}

// stepDownIfIsolated does nothing while a rotation by this leader can end the isolation.
func (g *group) stepDownIfIsolated() {
	if g.isRetired || !g.isLeader() || g.rotation.isSealing || g.endpoint.Clock.Now() < g.zones.candidateExpiry {
		return
	}
	if _, isIsolated := g.findIsolatedZone(); isIsolated {
		g.raiseTerm(g.raft.term + 1)
		// The other members must campaign first, even if they miss the wake notice.
		g.election.holdUntil = g.endpoint.Clock.Now() + idleLeaderTimeout + idleHeartbeatInterval
		g.wakeGroup()
	}
}
