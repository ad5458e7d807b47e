package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// setZonedRoster gives the client 8 peers in each of the zones a, b and c. Node i is in zone i mod 3.
func (n *testNetwork) setZonedRoster() {
	var roster []wire.Node
	for id := range wire.NodeID(25) {
		roster = append(roster, wire.Node{ID: id, Zone: "abc"[id%3 : id%3+1]})
	}
	n.runOn(0, func() { n.client.SetRoster(roster) })
}

func TestZoneIsSuspectedFromItsFourthOverduePeerUntilAnyReply(t *testing.T) {
	n := newTestNetwork(t)
	n.setZonedRoster()
	askPeers := func(peers ...wire.NodeID) {
		for _, peer := range peers {
			n.client.recordZoneRequest(&call{to: peer, sentAt: n.client.Clock.Now()})
		}
	}
	requireOrder := func(description string, expected ...wire.NodeID) {
		t.Helper()
		if actual := n.client.OrderSharedCandidates([]wire.NodeID{22, 23, 24}, 0); !slices.Equal(actual, expected) {
			t.Errorf("%s, the order is %v, expected %v", description, actual, expected)
		}
	}
	askPeers(4, 7, 10, 10, 3, 6, 9, 12)
	n.RunFor(time.Second)
	requireOrder("with three overdue peers, and four in the own zone", 22, 23, 24)
	askPeers(13)
	requireOrder("before the fourth peer is overdue", 22, 23, 24)
	n.RunFor(time.Second)
	requireOrder("with four overdue peers", 23, 24, 22)
	n.reply(n.callOnce(1, func(wire.Value) {}))
	requireOrder("after a reply from that zone", 22, 23, 24)
}

func TestOnlyOneWhollySilentZoneIsLeftOutOfTheHealthSample(t *testing.T) {
	n := newTestNetwork(t)
	n.setZonedRoster()
	for name, test := range map[string]struct {
		isLost      func(peer wire.NodeID) bool
		isExcessive bool
	}{
		"a lost zone":                  {func(peer wire.NodeID) bool { return peer%3 == 1 }, false},
		"a lost zone during an attack": {func(peer wire.NodeID) bool { return peer%3 == 1 || peer < 5 }, false},
		"the own zone":                 {func(peer wire.NodeID) bool { return peer%3 == 0 }, true},
		"two zones":                    {func(peer wire.NodeID) bool { return peer%3 != 0 }, true},
		"a third of every zone":        {func(peer wire.NodeID) bool { return peer <= 8 }, true},
	} {
		isLost := map[wire.NodeID]bool{}
		for peer := wire.NodeID(1); peer < 25; peer++ {
			isLost[peer] = test.isLost(peer)
		}
		if actual := n.client.hasExcessiveLoss(isLost); actual != test.isExcessive {
			t.Errorf("%s: hasExcessiveLoss returned %t", name, actual)
		}
	}
}
