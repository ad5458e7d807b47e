package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRevocationsByHolderLeaveCapacityForNewRecords(t *testing.T) {
	config := newConfig()
	config.NodeCount = 1
	f := startFixture(t, config)
	for index := range byte(39) {
		f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{{Hash: wire.Digest{1, index}, Issuer: strings.Repeat("i", 1<<20)}}})
	}
	var creation, revocation api.CatalogUpdate
	for index := range 4400 {
		// NFKC expands U+FDFA from 3 bytes to 33.
		token := wire.Token{Hash: wire.Digest{2, byte(index), byte(index >> 8)}, Holder: fmt.Sprint(strings.Repeat("\ufdfa", 65), index)}
		creation.PutTokens = append(creation.PutTokens, token)
		revocation.DeleteTokens = append(revocation.DeleteTokens, token.Hash)
		revocation.Subjects = append(revocation.Subjects, "holder/"+norm.NFKC.String(token.Holder))
	}
	f.updateCatalog(creation)
	for start := 0; start < len(revocation.Subjects); start += 400 {
		f.updateCatalog(api.CatalogUpdate{DeleteTokens: revocation.DeleteTokens[start : start+400], Subjects: revocation.Subjects[start : start+400]})
	}
	_, err := runCall(f, 0, func(operations api.Operations, done func(wire.Version, error)) {
		operations.UpdateCatalog(api.CatalogUpdate{Restore: &wire.Restore{MaxGeneration: 1}}, done)
	})
	f.require(err == nil || errors.Is(err, api.ErrShardFull), "UpdateCatalog returned %v, expected nil or ErrShardFull", err)
	knownbug.ExpectFailure(t, "bug-holder-tombstones-fill-catalog", err)
}
