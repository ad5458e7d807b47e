package manage

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestReplacementNeedsCountedCopiesOrAnAcceptedLoss(t *testing.T) {
	for name, test := range map[string]struct {
		reachableCount, pagesPerSecond int
		acceptsDataLoss                bool
		expectedError                  string
	}{
		"count ends":                     {2, 1, false, ""},
		"count stalls":                   {2, 0, false, "--accept-data-loss"},
		"loss is accepted":               {2, 0, true, ""},
		"reachable node is never waived": {3, 0, true, "have not been counted"},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			err := (&session{progress: io.Discard}).waitUntilReplaceable(t.Context(), []wire.NodeID{2}, test.acceptsDataLoss, func() (adminapi.ClusterStatus, error) {
				status := newStatusWithZones("aaa", test.reachableCount)
				uncountedCount := max(0, 100-test.pagesPerSecond*int(time.Since(startedAt).Seconds()))
				status.Shards = []adminapi.ShardStatus{{IsAvailable: true, Copies: adminapi.CopySummary{UncountedPageCount: uncountedCount}}}
				return status, nil
			})
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s: got %v, expected %q", name, err, test.expectedError)
			}
		})
	}
}
