package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// siteDistances are those from site 0.
var siteDistances = []time.Duration{0, 30 * time.Millisecond, 150 * time.Millisecond}

// siteNetwork is a client, node 0, and peers that only answer pings.
type siteNetwork struct {
	*simenv.World
	client    *Endpoint
	peers     []wire.NodeID
	pingCount int
}

// newSiteNetwork puts node i at site i mod siteCount, and in zone i mod zoneCount.
func newSiteNetwork(t testing.TB, nodeCount, siteCount, zoneCount int) *siteNetwork {
	n, roster := &siteNetwork{World: simenv.NewWorld(1, nil)}, make([]wire.Node, nodeCount)
	n.Network.RoundTrips = [][]time.Duration{slices.Clone(siteDistances), {siteDistances[1]}, {siteDistances[2]}}
	n.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		if sent.From == 0 {
			n.pingCount++
		}
		return simenv.Deliver
	}
	for index := range roster {
		machine := n.AddMachine(0)
		machine.Site, roster[index] = index%siteCount, wire.Node{ID: machine.ID, Zone: string(rune('a' + index%zoneCount))}
	}
	for _, node := range roster {
		_ = n.GetMachine(node.ID).Start(func(environment env.Env) (simenv.Handler, error) {
			endpoint := NewEndpoint(environment, node.ID)
			if node.ID == 0 {
				n.client = endpoint
				endpoint.SetRoster(roster)
				endpoint.StartDistanceProbes()
			} else {
				environment.Network.SetRoster(roster[:1])
			}
			return endpoint.HandleMessage, nil
		})
	}
	n.peers = wire.ListNodeIDs(roster[1:])
	t.Cleanup(func() {
		if err := n.GetFailure(); err != nil {
			t.Error(err)
		}
	})
	return n
}

// runWithRequests sends a ping to a random peer every 20 ms, and returns the greatest queue delay meanwhile.
func (n *siteNetwork) runWithRequests(duration time.Duration) (maxQueueDelay time.Duration) {
	for endAt := n.Now() + duration; n.Now() < endAt; n.RunFor(20 * time.Millisecond) {
		n.GetMachine(0).Submit(func() { n.client.pingPeer(n.peers[n.Random.IntN(len(n.peers))], func() {}) })
		maxQueueDelay = max(maxQueueDelay, n.client.GetQueueDelay())
	}
	return maxQueueDelay
}

// requireSiteDistances expects both estimates of each peer to be the distance of its site.
func (n *siteNetwork) requireSiteDistances(t *testing.T) {
	t.Helper()
	for _, peer := range n.peers {
		expected, lower, upper := n.Network.GetRoundTrip(0, peer), n.client.RoundTrip.GetMinDistance(peer), n.client.RoundTrip.GetDistance(peer)
		if !isSameDistance(lower, expected) || !isSameDistance(upper, expected) || n.client.RoundTrip.IsNear(peer) != (expected == 0) {
			t.Fatalf("at %v, peer %d has distances from %v to %v and IsNear is %t, expected %v", n.Now(), peer, lower, upper, n.client.RoundTrip.IsNear(peer), expected)
		}
	}
}

func TestIdleNodeLearnsTheDistancesOfALargeRoster(t *testing.T) {
	const nodeCount = 4096
	for name, test := range map[string]struct {
		siteCount, zoneCount, maxPingCount int
		duration                           time.Duration
	}{
		"one data center":            {1, 1, 2 * minMeasuredCount, time.Second},
		"zones in one data center":   {1, 3, 2 * minMeasuredCount, time.Second},
		"each zone is a site":        {3, 3, 100, 3 * time.Second},
		"no zones":                   {3, 1, 8 * nodeCount, 8 * time.Minute},
		"zones that span every site": {3, 2, 8 * nodeCount, 8 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			n := newSiteNetwork(t, nodeCount, test.siteCount, test.zoneCount)
			n.RunFor(test.duration)
			n.requireSiteDistances(t)
			if n.RunFor(time.Hour); n.pingCount > test.maxPingCount {
				t.Errorf("%d pings in an hour, expected at most %d", n.pingCount, test.maxPingCount)
			}
			t.Logf("%d pings", n.pingCount)
		})
	}
}

func TestMixedDistancesAreNoQueueDelay(t *testing.T) {
	for _, zoneCount := range []int{1, 2, 3} {
		n := newSiteNetwork(t, 4096, 3, zoneCount)
		if queueDelay := n.runWithRequests(30 * time.Second); queueDelay > 2*time.Millisecond || n.client.GetBackoff() != 0 {
			t.Errorf("with %d zones, the queue delay reached %v and the backoff is %v, expected none", zoneCount, queueDelay, n.client.GetBackoff())
		}
	}
}

