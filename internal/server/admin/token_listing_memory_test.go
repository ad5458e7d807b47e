package admin

import (
	"runtime"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// tokenListBackend answers only GetCatalog.
type tokenListBackend struct {
	api.Operations
	tokens []wire.Token
}

func (backend tokenListBackend) Submit(task func(api.Operations)) { task(backend) }

func (backend tokenListBackend) GetCatalog(_ bool, done func(api.Catalog, error)) {
	done(api.Catalog{Tokens: slices.Values(backend.tokens)}, nil)
}

func TestListingOfOneTokenDoesNotCopyTheCatalog(t *testing.T) {
	const tokenCount, maxAllocatedBytes = 40_000, 1 << 20
	actor := wire.Token{Roles: wire.RoleAdmin, Prefix: "newsroom/"}
	tokens := append(slices.Repeat([]wire.Token{{Roles: wire.RoleWrite, Prefix: "other/"}}, tokenCount), actor)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	list, err := (&Service{Backend: tokenListBackend{tokens: tokens}}).ListTokens(t.Context(), actor)
	runtime.ReadMemStats(&after)
	if err != nil || len(list.Tokens) != 1 {
		t.Fatalf("listed %d tokens with error %v, expected 1", len(list.Tokens), err)
	}
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
		t.Errorf("the listing of 1 of %d tokens allocated %d bytes", len(tokens), allocatedBytes)
	}
}

func TestListingOfAFullCatalogFitsASmallMemoryLimit(t *testing.T) {
	const tokenCount, memoryLimit = 200_000, 128 << 20
	service := &Service{Backend: tokenListBackend{tokens: slices.Repeat([]wire.Token{{Roles: wire.RoleWrite, Prefix: "room/"}}, tokenCount)}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if _, err := service.ListTokens(t.Context(), rootToken); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > memoryLimit {
		t.Errorf("the listing of %d tokens allocated %d bytes", tokenCount, allocatedBytes)
	}
}
