package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestAuditFloodThroughManyTokensDisplacesOnlyItsOwnEntries(t *testing.T) {
	state, ring := NewGenesisState(wire.SystemShard, nil, 0, DefaultResultRetention), AuditRing{AuditKeyPrefix, 64}
	appendEntry := func(path string) {
		state.Metadata.Version++
		for _, record := range state.getAuditRecords([]byte("{}"+AuditOwnerSeparator+path), ring) {
			record.Version = state.Metadata.Version
			state.storeRecord(&record)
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
	state.visitRecent("", "", func(record *wire.Record) {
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
