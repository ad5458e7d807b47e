package rpc

import (
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestBulkMessagesYieldToTheQueueOfAnUplink(t *testing.T) {
	const nodeCount, packetRate, burstMessageCount, burstCount = 12, 4000, 100, 12
	for name, test := range map[string]struct {
		siteCount, zoneCount int
		class                wire.Class
	}{
		"writes between zones":      {1, 2, wire.ClassWrite},
		"writes between sites":      {2, 1, wire.ClassWrite},
		"maintenance between zones": {1, 2, wire.ClassMaintenance},
	} {
		n := newSiteNetwork(t, nodeCount, test.siteCount, test.zoneCount)
		// The odd nodes are behind the uplink.
		hosts := []*simenv.Host{n.NewHost(math.Inf(1), time.Minute), n.NewHost(packetRate, time.Minute)}
		for node := range wire.NodeID(nodeCount) {
			n.GetMachine(node).Host = hosts[node%2]
		}
		n.runWithRequests(5 * time.Second)
		var maxRoundTrip time.Duration
		for burst := range burstCount {
			// A burst occupies the uplink for 500 ms.
			n.GetMachine(0).Submit(func() {
				for range burstMessageCount {
					n.client.Notify(1, test.class, newBulkMessage())
				}
			})
			for range 20 {
				n.GetMachine(0).Submit(func() {
					sentAt := n.Now()
					n.client.pingPeer(1, func() {
						if burst >= burstCount*2/3 {
							maxRoundTrip = max(maxRoundTrip, n.Now()-sentAt)
						}
					})
				})
				n.runWithRequests(100 * time.Millisecond)
			}
		}
		if expectedCount := burstCount * burstMessageCount * bulkMessageDatagramCount; maxRoundTrip > 250*time.Millisecond || hosts[1].PacketCount < expectedCount {
			t.Errorf("%s: a round trip took %v and %d packets passed, expected at most 250ms and at least %d", name, maxRoundTrip, hosts[1].PacketCount, expectedCount)
		}
	}
}

func TestOtherDelaysAreNoQueueOfAnUplink(t *testing.T) {
	const floodedStride = 10
	floodLatency := simenv.Latency{Min: 50 * time.Millisecond, Max: 300 * time.Millisecond}
	for name, test := range map[string]struct {
		// Node 1 and every stride-th node after it get latency in each direction. It is drawn every 100 ms.
		siteCount, stride int
		latency           simenv.Latency
	}{
		"longer route":               {2, 2, simenv.Latency{Min: 100 * time.Millisecond, Max: 140 * time.Millisecond}},
		"longer route with jitter":   {2, 2, simenv.Latency{Min: 50 * time.Millisecond, Max: 200 * time.Millisecond}},
		"jitter":                     {2, 2, simenv.Latency{Max: 60 * time.Millisecond}},
		"flood of remote peers":      {2, floodedStride, floodLatency},
		"flood of every remote peer": {1, floodedStride, floodLatency},
	} {
		n := newSiteNetwork(t, 40, test.siteCount, test.siteCount)
		setLatencies := func(getLatency func() time.Duration) {
			for node := 1; node <= len(n.peers); node += test.stride {
				n.GetMachine(wire.NodeID(node)).ExtraLatency = getLatency()
			}
		}
		// In one site, the delayed peers are then the only ones with a distance.
		setLatencies(func() time.Duration { return minDistance })
		n.runWithRequests(10 * time.Second)
		for range 200 {
			if latency := test.latency.Draw(n.Random); test.stride == floodedStride {
				// The flooded peers share one queue, and keep its delay for a second.
				setLatencies(func() time.Duration { return latency })
				n.runWithRequests(900 * time.Millisecond)
			} else {
				setLatencies(func() time.Duration { return test.latency.Draw(n.Random) })
			}
			n.runWithRequests(100 * time.Millisecond)
		}
		if until := n.client.RoundTrip.uplink.detectedUntil; until != 0 {
			t.Errorf("%s: a queue was detected at %v, expected none", name, until-uplinkQueueLifetime)
		}
	}
}
