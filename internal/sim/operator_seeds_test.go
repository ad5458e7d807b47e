package sim

import (
	"io"
	"testing"
)

func TestRosterChangesAndResetsUnderFaults(t *testing.T) {
	counts := runSeeds(t, firstOperatorSeed, quickSeedCount, Options{}).FaultCounts
	for _, kind := range []string{
		additionCount, removalCount, replacementCount, addressReplacementCount, cancelledDrainCount, zoneChangeCount,
		keptStateResetCount, emptyStateResetCount, runningGroupResetCount, auditedCopyCount,
		"recovery_waiver", "copy_in_damaged_block", "truncated_log", "old_snapshot", "empty_disk", "unreadable_disk", "full_disk", "stalled_disk",
	} {
		if counts[kind] == 0 {
			t.Errorf("the count of %s is 0 after %d seeds", kind, quickSeedCount)
		}
	}
}

func TestOperatorSeedDeterminesTraceHash(t *testing.T) {
	t.Parallel()
	for seed := uint64(firstOperatorSeed); seed < firstOperatorSeed+4; seed++ {
		original, _ := runSeedInBubble(t, seed, Options{})
		if replay, _ := runSeedInBubble(t, seed, Options{Trace: io.Discard}); replay.TraceHash != original.TraceHash {
			t.Errorf("seed %d has trace hash %x, and %x in a traced replay", seed, original.TraceHash, replay.TraceHash)
		}
	}
}
