package catalogtable

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCatalogChangeConflictsOnlyWithWhatItMayHaveRead(t *testing.T) {
	for key, expected := range map[string]bool{
		"absence/1": true, "node/1": true, "settings": true, "subject/all-keys": true, "subject/pause": true, "unknown": true,
		"token/own": true, "subject/holder/OWN": true, "token/other": false, "subject/holder/OTHER": false, "audit/": false,
	} {
		table := newEmptyTable()
		change := &wire.CatalogChange{
			PlannedVersion: table.version, ChecksConflicts: true,
			Records: []wire.Record{{Key: "token/own"}}, DependencyKeys: []string{"subject/holder/OWN"},
		}
		table.Apply(&wire.CatalogChange{Records: []wire.Record{{Key: key, IsTombstone: true}}})
		if status := table.Apply(change); (status == wire.StatusPreconditionFailed) != expected {
			t.Errorf("after a change of %q, the status is %d, expected a conflict: %t", key, status, expected)
		}
	}
}

func TestSizeLimitAdmitsAnAuditEntryInAFullCatalog(t *testing.T) {
	for sizeLimit, expected := range []wire.Status{wire.StatusFull, wire.StatusApplied} {
		table := newEmptyTable()
		table.records.StoreRecord(&wire.Record{Key: "token/large", Inline: make([]byte, MaxSize)})
		change := &wire.CatalogChange{AuditEntry: []byte("entry"), SizeLimit: sizeLimit}
		if status := table.Apply(change); status != expected {
			t.Errorf("with SizeLimit %d, the status is %d, expected %d", sizeLimit, status, expected)
		}
	}
}

func TestSizeLimitExcludesTheAuditLog(t *testing.T) {
	table := newEmptyTable()
	table.Apply(&wire.CatalogChange{AuditEntry: make([]byte, 1000), IsAuditEntryRestricted: true})
	for index, expected := range []wire.Status{wire.StatusApplied, wire.StatusPreconditionFailed} {
		records := []wire.Record{{Key: GetTokenKey(wire.Digest{byte(index)}), Inline: make([]byte, 600)}}
		if status := table.Apply(&wire.CatalogChange{Records: records, SizeLimit: 1000}); status != expected {
			t.Errorf("token %d has the status %d, expected %d", index, status, expected)
		}
	}
}
