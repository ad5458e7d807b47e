package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestWriteIsSavedWhileEverySyncIsVerySlow(t *testing.T) {
	const syncLatency = 1500 * time.Millisecond
	f := startFixture(t, newThreeNodeConfig())
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency}
	}
	// The copies wait for the sync of an earlier write.
	f.startAttempt(f.getLeader(), f.NewPut(1, inlineSize))
	f.RunFor(100 * time.Millisecond)
	_, err := f.Attempt(f.getLeader(), f.NewPut(0, 100_000))
	knownbug.ExpectFailure(t, "bug-large-write-needs-two-syncs", err)
}
