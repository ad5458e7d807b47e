package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCatalogChangeConflictsOnlyWithWhatItMayHaveRead(t *testing.T) {
	for key, expected := range map[string]bool{
		"absence/1": true, "node/1": true, "settings": true, "subject/all-keys": true, "subject/pause": true, "unknown": true,
		"token/own": true, "subject/holder/OWN": true, "token/other": false, "subject/holder/OTHER": false, "audit/": false,
	} {
		state := NewGenesisState(wire.SystemShard, nil, 0, DefaultResultRetention)
		change := &wire.CatalogChange{
			ID: wire.WriteID{1}, PlannedVersion: state.Metadata.Version, ChecksConflicts: true,
			Records: []wire.Record{{Key: "token/own"}}, DependencyKeys: []string{"subject/holder/OWN"},
		}
		state.applyCatalogChange(&wire.CatalogChange{ID: wire.WriteID{2}, Records: []wire.Record{{Key: key, IsTombstone: true}}})
		if status := state.applyCatalogChange(change).Status; (status == wire.StatusPreconditionFailed) != expected {
			t.Errorf("after a change of %q, the status is %d, expected a conflict: %t", key, status, expected)
		}
	}
}

func TestSizeLimitAdmitsAnAuditEntryInAFullCatalog(t *testing.T) {
	for sizeLimit, expected := range []wire.Status{wire.StatusFull, wire.StatusApplied} {
		state := NewGenesisState(wire.SystemShard, nil, 0, DefaultResultRetention)
		state.storeRecord(&wire.Record{Key: "token/large", Inline: make([]byte, MaxCatalogSize)})
		change := &wire.CatalogChange{ID: wire.WriteID{1}, AuditEntry: []byte("entry"), SizeLimit: sizeLimit}
		if status := state.applyCatalogChange(change).Status; status != expected {
			t.Errorf("with SizeLimit %d, the status is %d, expected %d", sizeLimit, status, expected)
		}
	}
}

func TestSizeLimitExcludesTheAuditLog(t *testing.T) {
	state := NewGenesisState(wire.SystemShard, nil, 0, DefaultResultRetention)
	state.applyCatalogChange(&wire.CatalogChange{ID: wire.WriteID{1}, AuditEntry: make([]byte, 1000), IsAuditEntryRestricted: true})
	for index, expected := range []wire.Status{wire.StatusApplied, wire.StatusPreconditionFailed} {
		records := []wire.Record{{Key: GetTokenKey(wire.Digest{byte(index)}), Inline: make([]byte, 600)}}
		if status := state.applyCatalogChange(&wire.CatalogChange{ID: wire.WriteID{2, byte(index)}, Records: records, SizeLimit: 1000}).Status; status != expected {
			t.Errorf("token %d has the status %d, expected %d", index, status, expected)
		}
	}
}
