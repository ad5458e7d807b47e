package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestDamagedCopiesAreReplacedInALargeCluster(t *testing.T) {
	for _, detector := range []string{"start", "read"} {
		t.Run(detector, func(t *testing.T) {
			f := startFixture(t, newCopiesConfig(10))
			writes, node := f.putKeys(40, objectSize), f.getNonMembers()[0]
			f.RunFor(time.Minute)
			for _, key := range f.SaveDiskImage(node).ListKeys(sim.ObjectKeyPrefix) {
				f.FlipBit(node, key)
			}
			if view := f.getView(); detector == "start" {
				f.Restart(node)
			} else {
				page := view.Pages[0].Object
				reply := f.sendRequest(node, &wire.GetRequest{Object: wire.ObjectID{Shard: view.Shard, Epoch: page.Epoch, Seed: page.Seed}, Digest: page.Digest})
				f.require(isRefusal(reply, wire.RefusalMissingCopy), "the read of a damaged copy returned %+v", reply)
			}
			f.pollUntil("the refill", func() bool { return !f.getReport(node).IsRefilling })
			f.requireListedCopies(writes, 10)
		})
	}
}

func TestEmptyDiskIsNotReadyWhileItsOwnFaultStopsTheRefill(t *testing.T) {
	for _, fault := range []string{"partition", "low disk"} {
		t.Run(fault, func(t *testing.T) {
			f := startFixture(t, newCopiesConfig(10))
			writes, node := f.putKeys(30, objectSize), f.getNonMembers()[0]
			f.WipeDisk(node)
			disk := f.GetMachine(node).Disk
			if fault == "partition" {
				f.Isolate(node)
			} else {
				disk.SpaceLevel = env.SpaceLow
			}
			f.Restart(node)
			f.SetLayoutFrozen(false)
			f.RunFor(time.Minute)
			f.Heal()
			// Slow syncs make the refill end after the other conditions of readiness hold.
			disk.SpaceLevel, disk.Conditions.SyncLatency.Min, disk.Conditions.SyncLatency.Max = env.SpaceSufficient, 2*time.Second, 3*time.Second
			f.pollUntil("readiness", func() bool { return f.GetNode(node).GetNodeStatus().IsReady })
			f.requireListedCopies(writes, 9)
		})
	}
}
