package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// zoneProbeCount is the number of nodes that a leader that lacks members outside a zone probes each second.
const zoneProbeCount = 3

// zoneProber lets a leader find out whether a rotation could add a member outside a zone that has too many.
type zoneProber struct {
	*membership
	raft  *raftNode
	zones *zoneLayout
	// onBetterLeader runs when another member has reached a node outside the isolated zone, and this leader has not.
	onBetterLeader func()
	// onCandidate runs when this member leads, and has reached such a node for the first time since candidateExpiry.
	onCandidate func()

	probe *rpc.Race
	// candidateExpiry is in the future while such a node is known to accept a membership.
	candidateExpiry time.Duration
}

func (p *zoneProber) hasCandidate() bool { return p.endpoint.Clock.Now() < p.candidateExpiry }

func (p *zoneProber) canEndIsolation() bool { return p.hasCandidate() && p.zones.hasIsolatedZone() }

// probeOtherZones looks for a node that can end the isolation of a zone. It reserves no membership, so that an
// outage of the other zones causes neither rotations nor busy nodes. A random member probes the same nodes, and
// the leader steps down if only that member reaches one.
func (p *zoneProber) probeOtherZones() {
	zone, isIsolated := p.zones.findIsolatedZone()
	if !isIsolated {
		p.probeUnfilledZones()
		return
	}
	if p.probe.IsRunning() {
		return
	}
	roster := p.zones.roster
	nodes := p.drawZoneCandidates(func(node wire.NodeID) bool { return roster.GetZone(node) == zone })
	var respondingNodes []wire.NodeID
	race := p.startZoneProbe(nodes, true, func(node wire.NodeID, body wire.Value) {
		respondingNodes = append(respondingNodes, node)
		p.recordProbeReply(node, body)
	})
	p.probe = race
	if len(p.nodes) == 1 {
		return
	}
	relay, term := p.nodes[(p.selfIndex+1+p.endpoint.Random.IntN(len(p.nodes)-1))%len(p.nodes)], p.raft.term
	race.Poll(relay, &wire.RelayProbeRequest{Group: p.address, Nodes: nodes}, func(body wire.Value) {
		if reply, isAccepted := body.(*wire.ProbeReply); isAccepted {
			race.OnTimeout = func() {
				if p.raft.term == term && !slices.Contains(respondingNodes, reply.Member.Node) {
					p.onBetterLeader()
				}
			}
		}
	})
}

// probeUnfilledZones looks for a node that would make an uneven group more even. A group that was drawn without a zone
// does not survive the loss of another, so it must rotate as soon as that zone has returned.
func (p *zoneProber) probeUnfilledZones() {
	if p.zones.getShortfall() == 0 {
		p.candidateExpiry = 0
		return
	}
	if p.probe.IsRunning() {
		return
	}
	roster := p.zones.roster
	zones := roster.ZoneShares.ListUnfilledZones(p.zones.memberZones)
	nodes := p.drawZoneCandidates(func(node wire.NodeID) bool {
		return slices.Contains(p.nodes, node) || !slices.Contains(zones, roster.GetZone(node))
	})
	p.probe = p.startZoneProbe(nodes, false, p.recordProbeReply)
}

func (p *zoneProber) recordProbeReply(_ wire.NodeID, body wire.Value) {
	if _, isAccepted := body.(*wire.ProbeReply); !isAccepted {
		return
	}
	isFirst := !p.hasCandidate()
	if p.candidateExpiry = p.endpoint.Clock.Now() + missingTimeout; isFirst && p.raft.isLeader() {
		p.onCandidate()
	}
}

// drawZoneCandidates returns up to zoneProbeCount random active nodes for which isExcluded is false.
func (p *zoneProber) drawZoneCandidates(isExcluded func(wire.NodeID) bool) []wire.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(p.zones.roster.Order), isExcluded)
	p.endpoint.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes[:min(len(nodes), zoneProbeCount)]
}

// startZoneProbe probes each of nodes once.
func (p *zoneProber) startZoneProbe(nodes []wire.NodeID, isForZone bool, onReply func(wire.NodeID, wire.Value)) *rpc.Race {
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: idleHeartbeatInterval, Deadline: p.endpoint.Clock.Now() + idleHeartbeatInterval}
	race.RunRound = func(round int) {
		if round > 0 {
			return
		}
		for _, node := range nodes {
			race.Call(node, &wire.ProbeRequest{IsForJob: true, IsForZone: isForZone}, func(body wire.Value) { onReply(node, body) })
		}
	}
	p.endpoint.StartRace(race)
	return race
}

func (p *zoneProber) handleRelayProbe(caller rpc.Caller, request *wire.RelayProbeRequest) {
	hasReplied := false
	p.startZoneProbe(request.Nodes[:min(len(request.Nodes), zoneProbeCount)], true, func(_ wire.NodeID, body wire.Value) {
		if _, isAccepted := body.(*wire.ProbeReply); isAccepted && !hasReplied {
			hasReplied = true
			caller.Reply(body)
		}
	})
}
