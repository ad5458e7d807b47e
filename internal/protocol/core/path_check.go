package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A check may take timeoutDistanceCount times the distance of its peers, within these limits.
	minStreamCheckTimeout, maxStreamCheckTimeout = time.Second, 4 * time.Second
	timeoutDistanceCount                         = streamRoundTripCount + 4
	streamCheckRetryDelay                        = 100 * time.Millisecond
	// streamRoundTripCount covers the 5 round trips of streamPing and its handshakes, and a retry after a lost segment.
	streamRoundTripCount = 8
	// Full datagrams count as lost after minLostPingCount attempts, which span datagramRoundTripCount round trips.
	minLostPingCount, datagramRoundTripCount = 5, 3
)

// streamPing is answered once the peer has opened a stream to this node.
var streamPing = &wire.PingRequest{Padding: make([]byte, 1)}

// fullDatagramPing and its reply each need a datagram of the maximum size.
var fullDatagramPing = newPaddedPing(env.FullDatagramMessageSize)

func newPaddedPing(messageSize int) *wire.PingRequest {
	ping := &wire.PingRequest{Padding: make([]byte, messageSize)}
	overhead := len(wire.EncodeMessage(wire.Envelope{Body: ping})) - messageSize
	return &wire.PingRequest{Padding: ping.Padding[overhead:]}
}

func getStreamCheckTimeout(distance time.Duration) time.Duration {
	return min(max(timeoutDistanceCount*distance, minStreamCheckTimeout), maxStreamCheckTimeout)
}

// pathFaults is the result of checkPaths.
type pathFaults struct{ areStreamsBlocked, areFullDatagramsLost bool }

// CheckOwnStreams implements api.Operations.
func (n *Node) CheckOwnStreams(done func(bool, error)) {
	report := new(wire.NodeReport)
	// No report waits for this check, and the distances may not be measured yet.
	n.reportPathsWithin(maxStreamCheckTimeout, report, func() { done(report.AreStreamsBlocked, nil) })
}

func (n *Node) reportPaths(report *wire.NodeReport, done func()) {
	n.reportPathsWithin(minStreamCheckTimeout, report, done)
}

// reportPathsWithin checks the paths to all peers, and separately those to other zones, which each write needs. A zone with
// half of the nodes omits the second check, because it would fail on all of them for a fault of one node in a small zone.
func (n *Node) reportPathsWithin(timeout time.Duration, report *wire.NodeReport, done func()) {
	roster := n.directory.Catalog.Roster
	zone, largeZones := roster.GetZone(n.endpoint.Self), roster.Zones.LargeZones
	filters := []func(wire.NodeID) bool{func(wire.NodeID) bool { return true }}
	if len(largeZones) > 0 && zone != largeZones[0] {
		filters = append(filters, func(peer wire.NodeID) bool { return roster.GetZone(peer) == largeZones[0] })
	} else if len(largeZones) == 0 && roster.Zones.NeedsOtherZone(zone) {
		filters = append(filters, func(peer wire.NodeID) bool { return roster.GetZone(peer) != zone })
	}
	rpc.RunParallel(len(filters), len(filters), func(index int, done func(error)) {
		n.checkPaths(timeout, filters[index], func(faults pathFaults) {
			report.AreStreamsBlocked = report.AreStreamsBlocked || faults.areStreamsBlocked
			report.AreFullDatagramsLost = report.AreFullDatagramsLost || faults.areFullDatagramsLost
			done(nil)
		})
	}, func(error) { done() })
}

// checkPaths probes one random selected peer after another, until a stream has opened and a full datagram has passed in
// each direction. Both follow the answer to a small ping, so a peer that is down or slow counts as no fault.
// Distant peers prolong timeout.
func (n *Node) checkPaths(timeout time.Duration, isSelected func(wire.NodeID) bool, done func(pathFaults)) {
	var peers []wire.NodeID
	order := n.directory.Catalog.Roster.Order
	for _, position := range n.endpoint.Random.Perm(len(order)) {
		if order[position] != n.endpoint.Self && isSelected(order[position]) {
			peers = append(peers, order[position])
		}
	}
	if len(peers) == 0 {
		done(pathFaults{})
		return
	}
	timeout = max(timeout, getStreamCheckTimeout(n.endpoint.RoundTrip.GetMaxDistance(peers[:min(len(peers), streamRoundTripCount)])))
	var firstAnswerAt, lastAnswerAt, roundTripSum time.Duration
	answerCount := 0
	hasWaitedFor := func(roundTripCount int) bool {
		return answerCount > 0 && lastAnswerAt-firstAnswerAt > time.Duration(roundTripCount)*roundTripSum/time.Duration(answerCount)
	}
	var hasOutbound, hasInbound, hasFullDatagram bool
	race := &rpc.Race{Class: wire.ClassBackground, Delay: streamCheckRetryDelay, Deadline: n.endpoint.Clock.Now() + timeout}
	race.OnTimeout = func() {
		hasStreams := hasOutbound && hasInbound
		done(pathFaults{
			areStreamsBlocked:    !hasStreams && hasWaitedFor(streamRoundTripCount),
			areFullDatagramsLost: !hasFullDatagram && answerCount >= minLostPingCount && hasWaitedFor(datagramRoundTripCount),
		})
	}
	recordSuccess := func(hasPassed *bool) {
		if *hasPassed = true; hasOutbound && hasInbound && hasFullDatagram && race.IsRunning() {
			race.Finish()
			done(pathFaults{})
		}
	}
	race.RunRound = func(round int) {
		peer, sentAt := peers[round%len(peers)], n.endpoint.Clock.Now()
		race.Poll(peer, &wire.PingRequest{}, func(wire.Value) {
			lastAnswerAt = n.endpoint.Clock.Now()
			if answerCount++; answerCount == 1 {
				firstAnswerAt = lastAnswerAt
			}
			roundTripSum += lastAnswerAt - sentAt
			if !hasOutbound {
				n.endpoint.Network.ProbeStream(peer, func() { recordSuccess(&hasOutbound) })
			}
			if !hasInbound {
				race.Poll(peer, streamPing, func(wire.Value) { recordSuccess(&hasInbound) })
			}
			if !hasFullDatagram {
				race.Poll(peer, fullDatagramPing, func(wire.Value) { recordSuccess(&hasFullDatagram) })
			}
		})
	}
	n.endpoint.StartRace(race)
}
