package coordinator

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestClusterIsOverloadedOnlyWhileMostNodesRefuseMostReads(t *testing.T) {
	const nodeCount, interval, loadDuration = 100, 20 * time.Millisecond, 12 * time.Second
	targetLatency := readClass.localLatency - maxReduction
	for name, test := range map[string]struct {
		refusingNodeCount, refusalsPerTwoAnswers int
		answerLatency                            time.Duration
		isExpected                               bool
	}{
		"overload":                     {nodeCount, 6, targetLatency, true},
		"overload with faster answers": {nodeCount, 6, targetLatency * 3 / 4, true},
		"blocked keys":                 {nodeCount, 100, targetLatency / 4, false},
		"brief congestion":             {nodeCount, 3, targetLatency, false},
		"flood of a tenth":             {nodeCount / 10, 100, targetLatency, false},
		"flood of a quarter":           {nodeCount / 4, 100, targetLatency, false},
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
						detector.recordAnswer(test.answerLatency)
						detector.recordAnswer(test.answerLatency)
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

func TestOverloadIsReportedWithoutAnyAnswerAndWithSlowReplies(t *testing.T) {
	const nodeCount, interval = 40, 100 * time.Millisecond
	c := newTestCluster(t, nodeCount)
	c.Network.Conditions.Latency = simenv.Latency{Min: time.Second, Max: time.Second}
	var detectors []*overloadDetector
	for _, endpoint := range c.endpoints {
		for range 10 {
			endpoint.RoundTrip.Excess.Observe(0)
		}
		detectors = append(detectors, newOverloadDetector(endpoint))
	}
	for elapsed := time.Duration(0); elapsed < 12*time.Second && !t.Failed(); elapsed += interval {
		for node, detector := range detectors {
			c.GetMachine(wire.NodeID(node)).Submit(func() {
				detector.endpoint.RoundTrip.Excess.Observe(2 * time.Second)
				if detector.recordRefusals(20); !detector.checkCluster() && elapsed > 3*time.Second {
					t.Errorf("after %v, checkCluster of node %d is false", elapsed, node)
				}
			})
		}
		c.RunFor(interval)
	}
}

func TestSurveyCountsThePeersThatBecomeOverloadedAfterItsStart(t *testing.T) {
	const nodeCount, interval = 40, 20 * time.Millisecond
	for peerDelay, isExpected := range map[time.Duration]bool{maxReplyDelay * 8 / 10: true, maxReplyDelay * 3 / 2: false} {
		c := newTestCluster(t, nodeCount)
		var detectors []*overloadDetector
		for _, endpoint := range c.endpoints {
			detectors = append(detectors, newOverloadDetector(endpoint))
		}
		reportOverload := func(node int) {
			c.GetMachine(wire.NodeID(node)).Submit(func() {
				detectors[node].recordAnswer(time.Second)
				detectors[node].recordRefusals(100)
				detectors[node].checkCluster()
			})
		}
		reportOverload(0)
		c.RunFor(peerDelay)
		for node := 1; node < nodeCount; node++ {
			reportOverload(node)
		}
		if c.RunFor(interval); (detectors[0].confirmedUntil > 0) != isExpected {
			t.Errorf("confirmedUntil is %v with peers that are overloaded after %v, expected a confirmation: %t", detectors[0].confirmedUntil, peerDelay, isExpected)
		}
	}
}
