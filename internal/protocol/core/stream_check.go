package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	streamCheckTimeout    = time.Second
	streamCheckRetryDelay = 100 * time.Millisecond
	// streamRoundTripCount covers the handshakes of a new stream, and the transfer of streamPing.
	streamRoundTripCount = 5
)

// streamPing is too large for datagrams.
var streamPing = &wire.PingRequest{Padding: make([]byte, env.MaxFragmentCount*env.FragmentSize)}

// CheckOwnStreams implements api.Operations.
func (n *Node) CheckOwnStreams(done func(bool, error)) {
	report := new(wire.NodeReport)
	n.reportStreams(report, func() { done(report.AreStreamsBlocked, nil) })
}

// reportStreams checks the streams to all peers, and separately those to other zones, which each write needs. A zone with
// half of the nodes omits the second check, because it would fail on all of them for a fault of one node in a small zone.
func (n *Node) reportStreams(report *wire.NodeReport, done func()) {
	roster := n.directory.Catalog.Roster
	zone, largeZones := roster.GetZone(n.endpoint.Self), roster.Zones.LargeZones
	filters := []func(wire.NodeID) bool{func(wire.NodeID) bool { return true }}
	if len(largeZones) > 0 && zone != largeZones[0] {
		filters = append(filters, func(peer wire.NodeID) bool { return roster.GetZone(peer) == largeZones[0] })
	} else if len(largeZones) == 0 && roster.Zones.NeedsOtherZone(zone) {
		filters = append(filters, func(peer wire.NodeID) bool { return roster.GetZone(peer) != zone })
	}
	rpc.RunParallel(len(filters), len(filters), func(index int, done func(error)) {
		n.checkStreams(filters[index], func(isBlocked bool) {
			report.AreStreamsBlocked = report.AreStreamsBlocked || isBlocked
			done(nil)
		})
	}, func(error) { done() })
}

// checkStreams exchanges streamPing with one random selected peer after another, until one answers.
func (n *Node) checkStreams(isSelected func(wire.NodeID) bool, done func(isBlocked bool)) {
	var peers []wire.NodeID
	order := n.directory.Catalog.Roster.Order
	for _, position := range n.endpoint.Random.Perm(len(order)) {
		if order[position] != n.endpoint.Self && isSelected(order[position]) {
			peers = append(peers, order[position])
		}
	}
	if len(peers) == 0 {
		done(false)
		return
	}
	isBlocked := false
	race := &rpc.Race{Class: wire.ClassBackground, Delay: streamCheckRetryDelay, Deadline: n.endpoint.Clock.Now() + streamCheckTimeout, OnTimeout: func() { done(isBlocked) }}
	var firstAnswerAt, roundTripSum time.Duration
	answerCount := 0
	race.RunRound = func(round int) {
		peer, sentAt := peers[round%len(peers)], n.endpoint.Clock.Now()
		race.Poll(peer, &wire.PingRequest{}, func(wire.Value) {
			now := n.endpoint.Clock.Now()
			if answerCount++; answerCount == 1 {
				firstAnswerAt = now
			}
			roundTripSum += now - sentAt
			isBlocked = now-firstAnswerAt > streamRoundTripCount*roundTripSum/time.Duration(answerCount)
			race.Poll(peer, streamPing, func(wire.Value) {
				race.Finish()
				done(false)
			})
		})
	}
	n.endpoint.StartRace(race)
}
