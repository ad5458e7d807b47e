package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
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
	// A collector checks its paths to maxSampledPeerCount peers. Fewer than minDividedPeerCount faults are no division.
	maxSampledPeerCount, minDividedPeerCount = 8, 2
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

func (f pathFaults) addToReport(report *wire.NodeReport) {
	report.AreStreamsBlocked = report.AreStreamsBlocked || f.areStreamsBlocked
	report.AreFullDatagramsLost = report.AreFullDatagramsLost || f.areFullDatagramsLost
}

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
		n.checkPaths(timeout, n.drawPeers(filters[index]), func(faults pathFaults) {
			faults.addToReport(report)
			done(nil)
		})
	}, func(error) { done() })
}

// checkSampledPaths checks the path to each of a sample of peers by itself.
func (n *Node) checkSampledPaths(done func(map[wire.NodeID]pathFaults)) {
	peers, results := n.drawPeers(func(wire.NodeID) bool { return true }), map[wire.NodeID]pathFaults{}
	rpc.RunParallel(min(len(peers), maxSampledPeerCount), maxSampledPeerCount, func(index int, done func(error)) {
		n.checkPaths(minStreamCheckTimeout, peers[index:index+1], func(faults pathFaults) {
			results[peers[index]] = faults
			done(nil)
		})
	}, func(error) { done(results) })
}

// markDividedNodes adds to the reports of nodes the faults that the collector has found with checkSampledPaths. A firewall
// may divide the cluster into sets in which each node's own check passes. A node that reports a fault itself explains
// that of its path. If most other paths fail, the collector is in the smaller set, and gets the faults instead.
func markDividedNodes(nodes []api.ReportedNode, collector wire.NodeID, sample map[wire.NodeID]pathFaults) {
	var own *wire.NodeReport
	var divided []api.ReportedNode
	connectedCount := 0
	for _, node := range nodes {
		switch faults, isSampled := sample[node.ID]; {
		case node.Report == nil || node.Report.AreStreamsBlocked || node.Report.AreFullDatagramsLost:
		case node.ID == collector:
			own, connectedCount = node.Report, connectedCount+1
		case faults != pathFaults{}:
			divided = append(divided, node)
		case isSampled:
			connectedCount++
		}
	}
	if own == nil || len(divided) < minDividedPeerCount {
		return
	}
	for _, node := range divided {
		if len(divided) > connectedCount {
			sample[node.ID].addToReport(own)
		} else {
			sample[node.ID].addToReport(node.Report)
		}
	}
}

// drawPeers returns the selected active peers in random order.
func (n *Node) drawPeers(isSelected func(wire.NodeID) bool) (peers []wire.NodeID) {
	order := n.directory.Catalog.Roster.Order
	for _, position := range n.endpoint.Random.Perm(len(order)) {
		if order[position] != n.endpoint.Self && isSelected(order[position]) {
			peers = append(peers, order[position])
		}
	}
	return peers
}

// checkPaths probes one of peers after another, until a stream has opened and a full datagram has passed in
// each direction. Both follow the answer to a small ping, so a peer that is down or slow counts as no fault.
// Distant peers prolong timeout.
func (n *Node) checkPaths(timeout time.Duration, peers []wire.NodeID, done func(pathFaults)) {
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
