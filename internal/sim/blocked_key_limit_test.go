package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestReadsOfABlockedKeyLeaveReadSlotsOnBusyNodes(t *testing.T) {
	if err := checkReadSlotsWithBlockedKey(t, 8*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestReadsOfABlockedKeyLeaveReadSlotsOnCongestedNodes(t *testing.T) {
	if err := checkReadSlotsWithBlockedKey(t, 40*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestReadsOfABlockedKeyLeaveTheirShardsWindowOnCongestedNodes(t *testing.T) {
	f, via := startFixtureWithBlockedKey(t, 40*time.Millisecond)
	var violation error
	// The window applies only while the node's mean round trip shows the congestion, which is a part of the time.
	for range 40 {
		for range 10 {
			f.startGet(via, 0)
			f.RunFor(50 * time.Millisecond)
		}
		f.GetMachine(via).Submit(func() {
			f.GetNode(via).Read(api.ReadRequest{Key: sim.GetKeyName(1)}, func(_ api.ReadResult, err error) {
				if errors.Is(err, api.ErrOverloaded) {
					violation = fmt.Errorf("the read of another key returned: %w", err)
				}
			})
		})
	}
	f.RunFor(2 * time.Second)
	if violation != nil {
		t.Error(violation)
	}
}

func TestReadsOfSeveralBlockedKeysLeaveReadSlotsOnCongestedNodes(t *testing.T) {
	const keyCount = 8
	f, via := startFixtureWithBlockedKey(t, 40*time.Millisecond)
	f.putKeys(keyCount, objectSize)
	var violation error
	for index := range history.KeyIndex(20 * keyCount) {
		f.startGet(via, index%keyCount)
		f.RunFor(50 * time.Millisecond)
		if slotCount := f.GetNode(via).CountFreeReadSlots(); slotCount <= 0 {
			violation = fmt.Errorf("the listener has %d free slots for the reads of other keys", slotCount)
		}
	}
	f.RunFor(2 * time.Second)
	knownbug.ExpectFailure(t, "bug-blocked-key-fills-read-limit", violation)
}

func TestReadsOfABlockedKeySignalNoClusterOverload(t *testing.T) {
	f, _ := startFixtureWithBlockedKey(t, 40*time.Millisecond)
	var readCount, refusalCount, signalCount int
	for range 120 {
		for _, node := range f.ListNodes() {
			f.GetMachine(node).Submit(func() {
				readCount++
				f.GetNode(node).Read(api.ReadRequest{Key: sim.GetKeyName(0)}, func(_ api.ReadResult, err error) {
					if errors.Is(err, api.ErrOverloaded) {
						refusalCount++
					}
					if f.GetNode(node).CheckClusterOverload(0) {
						signalCount++
					}
				})
			})
		}
		f.RunFor(25 * time.Millisecond)
	}
	f.RunFor(2 * time.Second)
	if refusalCount <= readCount/2 || signalCount > 0 {
		t.Errorf("%d reads had %d refusals and %d overload signals, expected mostly refusals and no signal", readCount, refusalCount, signalCount)
	}
}

func startFixtureWithBlockedKey(t *testing.T, maxBatchLatency time.Duration) (_ *fixture, via wire.NodeID) {
	config := newConfig()
	config.NodeCount = 40
	f := startFixture(t, config)
	// A member would read its own copy without a message.
	for f.save(f.NewPut(0, objectSize)); len(excludeNodes(f.getMembers(), f.getEntry(0).ValueHolders...)) < len(f.getMembers()); {
		f.rotate(1)
	}
	for _, node := range f.ListNodes() {
		f.GetMachine(node).BatchLatency = simenv.Latency{Min: time.Millisecond, Max: maxBatchLatency}
	}
	f.RunFor(4 * time.Second)
	dropMessages[*wire.GetRequest](f, nil)
	return f, f.getNonMembers()[0]
}

func checkReadSlotsWithBlockedKey(t *testing.T, maxBatchLatency time.Duration) error {
	f, via := startFixtureWithBlockedKey(t, maxBatchLatency)
	var violation error
	for range 15 {
		f.startGet(via, 0)
		f.RunFor(50 * time.Millisecond)
		if slotCount := f.GetNode(via).CountFreeReadSlots(); slotCount <= 0 {
			violation = fmt.Errorf("the listener has %d free slots for the reads of other keys", slotCount)
		}
	}
	f.RunFor(2 * time.Second)
	return violation
}

func TestSlowAnswersAndRefusalsOnAllNodesSignalAClusterOverload(t *testing.T) {
	if signaledShare, _ := measureSlowCluster(t, 350*time.Millisecond); signaledShare <= 0.5 {
		t.Errorf("a share of %.2f of the nodes signaled an overload, expected most", signaledShare)
	}
}

func TestSlowClusterWithinTheTargetLatencyAnswersMostReads(t *testing.T) {
	if signaledShare, answeredShare := measureSlowCluster(t, 100*time.Millisecond); signaledShare > 0 || answeredShare < 0.75 {
		t.Errorf("the shares of signaling nodes and answered reads are %.2f and %.2f, expected 0 and at least 0.75", signaledShare, answeredShare)
	}
}

// measureSlowCluster sends each node 300 reads a second. signaledShare counts the nodes that signal a cluster overload.
func measureSlowCluster(t *testing.T, maxBatchLatency time.Duration) (signaledShare, answeredShare float64) {
	config := newConfig()
	config.NodeCount = 40
	f := startFixture(t, config)
	f.save(f.NewPut(0, inlineSize))
	for _, node := range f.ListNodes() {
		f.GetMachine(node).BatchLatency = simenv.Latency{Min: time.Millisecond, Max: maxBatchLatency}
	}
	f.RunFor(4 * time.Second)
	hasSignaled, readCount, answerCount := map[wire.NodeID]bool{}, 0, 0
	for range 300 {
		for _, node := range f.ListNodes() {
			f.GetMachine(node).Submit(func() {
				for range 3 {
					readCount++
					f.GetNode(node).Read(api.ReadRequest{Key: sim.GetKeyName(0)}, func(_ api.ReadResult, err error) {
						if err == nil {
							answerCount++
						}
					})
				}
				if f.GetNode(node).CheckClusterOverload(0) {
					hasSignaled[node] = true
				}
			})
		}
		f.RunFor(10 * time.Millisecond)
	}
	f.RunFor(2 * time.Second)
	return float64(len(hasSignaled)) / float64(config.NodeCount), float64(answerCount) / float64(readCount)
}
