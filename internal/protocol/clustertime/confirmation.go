package clustertime

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A confirmation starts with firstConfirmationSize nodes, and multiplies their count by confirmationGrowth up to all nodes.
	firstConfirmationSize = 128
	confirmationGrowth    = 4
	// maxErrorProbability bounds the probability that a minority of all nodes fills the quorum of a sample.
	maxErrorProbability = 1e-9
	// A failed confirmation delays the next by backoffPerNode for each node that it asked, which bounds the rate of requests.
	backoffPerNode = 10 * time.Millisecond
)

// computeQuorum returns how many of sampleCount random nodes represent a majority of all nodeCount, by Serfling's
// inequality for sampling without replacement. A majority of all nodes always does.
func computeQuorum(sampleCount, nodeCount int) int {
	count := float64(sampleCount)
	deviation := math.Sqrt(count * float64(nodeCount-sampleCount+1) / float64(nodeCount) * math.Log(1/maxErrorProbability) / 2)
	return min(int(math.Ceil(count/2+deviation)), placement.GetMajority(nodeCount))
}

// confirmTime measures with growing prefixes of shuffledNodes, until one is conclusive. Concurrent calls share one result.
func (t *Tracker) confirmTime(shuffledNodes []wire.NodeID, done func(isMeasured bool)) {
	if t.clock.Now() < t.nextConfirmationAt {
		done(false)
	} else if t.confirmationWaiters = append(t.confirmationWaiters, done); len(t.confirmationWaiters) == 1 {
		t.confirmWithSample(shuffledNodes, firstConfirmationSize)
	}
}

func (t *Tracker) confirmWithSample(shuffledNodes []wire.NodeID, size int) {
	size = min(size, len(shuffledNodes))
	s := &sample{nodes: shuffledNodes[:size], quorum: computeQuorum(size, len(shuffledNodes)), isConclusive: true}
	t.readSample(s, requestedTimeout, func(origin wire.Timestamp, hasResult bool) {
		switch {
		case hasResult:
			t.confirmedOrigin = origin
			t.setOrigin(origin, s)
		case size < len(shuffledNodes) && s.hasMajorityReplied():
			t.confirmWithSample(shuffledNodes, size*confirmationGrowth)
			return
		default:
			t.nextConfirmationAt = t.clock.Now() + time.Duration(size)*backoffPerNode
		}
		waiters := t.confirmationWaiters
		t.confirmationWaiters = nil
		for _, done := range waiters {
			done(hasResult)
		}
	})
}
