package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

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
