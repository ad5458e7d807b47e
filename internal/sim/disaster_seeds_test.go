package sim

import "testing"

func TestDisasterSeeds(t *testing.T) {
	counts := runSeeds(t, firstDisasterSeed, quickSeedCount/2, Options{}).FaultCounts
	for _, kind := range []string{waiverCount, systemShardLossCount, writeWithoutSystemShardCount} {
		if counts[kind] == 0 {
			t.Errorf("the count of %s is 0", kind)
		}
	}
}
