package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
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
	config := newConfig()
	config.NodeCount = 40
	f := startFixture(t, config)
	f.save(f.NewPut(0, inlineSize))
	for _, node := range f.ListNodes() {
		f.GetMachine(node).BatchLatency = simenv.Latency{Min: time.Millisecond, Max: 350 * time.Millisecond}
	}
	f.RunFor(4 * time.Second)
	hasSignaled := map[wire.NodeID]bool{}
	for range 300 {
		for _, node := range f.ListNodes() {
			f.GetMachine(node).Submit(func() {
				for range 3 {
					f.GetNode(node).Read(api.ReadRequest{Key: sim.GetKeyName(0)}, func(api.ReadResult, error) {})
				}
				if f.GetNode(node).CheckClusterOverload(0) {
					hasSignaled[node] = true
				}
			})
		}
		f.RunFor(10 * time.Millisecond)
	}
	f.RunFor(2 * time.Second)
	f.require(len(hasSignaled) > config.NodeCount/2, "%d of %d nodes signaled an overload, expected most", len(hasSignaled), config.NodeCount)
}
