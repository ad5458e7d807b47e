package admin

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// auditBackend has a catalog with log, and cannot update it.
type auditBackend struct {
	api.Operations
	log api.AuditLog
}

func (backend auditBackend) Submit(task func(api.Operations)) { task(backend) }

func (backend auditBackend) GetCatalog(_ bool, done func(api.Catalog, error)) {
	done(api.Catalog{GetAuditLog: func() api.AuditLog { return backend.log }}, nil)
}

func TestAuditCoverageDoesNotStartWithTheOutcomeOfASlowAction(t *testing.T) {
	start, log := testTime.ToTime(), api.AuditLog{EvictedCount: 2}
	for _, entry := range []adminapi.AuditEntry{
		{Time: start.Add(-time.Minute), Outcome: adminapi.AuditSucceeded},
		{Time: start, Outcome: adminapi.AuditStarted},
		{Time: start.Add(time.Minute), Outcome: adminapi.AuditStarted},
	} {
		encoded, err := encodeAuditEntry(entry)
		if err != nil {
			t.Fatal(err)
		}
		log.Entries = append(log.Entries, encoded)
	}
	result, err := (&Service{Backend: auditBackend{log: log}}).GetClusterAuditLog(t.Context(), rootToken)
	if err != nil || !result.CompleteSince.Equal(start) {
		t.Fatalf("got CompleteSince %v and %v, expected %v", result.CompleteSince, err, start)
	}
}
