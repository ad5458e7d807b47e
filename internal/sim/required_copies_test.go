package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Nodes 4 and 5 run, but count as absent until the end of an epoch. Node 3 is then the only one whose copies count.
func TestDrainKeepsItsHoldersUntilEnoughOthersHaveCopies(t *testing.T) {
	config := newCopiesConfig(6)
	config.Settings.EpochDuration = time.Minute
	f := startFixture(t, config)
	f.setDraining(true, 3, 4, 5)
	writes := f.putKeys(30, objectSize)
	update := api.CatalogUpdate{Settings: new(f.Config.Settings), StartAbsences: []wire.NodeID{4, 5}}
	update.Settings.RepairBefore = wire.NewTimestamp(f.GetWallTime())
	for _, node := range f.Genesis.Nodes {
		node.IsDraining = node.ID < 3
		update.PutNodes = append(update.PutNodes, node)
	}
	f.updateCatalog(update)
	f.RunFor(5 * time.Second)
	f.SetLayoutFrozen(false)
	f.RunFor(10 * time.Second)
	f.require(len(f.GetNode(3).GetNodeStatus().AbsentNodes) == 2, "the absences have ended")
	f.requireListedCopies(writes, 1, 0, 1, 2)
	f.requireListedCopies(writes, 2)

	f.RunFor(time.Minute)
	f.waitForRepairs()
	f.requireListedCopies(writes, 3, 0, 1, 2)
}