func TestCongestionIsNotTakenForDistance(t *testing.T) {
	for _, siteCount := range []int{1, 3} {
		n := newSiteNetwork(t, 256, siteCount, siteCount)
		n.runWithRequests(5 * time.Second)
		normal := n.Network.Conditions
		n.Network.Conditions.Latency = simenv.Latency{Min: 50 * time.Millisecond, Max: 52 * time.Millisecond}
		n.runWithRequests(routeChangeDuration / 2)
		if queueDelay := n.client.GetQueueDelay(); queueDelay < 3*maxQueueDelay {
			t.Errorf("with %d sites and queues of 100 ms, the queue delay is %v", siteCount, queueDelay)
		}
		n.requireSiteDistances(t)
		n.Network.Conditions = normal
		if n.runWithRequests(2 * time.Second); n.client.GetQueueDelay() > maxQueueDelay {
			t.Errorf("with %d sites, the queue delay is %v after the congestion", siteCount, n.client.GetQueueDelay())
		}
	}
}

// A flood that adds a constant delay is indistinguishable from distance while it lasts.
func TestSlowPeersAffectNoOtherPeerAndAreNearAgainAfterwards(t *testing.T) {
	n := newSiteNetwork(t, 200, 1, 1)
	n.runWithRequests(5 * time.Second)
	slowPeers := n.peers[:len(n.peers)/10]
	for _, peer := range slowPeers {
		n.GetMachine(peer).Site = 2
	}
	n.runWithRequests(20 * time.Second)
	roundTrip, ordered := &n.client.RoundTrip, slices.Clone(n.peers)
	if nearCount := roundTrip.MoveNearFirst(ordered); nearCount == len(n.peers) || nearCount < len(n.peers)-len(slowPeers) || roundTrip.GetTypicalDistance() != 0 {
		t.Errorf("%d of %d peers are near and the typical distance is %v, with %d slow peers", nearCount, len(n.peers), roundTrip.GetTypicalDistance(), len(slowPeers))
	}
	for _, peer := range slowPeers {
		n.GetMachine(peer).Site = 0
	}
	n.RunFor(recheckFactor * 20 * time.Second)
	n.requireSiteDistances(t)
	if roundTrip.HasDistantPeer() {
		t.Error("HasDistantPeer is true after all peers have become near")
	}
}

func TestChangeOfAllRoutesBecomesDistance(t *testing.T) {
	n := newSiteNetwork(t, 3, 3, 3)
	n.runWithRequests(5 * time.Second)
	for site := 1; site < 3; site++ {
		n.Network.RoundTrips[0][site] += 100 * time.Millisecond
		n.Network.RoundTrips[site][0] += 100 * time.Millisecond
	}
	n.runWithRequests(routeChangeDuration + 5*time.Second)
	for _, peer := range n.peers {
		if distance, expected := n.client.RoundTrip.GetDistance(peer), n.Network.GetRoundTrip(0, peer); !isSameDistance(distance, expected) {
			t.Errorf("peer %d has distance %v, expected %v", peer, distance, expected)
		}
	}
}

func TestNearNodesAreWholeSitesWithOverATenthOfTheCandidates(t *testing.T) {
	n := newSiteNetwork(t, 60, 3, 3)
	n.RunFor(3 * time.Second)
	for name, test := range map[string]struct{ nodes, expected []wire.NodeID }{
		"own site":                   {[]wire.NodeID{2, 1, 6, 5, 3}, []wire.NodeID{6, 3}},
		"no node at the own site":    {[]wire.NodeID{2, 4, 5, 1}, []wire.NodeID{4, 1}},
		"one of ten at the own site": {[]wire.NodeID{2, 5, 8, 11, 14, 17, 20, 4, 3, 1}, []wire.NodeID{4, 3, 1}},
	} {
		ordered := slices.Clone(test.nodes)
		near := ordered[:n.client.RoundTrip.MoveNearFirst(ordered)]
		if !slices.Equal(near, test.expected) || !slices.Equal(slices.Sorted(slices.Values(ordered)), slices.Sorted(slices.Values(test.nodes))) {
			t.Errorf("%s: the order is %v with %d near nodes, expected %v first", name, ordered, len(near), test.expected)
		}
	}
}

