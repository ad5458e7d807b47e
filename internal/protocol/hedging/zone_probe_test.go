package hedging

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestClientReturnsToTheNearZoneAfterOneSlowProbe(t *testing.T) {
	const farNode, nearNode = "far", "near"
	nodes, class := []string{farNode, nearNode}, NewReadClass()
	selector := NewSelector(nodes, rand.New(rand.NewPCG(1, 2)))
	selector.SetNodes(nodes, [][]string{{farNode}, {nearNode}})
	roundTrips := map[string]time.Duration{farNode: 150 * time.Millisecond, nearNode: time.Millisecond}
	// A retransmission has delayed this probe.
	selector.RecordRoundTrip(nearNode, 300*time.Millisecond, 0)
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		selector.recordAnswer(selector.selectFirstNode(now), now)
		if node, isDue := selector.StartZoneProbe(&class, now); isDue {
			selector.RecordRoundTrip(node, roundTrips[node], now)
		}
	}
	if selector.selectFirstNode(time.Minute) != nearNode {
		t.Error("a minute later, first attempts still go to the far zone")
	}
}
