package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestReadsOfABlockedKeyLeaveReadSlotsOnBusyNodes(t *testing.T) {
	if err := checkReadSlotsWithBlockedKey(t, 8*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestReadsOfABlockedKeyLeaveReadSlotsOnCongestedNodes(t *testing.T) {
	knownbug.ExpectFailure(t, "bug-blocked-key-fills-read-limit", checkReadSlotsWithBlockedKey(t, 40*time.Millisecond))
}

func checkReadSlotsWithBlockedKey(t *testing.T, maxBatchLatency time.Duration) error {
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
	via := f.getNonMembers()[0]
	dropMessages[*wire.GetRequest](f, nil)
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
