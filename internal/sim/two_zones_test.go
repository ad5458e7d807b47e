package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestWritesResumeSoonAfterTheReturnOfOneOfTwoZones(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			checkWritesAfterReturnOfSecondZone(t, seed+1)
		})
	}
}

func checkWritesAfterReturnOfSecondZone(t *testing.T, seed uint64) {
	f := newFixture(t, sim.Config{
		Seed: seed, NodeCount: 30, ShardCount: 4, ZoneCount: 2, RoundTrips: sim.NewRoundTripMatrix(2, 60*time.Millisecond),
		CacheSize: 16 << 20, Settings: wire.Settings{EpochDuration: 10 * time.Second, RelocationPeriod: 24 * time.Hour},
	})
	f.MaxEventCount *= 10
	f.RunFor(12 * time.Second)
	r := &zoneLossRun{fixture: f}
	r.startOperation()
	f.RunFor(3 * time.Second)
	reconnect := f.CutOffZone(0)
	f.RunFor(10 * time.Second)
	reconnect()
	// A7's goal is normal latency 2 s after a fault.
	f.RunFor(2 * time.Second)
	for via := range wire.NodeID(f.Config.NodeCount) {
		if _, err := f.Put(via, 0, 1<<10); err != nil {
			t.Errorf("a write through node %d, over 2 s after the return: %v", via, err)
		}
	}
}
