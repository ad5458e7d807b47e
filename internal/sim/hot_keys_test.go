package sim_test

import (
	"fmt"
	"testing"
)

// Relays serve all reads of 7 keys, and few reads of 22, whose rates are just below the threshold for relays.
func TestEquallyHotKeysStayWithinLoadRatio(t *testing.T) {
	t.Parallel()
	for _, keyCount := range []int{7, 22} {
		t.Run(fmt.Sprint(keyCount, " keys"), func(t *testing.T) {
			t.Parallel()
			profile := readProfile{nodeCount: 256, keyCount: keyCount, storedKeyCount: keyCount, blockedShare: 0.1, seconds: loadWindowSeconds}
			if result := startReadRun(t, profile, 1).measureReads(); result.loadRatio < 1 || result.loadRatio > 4 {
				t.Errorf("got %v, expected a load ratio from 1 to 4", result)
			}
		})
	}
}
