package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestClusterCreatedByAFastClockAcceptsWrites(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 10} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			config := newConfig()
			config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount = nodeCount, 0, 0
			config.GetInitialRecords = func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
				genesis.CreatedAt = genesis.CreatedAt.Add(time.Hour)
				return nil
			}
			f := newFixture(t, config)
			f.stepClocks(time.Hour, f.ListNodes()[nodeCount-nodeCount/3:]...)
			f.require(f.runUntilReady(0, time.Minute), "node 0 is not ready")
			f.requireValues(f.putKeys(3, 10))
			f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{{Hash: wire.Digest{1}, Roles: wire.AllRoles}}})
		})
	}
}
