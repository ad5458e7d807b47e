package coordinator

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestClusterIsOverloadedOnlyWhileMostNodesRefuseMostReads(t *testing.T) {
	const nodeCount, interval, loadDuration = 100, 20 * time.Millisecond, 12 * time.Second
	for name, test := range map[string]struct {
		refusingNodeCount, refusalsPerTwoAnswers int
		isExpected                               bool
	}{
		"overload":           {nodeCount, 4, true},
		"brief congestion":   {nodeCount, 1, false},
		"flood of a tenth":   {nodeCount / 10, 100, false},
		"flood of a quarter": {nodeCount / 4, 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, nodeCount)
			var detectors []*overloadDetector
			for _, endpoint := range c.endpoints {
				detectors = append(detectors, newOverloadDetector(endpoint))
			}
			for elapsed := time.Duration(0); elapsed < loadDuration+2*time.Second && !t.Failed(); elapsed += interval {
				isTransition := test.isExpected && elapsed%loadDuration < time.Second
				for node, detector := range detectors {
					c.GetMachine(wire.NodeID(node)).Submit(func() {
						detector.recordAnswer()
						detector.recordAnswer()
						if node < test.refusingNodeCount && elapsed < loadDuration {
							detector.recordRefusals(test.refusalsPerTwoAnswers)
						}
						if isOverloaded := detector.checkCluster(); isOverloaded != (test.isExpected && elapsed < loadDuration) && !isTransition {
							t.Errorf("after %v, checkCluster of node %d is %t", elapsed, node, isOverloaded)
						}
					})
				}
				c.RunFor(interval)
			}
		})
	}
}
