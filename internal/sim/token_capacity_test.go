package sim_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// Every update is planned before the first one commits, and the catalog has capacity for one of them.
func TestConcurrentTokenUpdatesShareTheCatalogLimit(t *testing.T) {
	for _, deletedHashes := range [][]wire.Digest{nil, {{3}}} {
		t.Run(fmt.Sprintf("deletions=%d", len(deletedHashes)), func(t *testing.T) {
			config := newConfig()
			config.NodeCount = 1
			f := startFixture(t, config)
			issuer := strings.Repeat("i", 1<<20)
			for index := range byte(40) {
				f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{{Hash: wire.Digest{1, index}, Issuer: issuer}}})
			}
			f.readCurrentCatalog()
			newUpdateCall := func(index int) func(api.Operations, func(wire.Version, error)) {
				token := wire.Token{Hash: wire.Digest{2, byte(index)}, Issuer: issuer[:900<<10]}
				return func(operations api.Operations, done func(wire.Version, error)) {
					operations.UpdateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{token}, DeleteTokens: deletedHashes}, done)
				}
			}
			calls, commitCount := make([]future[wire.Version], 4), 0
			for index := range calls {
				sim.StartCall(f.Cluster, 0, newUpdateCall(index), calls[index].complete)
			}
			for index := range calls {
				if _, err := calls[index].wait(f); err == nil {
					commitCount++
				} else {
					f.require(errors.Is(err, api.ErrPreconditionFailed), "update %d returned %v, expected a conflict", index, err)
				}
			}
			f.require(commitCount == 1, "%d updates committed, expected 1", commitCount)
			f.readCurrentCatalog()
			_, err := runCall(f, 0, newUpdateCall(len(calls)))
			f.require(errors.Is(err, api.ErrShardFull), "the retry returned %v, expected ErrShardFull", err)
		})
	}
}

func TestMemoryLimitBoundsTheTokens(t *testing.T) {
	const batchSize, minCount, maxCount = 2000, 40_000, 50_000
	config := newConfig()
	config.NodeCount, config.MemoryLimit, config.Settings.EpochDuration = 1, 128<<20, time.Hour
	f, tokenCount := startFixture(t, config), 0
	var update api.CatalogUpdate
	for err := error(nil); !errors.Is(err, api.ErrShardFull); {
		f.require(err == nil && tokenCount <= maxCount, "the catalog has %d tokens, and the last creation returned %v", tokenCount, err)
		tokenCount, update.PutTokens = tokenCount+len(update.PutTokens), nil
		for index := range batchSize {
			hash := wire.Digest(sha256.Sum256(fmt.Append(nil, tokenCount+index)))
			update.PutTokens = append(update.PutTokens, wire.Token{
				Hash: hash, Roles: wire.RoleWrite, Prefix: "newsroom.example.org/", Holder: "editor@newsroom.example.org", Issuer: "operator@example.org",
				CreatedAt: f.Genesis.CreatedAt, Ancestors: "0123456789abcdef", AncestorLineages: "0123456789abcdef",
			})
		}
		f.readCurrentCatalog()
		_, err = runCall(f, 0, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(update, done)
		})
	}
	f.require(tokenCount >= minCount, "the catalog was full at %d tokens", tokenCount)
	// The replacement of a token, as in an offboarding, still works.
	f.updateCatalog(api.CatalogUpdate{PutTokens: update.PutTokens, DeleteTokens: []wire.Digest{sha256.Sum256([]byte("0"))}})
}

func TestSuccessorWithTheSameMemoryLimitImportsAFullCatalog(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.MemoryLimit, config.Settings.EpochDuration = 1, 128<<20, time.Hour
	f := startFixture(t, config)
	const importerID = "fedcba9876543210"
	// Without the importer's fields, a creation of these tokens fits.
	tokens := make([]wire.Token, 42_000)
	for index := range tokens {
		tokens[index] = wire.Token{
			Hash: sha256.Sum256(fmt.Append(nil, index)), Roles: wire.RoleWrite, Prefix: "newsroom.example.org/", Holder: "editor@newsroom.example.org",
			Issuer: "operator@example.org", CreatedAt: f.Genesis.CreatedAt, Ancestors: "0123456789abcdef", AncestorLineages: "0123456789abcdef",
			LocalAncestors: importerID, LocalAncestorLineages: importerID, Importers: "cluster-init",
		}
	}
	// The second pass replaces each record, as a final import does.
	for range 2 {
		for batch := range slices.Chunk(tokens, 14_000) {
			f.readCurrentCatalog()
			f.updateCatalog(api.CatalogUpdate{PutTokens: batch, IsImport: true})
		}
	}
}

// At this memory_limit, 180,000 tombstones would fill the catalog by themselves.
func TestRevokedTokensLeaveCapacityAtASmallMemoryLimit(t *testing.T) {
	const batchSize, batchCount = 10_000, 20
	config := newConfig()
	config.NodeCount, config.MemoryLimit, config.Settings.EpochDuration = 1, 128<<20, time.Hour
	f := startFixture(t, config)
	for batch := range batchCount {
		var creation, revocation api.CatalogUpdate
		for index := range batchSize {
			hash := wire.Digest(sha256.Sum256(fmt.Append(nil, batch*batchSize+index)))
			creation.PutTokens = append(creation.PutTokens, wire.Token{Hash: hash, Roles: wire.RoleWrite, CreatedAt: f.Genesis.CreatedAt})
			revocation.DeleteTokens = append(revocation.DeleteTokens, hash)
		}
		f.readCurrentCatalog()
		f.updateCatalog(creation)
		f.updateCatalog(revocation)
	}
}
