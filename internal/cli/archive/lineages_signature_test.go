package archive

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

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
		if _, _, err := loadLineages(directory, key); !errors.Is(err, signing.ErrUnsigned) {
			t.Fatalf("%s: loadLineages returned %v, expected ErrUnsigned", name, err)
		}
		for range 2 {
			requireNoError(t, saveLineages(directory, client.TokenSnapshot{Tokens: []publicapi.TokenRecord{publicapi.NewTokenRecord(current)}}, key))
		}
		currentID, unsignedID := wire.GetTokenID(current.Hash), wire.GetTokenID(unsigned.Hash)
		for verificationKey, expectedIDs := range map[*signing.Key][]string{key: {currentID}, nil: {currentID, unsignedID}} {
			loaded, _, err := loadLineages(directory, verificationKey)
			if ids := slices.Sorted(maps.Keys(loaded)); err != nil || !slices.Equal(ids, expectedIDs) {
				t.Errorf("%s: loadLineages returned %v and %v, expected %v", name, ids, err, expectedIDs)
			}
		}
	}
}

func TestUndoInASuccessorListsARevokedWriterThatAnEarlierReleaseHasRecorded(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		stolen, imported := newToken(thief, wire.AllRoles, operator), newToken(newsroom, wire.RoleWrite, operator)
		a.tokens = []wire.Token{newToken(operator, wire.AllRoles)}
		a.startFollowing()
		since := time.Now()
		a.write(newsroom, "key", "forged")
		a.waitForFollower()
		records := []publicapi.TokenRecord{publicapi.NewTokenRecord(stolen), publicapi.NewTokenRecord(imported)}
		requireNoError(t, saveDocument(filepath.Join(a.directory, lineagesName), records))
		a.key = nil
		for isSuccessor, expected := range map[bool][]string{false: nil, true: {newsroom}} {
			result := a.requireUndo(UndoOptions{Since: since, IsSuccessor: isSuccessor}, !isSuccessor, map[string]UndoOutcome{})
			if !slices.Equal(result.UntracedTokenIDs, expected) {
				t.Errorf("with IsSuccessor=%t, got %+v, expected the untraced tokens %q", isSuccessor, result, expected)
			}
		}
	})
}
