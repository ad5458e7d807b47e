package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestWritesResumeSoonAfterTheReturnOfOneOfTwoZones(t *testing.T) {
	f := newFixture(t, sim.Config{
		Seed: 1, NodeCount: 30, ShardCount: 4, ZoneCount: 2, RoundTrips: sim.NewRoundTripMatrix(2, 60*time.Millisecond),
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
	var violation error
	for via := range wire.NodeID(f.Config.NodeCount) {
		if _, err := f.Put(via, 0, 1<<10); err != nil {
			violation = fmt.Errorf("a write through node %d, over 2 s after the return: %w", via, err)
		}
	}
	knownbug.ExpectFailure(t, "bug-slow-writes-after-second-zone-returns", violation)
}
