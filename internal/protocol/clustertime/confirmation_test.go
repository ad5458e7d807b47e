package clustertime

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// largeCluster is a stoppedCluster of nodeCount nodes, which counts the requests.
type largeCluster struct {
	stoppedCluster
	nodeCount, requestCount int
}

func (c *largeCluster) GetActiveNodes() (nodes []wire.NodeID) {
	for node := range c.nodeCount {
		nodes = append(nodes, wire.NodeID(node))
	}
	return nodes
}

func (c *largeCluster) ReadClocks(nodes []wire.NodeID, timeout time.Duration, onReading func(wire.Timestamp, time.Duration, time.Duration) bool, onTimeout func()) {
	c.requestCount += len(nodes)
	c.stoppedCluster.ReadClocks(nodes, timeout, onReading, onTimeout)
}

// startLargeCluster gives the first wrongCount clocks, which include the local one, an offset of two days.
func startLargeCluster(seed uint64, nodeCount, replyCount, wrongCount int) (*Tracker, *largeCluster) {
	cluster := &largeCluster{nodeCount: nodeCount}
	cluster.offsets = append(slices.Repeat([]time.Duration{48 * time.Hour}, wrongCount), make([]time.Duration, replyCount-wrongCount)...)
	tracker := NewTracker(env.Env{Clock: cluster, Random: rand.New(rand.NewPCG(seed, 1)), Logger: slog.New(slog.DiscardHandler)})
	tracker.StartClockMeasurements(cluster)
	return tracker, cluster
}

func TestMinorityOfALargeClusterCannotMoveTheTime(t *testing.T) {
	for _, nodeCount := range []int{38, 41, 129, 1000, 4096} {
		for seed := range uint64(10) {
			tracker, _ := startLargeCluster(seed, nodeCount, nodeCount, (nodeCount-1)/2)
			for index := range 10 {
				if now, err := measureTime(tracker); err != nil || now != testTime {
					t.Fatalf("with %d nodes and seed %d, measurement %d returned %d and %v, expected %d", nodeCount, seed, index, now, err, testTime)
				}
			}
		}
	}
}

func TestLargeClusterFollowsAStepOfItsMajority(t *testing.T) {
	tracker, cluster := startLargeCluster(1, 1000, 1000, 0)
	copy(cluster.offsets, slices.Repeat([]time.Duration{time.Hour}, 900))
	if now, err := measureTime(tracker); err != nil || now != testTime.Add(time.Hour) {
		t.Errorf("got %d and %v, expected %d", now, err, testTime.Add(time.Hour))
	}
}

func TestOnlyTheFirstMeasurementOfCorrectClocksNeedsAConfirmation(t *testing.T) {
	tracker, cluster := startLargeCluster(1, 4096, 4096*9/10, 0)
	if _, err := measureTime(tracker); err != nil || cluster.requestCount != 2*sampleSize+firstConfirmationSize {
		t.Errorf("got %v after %d requests, expected %d", err, cluster.requestCount, 2*sampleSize+firstConfirmationSize)
	}
}

func TestSystemMembersCannotMoveAMeasuredTime(t *testing.T) {
	tracker, cluster := startTracker(0, 0, 0, 0, 0)
	cluster.offsets = []time.Duration{time.Hour, time.Hour}
	if _, err := measureTime(tracker); err == nil || tracker.GetRecordedTime() != testTime {
		t.Errorf("got the error %v and the time %d, expected an error and %d", err, tracker.GetRecordedTime(), testTime)
	}
}

func TestQuorumBoundsTheExactProbabilityOfAWrongSample(t *testing.T) {
	computeLogBinomial := func(total, chosen int) float64 {
		all, _ := math.Lgamma(float64(total + 1))
		first, _ := math.Lgamma(float64(chosen + 1))
		second, _ := math.Lgamma(float64(total - chosen + 1))
		return all - first - second
	}
	for nodeCount := sampleSize + 1; nodeCount <= 5000; nodeCount += 7 {
		for _, size := range []int{128, 512, 2048, nodeCount} {
			size, wrongCount, probability := min(size, nodeCount), nodeCount/2, 0.0
			for count := computeQuorum(size, nodeCount); count <= min(size, wrongCount); count++ {
				probability += math.Exp(computeLogBinomial(wrongCount, count) + computeLogBinomial(nodeCount-wrongCount, size-count) - computeLogBinomial(nodeCount, size))
			}
			if probability > maxErrorProbability {
				t.Fatalf("a sample of %d of %d nodes is wrong with the probability %g", size, nodeCount, probability)
			}
		}
	}
}
