package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxSurveySize does not depend on the size of the cluster.
const maxSurveySize = 24

// SetRoster replaces the set of peers. It keeps nodes, which must be sorted by ID and not be modified.
func (e *Endpoint) SetRoster(nodes []wire.Node) {
	e.detector.NodeCount, e.activePeers = len(nodes), e.activePeers[:0]
	for index := range nodes {
		if node := &nodes[index]; node.ID != e.Self && !node.IsDraining {
			e.activePeers = append(e.activePeers, node.ID)
		}
	}
	e.Network.SetRoster(nodes)
	e.setProbedRoster(nodes)
	e.detector.silentZones = newSilentZones(nodes, e.RoundTrip.getZone(e.Self))
}

// GetRosterSize returns the number of nodes that SetRoster last received.
func (e *Endpoint) GetRosterSize() int { return e.detector.NodeCount }

// GetSurveySize returns the number of peers that StartSurvey asks.
func (e *Endpoint) GetSurveySize() int { return min(maxSurveySize, len(e.activePeers)) }

// StartSurvey sends request once to a uniform sample of the peers that are not draining. done runs after the last reply,
// or once the others count as lost.
func (e *Endpoint) StartSurvey(request wire.Value, onReply func(wire.Value), done func()) {
	e.StartSurveyWithTimeout(request, e.getLossTimeout(), onReply, done)
}

// StartSurveyWithTimeout is StartSurvey with a fixed timeout.
func (e *Endpoint) StartSurveyWithTimeout(request wire.Value, timeout time.Duration, onReply func(wire.Value), done func()) {
	e.startSurvey(request, timeout, func(_ wire.NodeID, reply wire.Value) { onReply(reply) }, func([]wire.NodeID) { done() })
}

// startSurvey also names the sender of each reply, and passes the sample to done.
func (e *Endpoint) startSurvey(request wire.Value, timeout time.Duration, onReply func(wire.NodeID, wire.Value), done func(sample []wire.NodeID)) {
	pendingCount := e.GetSurveySize()
	sample := make([]wire.NodeID, 0, pendingCount)
	race := &Race{Class: wire.ClassBackground, Delay: timeout, Deadline: e.Clock.Now() + timeout, OnTimeout: func() { done(sample) }}
	handleReply := func(peer wire.NodeID, reply wire.Value) {
		onReply(peer, reply)
		if pendingCount--; pendingCount == 0 {
			race.Finish()
			done(sample)
		}
	}
	race.RunRound = func(int) {
		peers := e.activePeers
		for index := range e.GetSurveySize() {
			drawn := index + e.Random.IntN(len(peers)-index)
			peers[index], peers[drawn] = peers[drawn], peers[index]
			peer := peers[index]
			sample = append(sample, peer)
			race.Poll(peer, request, func(reply wire.Value) { handleReply(peer, reply) })
		}
	}
	e.StartRace(race)
}
