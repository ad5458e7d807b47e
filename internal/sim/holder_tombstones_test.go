package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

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
	f.require(err == nil, "UpdateCatalog returned %v", err)
}

func TestFullCatalogAcceptsTheRevocationOfOneHolderAtATime(t *testing.T) {
	config := newConfig()
	config.NodeCount = 1
	f := startFixture(t, config)
	// No token that a request creates is smaller.
	smallest := wire.Token{Hash: wire.Digest{2}, Holder: strings.Repeat("\ufdfa", 2), Issuer: "i", CreatedAt: wire.NewTimestamp(f.GetWallTime())}
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{smallest}})
	for index := range byte(40) {
		f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{{Hash: wire.Digest{1, index}, Issuer: strings.Repeat("i", 1<<20)}}})
	}
	holderCount := 0
	for batchSize := 1 << 15; batchSize > 0; batchSize /= 2 {
		var revocation api.CatalogUpdate
		for range batchSize {
			holderCount++
			revocation.Subjects = append(revocation.Subjects, fmt.Sprintf("holder/%010d", holderCount))
		}
		f.readCurrentCatalog()
		_, err := runCall(f, 0, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(revocation, done)
		})
		f.require(errors.Is(err, api.ErrShardFull) || err == nil && batchSize < 1<<15, "the revocation of %d holders returned %v", batchSize, err)
	}
	f.readCurrentCatalog()
	f.updateCatalog(api.CatalogUpdate{DeleteTokens: []wire.Digest{smallest.Hash}, Subjects: []string{"holder/" + norm.NFKC.String(smallest.Holder)}})
}
