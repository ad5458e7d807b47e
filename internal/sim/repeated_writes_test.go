package sim

import "testing"

func TestRepeatedWritesDeleteNoCurrentValue(t *testing.T) {
	report := runSeeds(t, firstRepetitionSeed, quickSeedCount/2, Options{})
	for _, kind := range []string{repeatedWriteCount, lowDiskCount, delayedSwapCount, lateDuplicateCount} {
		if report.FaultCounts[kind] == 0 {
			t.Errorf("the count of %s is zero", kind)
		}
	}
}