func TestRaceWaitsForTheDistanceOfTheCalledPeer(t *testing.T) {
	n := newSiteNetwork(t, 60, 3, 3)
	n.runWithRequests(3 * time.Second)
	for _, peer := range []wire.NodeID{3, 1, 2} {
		var roundTimes []time.Duration
		race := &Race{Latency: &n.client.RoundTrip.Excess, Deadline: n.client.Clock.Now() + time.Second}
		race.RunRound = func(int) {
			roundTimes = append(roundTimes, n.Now())
			// No peer has a handler for this request.
			race.Call(peer, &wire.ProbeRequest{}, func(wire.Value) {})
		}
		n.GetMachine(0).Submit(func() { n.client.StartRace(race) })
		n.RunFor(2 * time.Second)
		if delay, expected := roundTimes[1]-roundTimes[0], n.Network.GetRoundTrip(0, peer)+n.client.RoundTrip.Excess.Minimum; !isSameDistance(delay, expected) {
			t.Errorf("the hedge of a call to peer %d came after %v, expected %v", peer, delay, expected)
		}
	}
}

func TestJitterMakesNoSites(t *testing.T) {
	for _, latency := range []simenv.Latency{{Min: time.Millisecond, Max: 30 * time.Millisecond}, {Min: 8 * time.Millisecond, Max: 24 * time.Millisecond}} {
		n := newSiteNetwork(t, 256, 1, 1)
		n.Network.Conditions.Latency = latency
		n.runWithRequests(30 * time.Second)
		roundTrip, nodes := &n.client.RoundTrip, append([]wire.NodeID{0}, n.peers...)
		if !roundTrip.HasDistantPeer() {
			t.Fatalf("with latencies of %+v, no peer has a distance", latency)
		}
		if nearCount := roundTrip.MoveNearFirst(slices.Clone(nodes)); 100*nearCount < 99*len(nodes) || roundTrip.SpansSites(nodes, len(nodes)*3/4) {
			t.Errorf("with latencies of %+v, only %d of %d nodes are near, or they span sites", latency, nearCount, len(nodes))
		}
	}
}

func TestJitterHidesOnlyTheSitesThatAreWithinIt(t *testing.T) {
	n := newSiteNetwork(t, 60, 3, 3)
	n.RunFor(3 * time.Second)
	normal := n.Network.Conditions
	n.Network.Conditions.Latency.Max = 40 * time.Millisecond
	n.runWithRequests(10 * time.Second)
	if roundTrip := &n.client.RoundTrip; !roundTrip.IsNear(1) || roundTrip.IsNear(2) {
		t.Errorf("IsNear is %t at 30 ms and %t at 150 ms, expected true and false", roundTrip.IsNear(1), roundTrip.IsNear(2))
	}
	n.Network.Conditions = normal
	n.runWithRequests(5 * time.Second)
	n.requireSiteDistances(t)
}

// Without the budget, every round is full: 32 probes a second.
func TestJitterCausesFewDistanceProbesInALargeRoster(t *testing.T) {
	const secondCount, requestRate, maxProbeRate = 60, 50, 16
	n := newSiteNetwork(t, 4096, 1, 1)
	n.Network.Conditions.Latency.Max = 15 * time.Millisecond
	n.runWithRequests(secondCount * time.Second)
	if probeRate := n.pingCount/secondCount - requestRate; probeRate > maxProbeRate {
		t.Errorf("the node sent %d probes a second, expected at most %d", probeRate, maxProbeRate)
	}
}

// startJitteryNetwork returns 4,096 nodes of one site, some of which seem to have a distance.
func startJitteryNetwork(t testing.TB) *siteNetwork {
	n := newSiteNetwork(t, 4096, 1, 1)
	n.Network.Conditions.Latency.Max = 15 * time.Millisecond
	n.runWithRequests(5 * time.Minute)
	if !n.client.RoundTrip.HasDistantPeer() {
		t.Fatal("no peer has a distance")
	}
	return n
}

func BenchmarkMoveNearFirst(b *testing.B) {
	n, members := startJitteryNetwork(b), make([]wire.NodeID, 37)
	for b.Loop() {
		for index := range members {
			members[index] = n.peers[n.Random.IntN(len(n.peers))]
		}
		n.client.RoundTrip.MoveNearFirst(members)
	}
}

func BenchmarkUpdateSummaries(b *testing.B) {
	roundTrip := &startJitteryNetwork(b).client.RoundTrip
	for b.Loop() {
		roundTrip.isSummaryOutdated = true
		roundTrip.updateSummaries(roundTrip.nextSummaryAt)
	}
}
