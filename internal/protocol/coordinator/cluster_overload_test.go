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
			for elapsed := time.Duration(0); elapsed < loadDuration+overloadSurveyLifetime+2*time.Second && !t.Failed(); elapsed += interval {
				isTransition := test.isExpected && (elapsed < time.Second || elapsed >= loadDuration && elapsed < loadDuration+overloadSurveyLifetime)
				for node, detector := range detectors {
					c.GetMachine(wire.NodeID(node)).Submit(func() {
						detector.recordAnswer(test.answerLatency)
						detector.recordAnswer(test.answerLatency)
						if node < test.refusingNodeCount && elapsed < loadDuration {
							detector.recordRefusals(test.refusalsPerTwoAnswers)
						}
						if isOverloaded := detector.isClusterOverloaded(); isOverloaded != (test.isExpected && elapsed < loadDuration) && !isTransition {
							t.Errorf("after %v, isClusterOverloaded of node %d is %t", elapsed, node, isOverloaded)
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
				if detector.recordRefusals(20); !detector.isClusterOverloaded() && elapsed > 3*time.Second {
					t.Errorf("after %v, isClusterOverloaded of node %d is false", elapsed, node)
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

// runDetectors calls record for each node every 20 ms, and returns the number of nodes that then report an overload of the cluster.
func runDetectors(c *testCluster, detectors []*overloadDetector, duration time.Duration, record func(*overloadDetector)) (reporterCount int) {
	const interval = 20 * time.Millisecond
	for range duration / interval {
		for node, detector := range detectors {
			c.GetMachine(wire.NodeID(node)).Submit(func() { record(detector) })
		}
		c.RunFor(interval)
	}
	for _, detector := range detectors {
		if detector.isClusterOverloaded() {
			reporterCount++
		}
	}
	return reporterCount
}

func startDetectors(t *testing.T, nodeCount int) (c *testCluster, detectors []*overloadDetector) {
	c = newTestCluster(t, nodeCount)
	for _, endpoint := range c.endpoints {
		detectors = append(detectors, newOverloadDetector(endpoint))
	}
	return c, detectors
}

// At the onset of an overload, no read has been answered and no slow ping has returned.
func TestWaitsForTheProcessorSufficeToReportAnOverload(t *testing.T) {
	const nodeCount = 40
	for wait, expectedCount := range map[time.Duration]int{saturatedProcessorWait: nodeCount, saturatedProcessorWait / 2: 0} {
		c, detectors := startDetectors(t, nodeCount)
		reporterCount := runDetectors(c, detectors, 100*time.Millisecond, func(detector *overloadDetector) {
			detector.recordProcessorWait(wait)
			if detector.recordRefusals(8); detector.checkCongestion() != (expectedCount > 0) {
				t.Errorf("checkCongestion is %t after a wait of %v", expectedCount == 0, wait)
			}
		})
		if reporterCount != expectedCount {
			t.Errorf("%d nodes report an overload after waits of %v, expected %d", reporterCount, wait, expectedCount)
		}
	}
}

func TestReportContinuesWhileThrottledClientsCauseFewRefusals(t *testing.T) {
	const nodeCount = 40
	c, detectors := startDetectors(t, nodeCount)
	for _, phase := range []struct {
		duration     time.Duration
		refusalCount int
	}{{time.Second, 12}, {2 * overloadSurveyLifetime, 1}} {
		reporterCount := runDetectors(c, detectors, phase.duration, func(detector *overloadDetector) {
			for range 3 {
				detector.recordAnswer(readClass.localLatency)
			}
			detector.recordRefusals(phase.refusalCount)
		})
		if reporterCount != nodeCount {
			t.Errorf("%d nodes report an overload at %d refusals for 3 answers, expected %d", reporterCount, phase.refusalCount, nodeCount)
		}
	}
}
