package sim_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// One node is down from before the first revocation until its tombstone has been dropped.
func TestRevokedTokensLeaveCapacityForNewOnes(t *testing.T) {
	t.Parallel()
	config := newConfig()
	config.NodeCount = 3
	f := startFixture(t, config)
	revoked, created := wire.Token{Hash: wire.Digest{1}, Roles: wire.RoleWrite}, wire.Token{Hash: wire.Digest{2}, Roles: wire.RoleWrite}
	firstHash := wire.Digest(sha256.Sum256([]byte("simulator")))
	isAccepted := func(node wire.NodeID, hash wire.Digest) bool {
		_, err := runCall(f, node, func(operations api.Operations, done func(wire.Token, error)) {
			operations.Authorize(hash, wire.RoleWrite, done)
		})
		f.require(err == nil || errors.Is(err, api.ErrUnauthenticated), "Authorize returned %v at node %d", err, node)
		return err == nil
	}
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{revoked}})
	f.RunFor(5 * time.Second)
	f.require(isAccepted(2, revoked.Hash) && isAccepted(2, firstHash), "node 2 lacks a token before its revocation")
	f.Crash(2)
	f.updateCatalog(api.CatalogUpdate{DeleteTokens: []wire.Digest{revoked.Hash, firstHash}})
	for batch := range 80 {
		hashes := make([]wire.Digest, 10_000)
		for index := range hashes {
			binary.BigEndian.PutUint64(hashes[index][:], uint64(batch*len(hashes)+index))
		}
		f.updateCatalog(api.CatalogUpdate{DeleteTokens: hashes})
	}
	// As in an action, the node reads the current catalog before it checks the capacity.
	_, err := runCall(f, f.getLeader(), func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	f.require(err == nil, "GetCatalog returned %v", err)
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{created}})
	f.Restart(2)
	f.RunFor(30 * time.Second)
	f.restartAll()
	for _, node := range f.ListNodes() {
		f.require(isAccepted(node, created.Hash) && !isAccepted(node, revoked.Hash) && !isAccepted(node, firstHash), "node %d accepts the wrong tokens", node)
		catalog, _ := runCall(f, node, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(false, done) })
		hashes := slices.Collect(maps.Keys(maps.Collect(catalog.History.VisitRevokedTokens)))
		f.require(!slices.Contains(hashes, revoked.Hash) && len(hashes) > 700_000, "node %d has %d tombstones, expected all but the oldest", node, len(hashes))
	}
}

// Large tokens stand for many small ones.
func TestTokenReplacementsLeaveCapacityForTheAuditLog(t *testing.T) {
	config := newConfig()
	config.NodeCount = 1
	f := startFixture(t, config)
	var sequence byte
	for size := 1 << 20; size >= 16 && sequence < 200; sequence++ {
		f.readCurrentCatalog()
		token := wire.Token{Hash: wire.Digest{1, sequence}, Issuer: strings.Repeat("i", size)}
		_, err := runCall(f, 0, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{token}, DeleteTokens: []wire.Digest{{2}}}, done)
		})
		if f.require(err == nil || errors.Is(err, api.ErrShardFull), "the replacement returned %v", err); err != nil {
			size /= 2
		}
	}
	f.updateCatalog(api.CatalogUpdate{AuditEntry: make([]byte, 1024)})
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{{Hash: wire.Digest{3}}}, DeleteTokens: []wire.Digest{{1, 0}}})
}
