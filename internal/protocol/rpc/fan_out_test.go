package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// respondingNetwork acknowledges the requests that isAnswered selects, in place of any number of peers.
type respondingNetwork struct {
	env.Network
	client        *Endpoint
	isAnswered    func(to wire.NodeID, attemptCount int) bool
	attemptCounts map[wire.NodeID]int
	requestCount  int
	// duration is the time until FanOut.Done.
	duration time.Duration
}

func (n *respondingNetwork) Send(to wire.NodeID, payload []byte) {
	request, _ := wire.DecodeMessage(payload)
	n.requestCount++
	if n.attemptCounts[to]++; n.isAnswered(to, n.attemptCounts[to]) {
		reply := wire.EncodeMessage(wire.Envelope{IsReply: true, RequestID: request.RequestID, Body: &wire.Acknowledgement{}})
		n.client.Clock.RunAfter(time.Millisecond, func() { n.client.HandleMessage(to, reply) })
	}
}

const testFanOutTimeout = 8 * time.Second

// runFanOut asks nodeCount peers, until quorum of them have answered. With quorum zero, it asks every one.
func runFanOut(t *testing.T, nodeCount, quorum int, isAnswered func(to wire.NodeID, attemptCount int) bool) (network *respondingNetwork, replyCount int) {
	world, doneCount := simenv.NewWorld(1, nil), 0
	network = &respondingNetwork{isAnswered: isAnswered, attemptCounts: map[wire.NodeID]int{}}
	fanOut := &FanOut{Request: &wire.PingRequest{}, Timeout: testFanOutTimeout, Done: func() { doneCount, network.duration = doneCount+1, world.Now() }}
	fanOut.AcceptReply = func(int, wire.Value) bool { replyCount++; return true }
	if quorum > 0 {
		fanOut.IsDecided = func() bool { return replyCount >= quorum }
	}
	for id := range wire.NodeID(nodeCount) {
		fanOut.Nodes = append(fanOut.Nodes, id+1)
	}
	err := world.AddMachine(0).Start(func(environment env.Env) (simenv.Handler, error) {
		network.Network, environment.Network = environment.Network, network
		network.client = NewEndpoint(environment, 0)
		network.client.StartFanOut(fanOut)
		return network.client.HandleMessage, nil
	})
	if world.RunFor(time.Minute); err != nil || world.GetFailure() != nil || doneCount != 1 {
		t.Fatalf("Done ran %d times, with errors %v and %v", doneCount, err, world.GetFailure())
	}
	return network, replyCount
}

var fanOutNodeCounts = []int{2, 64, 4096, 16384}

func TestFanOutReachesHalfOfTheNodesWhileTheOthersAreDown(t *testing.T) {
	for _, nodeCount := range fanOutNodeCounts {
		network, replyCount := runFanOut(t, nodeCount, nodeCount/2, func(to wire.NodeID, _ int) bool { return to%2 == 0 })
		if replyCount != nodeCount/2 || network.requestCount > 2*nodeCount {
			t.Errorf("%d nodes gave %d replies to %d requests, expected half to answer, and at most two requests for each", nodeCount, replyCount, network.requestCount)
		}
	}
}

func TestFanOutRepeatsLostRequests(t *testing.T) {
	for _, nodeCount := range fanOutNodeCounts {
		for _, quorum := range []int{0, nodeCount} {
			_, replyCount := runFanOut(t, nodeCount, quorum, func(to wire.NodeID, attemptCount int) bool { return to%5 != 1 || attemptCount > 2 })
			if replyCount != nodeCount {
				t.Errorf("with quorum %d, %d of %d nodes answered", quorum, replyCount, nodeCount)
			}
		}
	}
}

func TestFanOutToAllNodesAdvancesWithItsReplies(t *testing.T) {
	network, replyCount := runFanOut(t, 4096, 0, func(wire.NodeID, int) bool { return true })
	if replyCount != 4096 || network.requestCount != 4096 || network.duration > fanOutInterval {
		t.Errorf("%d requests got %d replies in %v, expected 4096 of each within one round", network.requestCount, replyCount, network.duration)
	}
}

func isNeverAnswered(wire.NodeID, int) bool { return false }

func TestFanOutWithoutRepliesCostsTheSameAtAnySize(t *testing.T) {
	const maxRequestCount = 110
	for _, nodeCount := range fanOutNodeCounts {
		if network, _ := runFanOut(t, nodeCount, nodeCount/2, isNeverAnswered); network.requestCount > maxRequestCount {
			t.Errorf("%d silent nodes received %d requests, expected at most %d", nodeCount, network.requestCount, maxRequestCount)
		}
	}
}

func TestFanOutWithoutADecisionAsksEverySilentNode(t *testing.T) {
	const maxRepeatCount = 140
	for _, nodeCount := range fanOutNodeCounts {
		network, _ := runFanOut(t, nodeCount, 0, isNeverAnswered)
		if len(network.attemptCounts) != nodeCount || network.requestCount > nodeCount+maxRepeatCount {
			t.Errorf("%d of %d nodes received %d requests, expected all, and at most %d repeats", len(network.attemptCounts), nodeCount, network.requestCount, maxRepeatCount)
		}
	}
}

func TestRetryDelayGrowsUpToTheSpreadInterval(t *testing.T) {
	const minDelay = 200 * time.Millisecond
	client := newTestNetwork(t).client
	client.SetRoster(make([]wire.Node, 4096))
	for failureCount, limit := range map[int]time.Duration{1: minDelay, 3: 4 * minDelay, 1000: client.GetSpreadInterval()} {
		delays := make([]time.Duration, 100)
		for index := range delays {
			delays[index] = client.DrawRetryDelay(minDelay, failureCount) - minDelay
		}
		if slices.Min(delays) < 0 || slices.Max(delays) > limit || slices.Max(delays) < limit/2 {
			t.Errorf("after %d failures, the random part is from %v to %v, expected it to span 0 to %v", failureCount, slices.Min(delays), slices.Max(delays), limit)
		}
	}
}
