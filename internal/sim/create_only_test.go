package sim_test

import (
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// The group is large enough for a relay to merge the writes.
func TestOneOfConcurrentCreateOnlyWritesIsSaved(t *testing.T) {
	config := newConfig()
	config.Tuning.GroupSize = 9
	f := startFixture(t, config)
	token := wire.Token{Hash: wire.Digest{1}, Roles: wire.RoleWrite, IsCreateOnly: true}
	_, err := runCall(f, 0, func(operations api.Operations, done func(wire.Version, error)) {
		operations.UpdateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{token}}, done)
	})
	f.require(err == nil, "the creation of the token returned %v", err)

	var saved []*sim.Write
	pendingCount := 0
	for _, via := range f.ListNodes() {
		write := f.NewPut(0, inlineSize).RequireAbsence()
		write.Request.TokenHash = token.Hash
		pendingCount++
		f.StartAttempt(via, write, func(_ api.WriteResult, err error) {
			if pendingCount--; err == nil {
				saved = append(saved, write)
			}
		})
	}
	f.waitUntil("the writes", func() bool { return pendingCount == 0 })
	f.require(len(saved) == 1, "%d writes were saved, expected 1", len(saved))

	for _, write := range []*sim.Write{f.NewPut(0, inlineSize), f.NewDelete(0)} {
		write.Request.TokenHash = token.Hash
		_, err := f.Attempt(0, write)
		f.require(errors.Is(err, api.ErrForbidden), "an unconditional write returned %v, expected ErrForbidden", err)
	}
	_, err = runCall(f, 0, func(operations api.Operations, done func(api.ImportResult, error)) {
		operations.Import(api.ImportRequest{TokenHash: token.Hash, Entries: []api.ImportEntry{{Key: saved[0].Request.Key}}}, done)
	})
	f.require(errors.Is(err, api.ErrForbidden), "an import without IfAbsent returned %v, expected ErrForbidden", err)
	f.requireValueOnAllNodes(saved[0])
}
