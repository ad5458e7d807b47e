package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	streamCheckTimeout = time.Second
	// joinStreamCheckTimeout is longer, because no report waits for it. It detects a block on a distant link too.
	joinStreamCheckTimeout = 4 * time.Second
	streamCheckRetryDelay  = 100 * time.Millisecond
	// streamRoundTripCount covers the 5 round trips of streamPing and its handshakes, and a retry after a lost segment.
	streamRoundTripCount = 8
)

// streamPing is answered once the peer has opened a stream to this node.
var streamPing = &wire.PingRequest{Padding: make([]byte, 1)}

// CheckOwnStreams implements api.Operations.
func (n *Node) CheckOwnStreams(done func(bool, error)) {
	report := new(wire.NodeReport)
	n.reportStreamsWithin(joinStreamCheckTimeout, report, func() { done(report.AreStreamsBlocked, nil) })
}

func (n *Node) reportStreams(report *wire.NodeReport, done func()) {
	n.reportStreamsWithin(streamCheckTimeout, report, done)
}

// reportStreamsWithin checks the streams to all peers, and separately those to other zones, which each write needs. A zone with
// half of the nodes omits the second check, because it would fail on all of them for a fault of one node in a small zone.
func (n *Node) reportStreamsWithin(timeout time.Duration, report *wire.NodeReport, done func()) {
	roster := n.directory.Catalog.Roster
	zone, largeZones := roster.GetZone(n.endpoint.Self), roster.Zones.LargeZones
	filters := []func(wire.NodeID) bool{func(wire.NodeID) bool { return true }}
	if len(largeZones) > 0 && zone != largeZones[0] {
		filters = append(filters, func(peer wire.NodeID) bool { return roster.GetZone(peer) == largeZones[0] })
	} else if len(largeZones) == 0 && roster.Zones.NeedsOtherZone(zone) {
		filters = append(filters, func(peer wire.NodeID) bool { return roster.GetZone(peer) != zone })
	}
	rpc.RunParallel(len(filters), len(filters), func(index int, done func(error)) {
		n.checkStreams(timeout, filters[index], func(isBlocked bool) {
			report.AreStreamsBlocked = report.AreStreamsBlocked || isBlocked
			done(nil)
		})
	}, func(error) { done() })
}

// checkStreams probes one random selected peer after another, until a stream has opened in each direction.
func (n *Node) checkStreams(timeout time.Duration, isSelected func(wire.NodeID) bool, done func(isBlocked bool)) {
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
	race := &rpc.Race{Class: wire.ClassBackground, Delay: streamCheckRetryDelay, Deadline: n.endpoint.Clock.Now() + timeout, OnTimeout: func() { done(isBlocked) }}
	var firstAnswerAt, roundTripSum time.Duration
	answerCount := 0
	var hasOutbound, hasInbound bool
	finishIfOpen := func() {
		if hasOutbound && hasInbound && race.IsRunning() {
			race.Finish()
			done(false)
		}
	}
	race.RunRound = func(round int) {
		peer, sentAt := peers[round%len(peers)], n.endpoint.Clock.Now()
		race.Poll(peer, &wire.PingRequest{}, func(wire.Value) {
			now := n.endpoint.Clock.Now()
			if answerCount++; answerCount == 1 {
				firstAnswerAt = now
			}
			roundTripSum += now - sentAt
			isBlocked = now-firstAnswerAt > streamRoundTripCount*roundTripSum/time.Duration(answerCount)
			if !hasOutbound {
				n.endpoint.Network.ProbeStream(peer, func() {
					hasOutbound = true
					finishIfOpen()
				})
			}
			if !hasInbound {
				race.Poll(peer, streamPing, func(wire.Value) {
					hasInbound = true
					finishIfOpen()
				})
			}
		})
	}
	n.endpoint.StartRace(race)
}
