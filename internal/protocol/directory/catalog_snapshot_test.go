package directory

import (
	"slices"
	"strconv"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func applyUpdate(catalog *Catalog, update api.CatalogUpdate) {
	for _, record := range EncodeUpdate(update) {
		catalog.records.Set(record.Key, record)
	}
}

// newCatalogWithTokens returns the tokens in the order of their hashes.
func newCatalogWithTokens(tokenCount int) (*Catalog, []wire.Token) {
	catalog, tokens := &Catalog{Roster: &Roster{}}, make([]wire.Token, tokenCount)
	for index := range tokens {
		tokens[index] = wire.Token{Hash: wire.Digest{byte(index >> 8), byte(index)}, Holder: strconv.Itoa(index)}
	}
	applyUpdate(catalog, api.CatalogUpdate{PutTokens: tokens})
	return catalog, tokens
}

func TestSnapshotDecodesNoToken(t *testing.T) {
	catalog, _ := newCatalogWithTokens(1000)
	if allocationCount := testing.AllocsPerRun(10, func() { catalog.GetSnapshot() }); allocationCount > 4 {
		t.Errorf("a snapshot of 1,000 tokens made %v allocations, expected at most 4", allocationCount)
	}
}

func TestSnapshotIgnoresConcurrentRevocations(t *testing.T) {
	catalog, tokens := newCatalogWithTokens(1000)
	snapshot, concurrentResult := catalog.GetSnapshot(), make(chan []wire.Token)
	go func() { concurrentResult <- slices.Collect(snapshot.Tokens) }()
	for _, token := range tokens[:500] {
		applyUpdate(catalog, api.CatalogUpdate{DeleteTokens: []wire.Digest{token.Hash}})
	}
	if !slices.Equal(<-concurrentResult, tokens) || !slices.Equal(slices.Collect(snapshot.Tokens), tokens) {
		t.Error("the revocations changed an earlier snapshot")
	}
	if remaining := slices.Collect(catalog.GetSnapshot().Tokens); !slices.Equal(remaining, tokens[500:]) {
		t.Errorf("a later snapshot has %d tokens, expected the last 500", len(remaining))
	}
}
