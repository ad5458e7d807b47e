package sim_test

import (
	"strconv"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
)

func TestAuditLogIsBoundedOrderedAndDurable(t *testing.T) {
	const evictedCount = 3
	f := startFixture(t, newConfig())
	for sequence := range catalogtable.AuditCapacity + evictedCount {
		f.updateCatalog(api.CatalogUpdate{AuditEntry: []byte(strconv.Itoa(sequence))})
	}
	f.restartAll()
	catalog, err := runCall(f, 0, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	f.require(err == nil, "GetCatalog: %v", err)
	log := catalog.GetAuditLog()
	f.require(len(log.Entries) == catalogtable.AuditCapacity && log.EvictedCount == evictedCount, "got %d entries and %d evictions", len(log.Entries), log.EvictedCount)
	for position, entry := range log.Entries {
		f.require(string(entry) == strconv.Itoa(position+evictedCount), "entry %d is %q", position, entry)
	}
}
