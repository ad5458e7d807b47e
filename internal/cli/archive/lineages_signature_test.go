package archive

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestFollowerDoesNotVouchForLineagesThatItHasNotSigned(t *testing.T) {
	current, unsigned := wire.Token{Hash: wire.Digest{1}}, wire.Token{Hash: wire.Digest{2}}
	unsignedRecords := []publicapi.TokenRecord{publicapi.NewTokenRecord(unsigned)}
	for name, document := range map[string]any{"earlier release": unsignedRecords, "edit": lineagesDocument{Tokens: unsignedRecords}} {
		directory, key := t.TempDir(), newTestKey(1)
		requireNoError(t, saveDocument(filepath.Join(directory, lineagesName), document))
		if _, err := loadLineages(directory, key); !errors.Is(err, signing.ErrUnsigned) {
			t.Fatalf("%s: loadLineages returned %v, expected ErrUnsigned", name, err)
		}
		for range 2 {
			requireNoError(t, saveLineages(directory, client.TokenSnapshot{Tokens: []publicapi.TokenRecord{publicapi.NewTokenRecord(current)}}, key))
		}
		currentID, unsignedID := wire.GetTokenID(current.Hash), wire.GetTokenID(unsigned.Hash)
		for verificationKey, expectedIDs := range map[*signing.Key][]string{key: {currentID}, nil: {currentID, unsignedID}} {
			loaded, err := loadLineages(directory, verificationKey)
			if ids := slices.Sorted(maps.Keys(loaded)); err != nil || !slices.Equal(ids, expectedIDs) {
				t.Errorf("%s: loadLineages returned %v and %v, expected %v", name, ids, err, expectedIDs)
			}
		}
	}
}
