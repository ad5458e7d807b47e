package manage

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestAuditFailsOnlyIfEvictionsAreWithinThePeriod(t *testing.T) {
	s := &session{progress: io.Discard}
	log := adminapi.ClusterAuditLog{Entries: []adminapi.AuditEntry{{Time: time.Now().Add(-time.Hour)}}, EvictedEntryCount: 1}
	for since, isIncomplete := range map[time.Duration]bool{0: true, 2 * time.Hour: true, time.Minute: false} {
		if err := s.reportAuditCoverage(log, since); (err != nil) != isIncomplete {
			t.Errorf("--since %v returned %v", since, err)
		}
	}
}

func TestStartedEntryNeverHidesAnOutcome(t *testing.T) {
	merged := mergeAuditEntries([]adminapi.AuditEntry{
		{ID: "a", Outcome: adminapi.AuditSucceeded}, {ID: "a", Outcome: adminapi.AuditStarted}, {ID: "b", Outcome: adminapi.AuditStarted},
	})
	if expected := []adminapi.AuditEntry{{ID: "a", Outcome: adminapi.AuditSucceeded}, {ID: "b", Outcome: adminapi.AuditUnknown}}; !slices.Equal(merged, expected) {
		t.Errorf("got %+v, expected %+v", merged, expected)
	}
}
