package rpc

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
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
		if expectedCount := burstCount * burstMessageCount * bulkMessageDatagramCount; hosts[1].PacketCount < expectedCount {
			t.Errorf("%s: %d packets passed, expected at least %d", name, hosts[1].PacketCount, expectedCount)
		}
		var violation error
		if maxRoundTrip > 250*time.Millisecond {
			violation = fmt.Errorf("%s: a round trip took %v, expected at most 250ms", name, maxRoundTrip)
		}
		knownbug.ExpectFailure(t, "bug-full-uplink-fails-reads", violation)
	}
}
