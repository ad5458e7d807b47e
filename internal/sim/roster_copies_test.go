package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCopiesAreCountedDuringAPause(t *testing.T) {
	config := newCopiesConfig(10)
	config.Settings.IsRelocationPaused = true
	f := startFixture(t, config)
	f.putKeys(30, objectSize)
	f.updateCatalog(api.CatalogUpdate{EndAbsences: []wire.NodeID{0}})
	f.RunFor(10 * time.Second)
	f.require(f.getStatus().Copies.UncountedPageCount > 0, "no page is uncounted after the change")
	f.SetLayoutFrozen(false)
	f.pollUntil("the count", func() bool { return f.getStatus().Copies.UncountedPageCount == 0 })
}

// Zone a has 4 of 10 nodes, and only one node outside it answers probes.
func TestNoZoneGetsAMajorityOfAGroup(t *testing.T) {
	f := startFixture(t, newConfig())
	nodes := slices.Clone(f.Genesis.Nodes)
	for id, zone := range "aaaabbbccc" {
		nodes[id].Zone = string(zone)
	}
	f.updateCatalog(api.CatalogUpdate{PutNodes: nodes})
	f.RunFor(10 * time.Second)
	for _, node := range f.ListNodes()[5:] {
		f.GetMachine(node).Disk.IsOverloaded = true
	}
	epoch := f.getEpoch()
	f.SetLayoutFrozen(false)
	f.RunFor(10 * time.Second)
	f.require(f.getEpoch() == epoch || len(excludeNodes(f.getMembers(), 0, 1, 2, 3)) >= 3, "the shard rotated to %v", f.getMembers())
	f.GetMachine(5).Disk.IsOverloaded, f.GetMachine(7).Disk.IsOverloaded = false, false
	f.rotate(1)
	f.require(len(excludeNodes(f.getMembers(), 0, 1, 2, 3)) >= 3, "the shard rotated to %v", f.getMembers())
}
