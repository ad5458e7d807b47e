package directory

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRevokedTokensLeaveCapacityForNewOnes(t *testing.T) {
	var catalog Catalog
	for size := 0; size < index.MaxCatalogSize-reservedCatalogSize; {
		var hash wire.Digest
		binary.BigEndian.PutUint64(hash[:], uint64(size))
		tombstone := EncodeUpdate(api.CatalogUpdate{DeleteTokens: []wire.Digest{hash}})[0]
		catalog.records.Set(tombstone.Key, tombstone)
		size += index.GetRecordSize(&tombstone)
	}
	var violation error
	if !catalog.HasCapacityForTokens(EncodeUpdate(api.CatalogUpdate{PutTokens: []wire.Token{{}}})) {
		violation = errors.New("a catalog without a live token has no capacity for one")
	}
	knownbug.ExpectFailure(t, "bug-token-tombstones", violation)
}
