package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// testNetwork is a client, node 0, and the peers 1 to 3, which answer a request only when the test says so.
type testNetwork struct {
	*simenv.World
	client *Endpoint
	// callers holds the requests that the peers have received, in order.
	callers []Caller
}

func newTestNetwork(t *testing.T) *testNetwork {
	n := &testNetwork{World: simenv.NewWorld(1, nil)}
	roster := []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}
	for range roster {
		n.AddMachine(0).BatchLatency = simenv.Latency{}
	}
	for _, node := range roster {
		_ = n.GetMachine(node.ID).Start(func(environment env.Env) (simenv.Handler, error) {
			environment.Network.SetRoster(roster)
			endpoint := NewEndpoint(environment, node.ID)
			Handle(endpoint, func(caller Caller, _ *wire.ProbeRequest) { n.callers = append(n.callers, caller) })
			if node.ID == 0 {
				n.client = endpoint
			}
			return endpoint.HandleMessage, nil
		})
	}
	t.Cleanup(func() {
		if err := n.GetFailure(); err != nil {
			t.Error(err)
		}
	})
	return n
}

// runOn runs task on a node's event loop, and then lets its messages arrive.
func (n *testNetwork) runOn(node wire.NodeID, task func()) {
	n.GetMachine(node).Submit(task)
	n.RunFor(2 * time.Millisecond)
}

func (n *testNetwork) reply(caller Caller) {
	n.runOn(caller.endpoint.Self, func() { caller.Reply(&wire.Acknowledgement{}) })
}

// callOnce sends one watched request to peer, and returns its Caller.
func (n *testNetwork) callOnce(peer wire.NodeID, onReply func(wire.Value)) Caller {
	race := &Race{Latency: &n.client.RoundTrip.Excess, Deadline: n.client.Clock.Now() + 100*time.Millisecond}
	race.RunRound = func(round int) {
		if round == 0 {
			race.Call(peer, &wire.ProbeRequest{}, onReply)
		}
	}
	n.runOn(0, func() { n.client.StartRace(race) })
	return n.callers[len(n.callers)-1]
}

func TestReplyCountsOnceAndOnlyFromTheCalledNode(t *testing.T) {
	n, replyCount := newTestNetwork(t), 0
	caller, forged := n.callOnce(1, func(wire.Value) { replyCount++ }), n.callOnce(2, func(wire.Value) {})
	forged.requestID = caller.requestID
	if n.reply(forged); replyCount != 0 {
		t.Fatal("a reply from node 2 completed a call to node 1")
	}
	n.reply(caller)
	if n.reply(caller); replyCount != 1 {
		t.Errorf("onReply ran %d times, expected once", replyCount)
	}
}

func TestDetectorOrdersUnresponsivePeerLastUntilItsSuspicionExpires(t *testing.T) {
	n := newTestNetwork(t)
	n.callOnce(1, func(wire.Value) {})
	n.reply(n.callOnce(2, func(wire.Value) {}))
	for _, step := range []struct {
		delay    time.Duration
		expected []wire.NodeID
	}{
		{minLossTimeout / 2, []wire.NodeID{3, 1, 2}},
		{minLossTimeout, []wire.NodeID{3, 2, 1}},
		{2 * time.Second, []wire.NodeID{3, 1, 2}},
	} {
		n.RunFor(step.delay)
		if order := n.client.OrderCandidates([]wire.NodeID{1, 2, 3}, 2); !slices.Equal(order, step.expected) {
			t.Errorf("order at %v = %v, expected %v", n.Now(), order, step.expected)
		}
	}
	if len(n.client.calls)+len(n.client.detector.watched) != 0 {
		t.Errorf("%d calls and %d watched calls remain", len(n.client.calls), len(n.client.detector.watched))
	}
}

func TestDetectorExtendsSuspicionAfterSecondLossAndEndsItOnReply(t *testing.T) {
	n := newTestNetwork(t)
	for _, expected := range []bool{false, true} {
		n.callOnce(1, func(wire.Value) {})
		if n.RunFor(3 * time.Second); n.client.IsSuspected(1) != expected {
			t.Fatalf("IsSuspected at %v is not %t", n.Now(), expected)
		}
	}
	if n.reply(n.callOnce(1, func(wire.Value) {})); n.client.IsSuspected(1) {
		t.Error("the peer is suspected after a reply")
	}
}

func TestSlowNodeWaitsLongerBeforeItSuspects(t *testing.T) {
	n := newTestNetwork(t)
	for range 32 {
		n.client.RoundTrip.Excess.Observe(time.Millisecond)
	}
	for range 20 {
		n.client.RoundTrip.Excess.Observe(n.client.RoundTrip.Excess.Maximum)
	}
	n.callOnce(1, func(wire.Value) {})
	for _, expected := range []bool{false, true} {
		if n.RunFor(2 * minLossTimeout); n.client.IsSuspected(1) != expected {
			t.Errorf("IsSuspected at %v is not %t", n.Now(), expected)
		}
	}
}

func TestSuspicionLastsLongerInALargeCluster(t *testing.T) {
	n := newTestNetwork(t)
	n.client.detector.NodeCount = 1024
	n.callOnce(1, func(wire.Value) {})
	for _, expected := range []bool{true, false} {
		if n.RunFor(5 * time.Second); n.client.IsSuspected(1) != expected {
			t.Errorf("IsSuspected at %v is not %t", n.Now(), expected)
		}
	}
}

func TestSharedOrderMovesAPeerOnlyAfterTwoLosses(t *testing.T) {
	n := newTestNetwork(t)
	for _, expected := range [][]wire.NodeID{{1, 2}, {2, 1}} {
		n.callOnce(1, func(wire.Value) {})
		n.RunFor(2 * minLossTimeout)
		if order := n.client.OrderSharedCandidates([]wire.NodeID{1, 2}, 0); !slices.Equal(order, expected) {
			t.Errorf("order at %v = %v, expected %v", n.Now(), order, expected)
		}
	}
}

func TestDistantPeerMayTakeSeveralRoundTripsToReply(t *testing.T) {
	const distance = 80 * time.Millisecond
	n := newTestNetwork(t)
	for range 64 {
		n.client.RoundTrip.Excess.Observe(distance)
	}
	n.callOnce(1, func(wire.Value) {})
	for _, expected := range []bool{false, true} {
		if n.RunFor(6 * distance); n.client.IsSuspected(1) != expected {
			t.Errorf("IsSuspected at %v is not %t", n.Now(), expected)
		}
	}
}
