package catalogtable

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestAuditFloodThroughManyTokensDisplacesOnlyItsOwnEntries(t *testing.T) {
	table, ring := newEmptyTable(), AuditRing{AuditKeyPrefix, 64}
	appendEntry := func(path string) {
		table.version++
		for _, record := range table.getAuditRecords([]byte("{}"+AuditOwnerSeparator+path), ring) {
			record.Version = table.version
			table.records.StoreRecord(&record)
		}
	}
	const expectedCount = 6
	for range expectedCount / 2 {
		appendEntry("root token.create")
		appendEntry("root colleague node.add")
	}
	for sequence := range 1000 {
		appendEntry(fmt.Sprintf("root contractor child-%d token.create", sequence))
	}
	keptCount, totalCount := 0, 0
	table.records.VisitRecords("", "", func(record *wire.Record) {
		if strings.HasPrefix(record.Key, ring.GetOverflow().KeyPrefix) {
			if totalCount++; !strings.Contains(string(record.Inline), "contractor") {
				keptCount++
			}
		}
	})
	if keptCount != expectedCount || totalCount != 16 {
		t.Errorf("%d of %d overflow entries belong to others, expected %d of 16", keptCount, totalCount, expectedCount)
	}
}
