package client

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestSortLeadingEntriesCopiesABoundedRun(t *testing.T) {
	entries, _ := newEqualSizeEntries(400, maxBatchSize/10)
	slices.Reverse(entries)
	run, isReordered := sortLeadingEntries(entries)
	if !isReordered || len(run) != 320 || run[0].Key != "0080" || run[319].Key != "0399" || entries[0].Key != "0399" {
		t.Errorf("the run has %d entries from %q, and the input starts with %q", len(run), run[0].Key, entries[0].Key)
	}
}

func TestFailedImportReportsOnlyLeadingEntries(t *testing.T) {
	for isReversed, expectedCount := range map[bool]int{false: 1, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			entries, _ := newEqualSizeEntries(4, maxBatchSize*2/3)
			if isReversed {
				slices.Reverse(entries)
			}
			network := startFakeNetwork(t, 1, func(received receivedRequest) behaviour {
				if received.index > 0 {
					return sendProblem(publicapi.ErrForbidden, "")
				}
				return respondAfter(millisecond, func(writer http.ResponseWriter, _ *http.Request) {
					fmt.Fprint(writer, `{"processed_count":1,"stored_count":1}`)
				})
			})
			result, err := network.client.Import(t.Context(), entries, ImportOptions{RestoreGeneration: 1})
			if !errors.Is(err, ErrForbidden) || result.ProcessedCount != expectedCount || result.StoredCount != expectedCount {
				t.Errorf("with isReversed %t, got %+v and %v, expected %d entries", isReversed, result, err, expectedCount)
			}
		})
	}
}
