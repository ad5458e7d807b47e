package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	fanOutInterval = 250 * time.Millisecond
	// A round sends at most minFanOutRoundSize requests, or as many as a pass over all nodes in maxPassRoundCount rounds needs.
	minFanOutRoundSize = 256
	maxPassRoundCount  = 16
	// Each request costs one credit. With creditsPerReply, the rate doubles in each round while half of the nodes answer.
	initialCredits  = 32
	creditsPerReply = 4
	// A round earns maxRoundCredits, halved for each round since the last reply, down to minRoundCredits.
	minRoundCredits, maxRoundCredits = 2, 8
)

// FanOut sends one request to a set of nodes whose size depends on the cluster's. The caller fills the exported fields
// and calls Endpoint.StartFanOut. Every such request must use it, and journal/fan-outs.md lists them.
//
// Each reply starts a first request at once. Replies pay for further requests, so silent nodes do not raise the load: a node that is cut off sends minRoundCredits
// requests a round, at any cluster size. A Race would repeat its request to every silent node in each round.
type FanOut struct {
	Nodes   []wire.NodeID
	Request wire.Value
	// Timeout counts from the start, or without IsDecided from the time by which the rounds have asked every node.
	Timeout time.Duration
	// AcceptReply returns false if Nodes[index] must be asked again. After it has returned true, it is not called for that node.
	AcceptReply func(index int, reply wire.Value) bool
	// IsDecided ends the fan-out early. If it is nil, every node is asked, so the first request to each costs no credit.
	IsDecided func() bool
	// Done runs once: once IsDecided holds, when every node's reply has been accepted, or after Timeout.
	Done func()

	endpoint *Endpoint
	race     Race
	// unasked and unaccepted are queues of indexes in Nodes. A request moves its node to the end of unaccepted.
	unasked, unaccepted []int
	isAccepted          []bool
	acceptedCount       int
	roundSize, credits  int
	roundCredits        int
}

// StartFanOut asks the nodes in random order.
func (e *Endpoint) StartFanOut(f *FanOut) {
	nodeCount := len(f.Nodes)
	if nodeCount == 0 {
		f.Done()
		return
	}
	f.endpoint, f.unasked, f.isAccepted, f.credits = e, e.Random.Perm(nodeCount), make([]bool, nodeCount), initialCredits
	f.roundCredits = maxRoundCredits
	f.roundSize = max(minFanOutRoundSize, (nodeCount+maxPassRoundCount-1)/maxPassRoundCount)
	timeout := f.Timeout
	if f.IsDecided == nil {
		timeout += time.Duration((nodeCount-1)/f.roundSize) * fanOutInterval
	}
	// The race has one round, because its schedule lengthens under congestion, and would leave nodes unasked.
	f.race = Race{Class: wire.ClassBackground, Delay: timeout, Deadline: e.Clock.Now() + timeout, OnTimeout: f.Done}
	f.race.RunRound = func(int) { f.runRound() }
	e.StartRace(&f.race)
}

// ListUnacceptedNodes returns the nodes that were asked, and have given no reply that was accepted.
func (f *FanOut) ListUnacceptedNodes() (nodes []wire.NodeID) {
	for _, index := range f.unaccepted {
		if !f.isAccepted[index] {
			nodes = append(nodes, f.Nodes[index])
		}
	}
	return nodes
}

func (f *FanOut) runRound() {
	if !f.race.IsRunning() || f.endpoint.Clock.Now() >= f.race.Deadline {
		return
	}
	repeatableCount := len(f.unaccepted)
	for sentCount := f.askNextNodes(f.roundSize); repeatableCount > 0 && sentCount < f.roundSize && f.credits > 0; repeatableCount-- {
		index := f.unaccepted[0]
		if f.unaccepted = f.unaccepted[1:]; !f.isAccepted[index] {
			sentCount, f.credits = sentCount+1, f.credits-1
			f.askNode(index)
		}
	}
	f.credits, f.roundCredits = f.credits+f.roundCredits, max(f.roundCredits/2, minRoundCredits)
	f.endpoint.Clock.RunAfter(fanOutInterval, f.runRound)
}

// askNextNodes sends up to maxCount first requests, and returns their count.
func (f *FanOut) askNextNodes(maxCount int) int {
	count := min(maxCount, len(f.unasked))
	if f.IsDecided != nil {
		count = min(count, f.credits)
		f.credits -= count
	}
	for _, index := range f.unasked[:count] {
		f.askNode(index)
	}
	f.unasked = f.unasked[count:]
	return count
}

func (f *FanOut) askNode(index int) {
	f.unaccepted = append(f.unaccepted, index)
	f.race.Call(f.Nodes[index], f.Request, func(reply wire.Value) {
		if f.isAccepted[index] {
			return
		}
		f.credits, f.roundCredits = f.credits+creditsPerReply, maxRoundCredits
		if f.isAccepted[index] = f.AcceptReply(index, reply); f.isAccepted[index] {
			f.acceptedCount++
		}
		if f.acceptedCount == len(f.Nodes) || f.IsDecided != nil && f.IsDecided() {
			f.race.Finish()
			f.Done()
		} else {
			f.askNextNodes(1)
		}
	})
}
