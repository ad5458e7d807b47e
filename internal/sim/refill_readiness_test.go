package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestOldDiskIsReadyOnlyAfterItsRefill(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	node := f.getNonMembers()[0]
	image := f.SaveDiskImage(node)
	writes := f.putKeys(30, objectSize)
	f.RestoreDiskImage(node, image)
	f.SetLayoutFrozen(false)
	// The second process finds its copy sequence current, and knows of the refill only from its disk.
	for range 2 {
		f.Restart(node)
		isReady := f.RunUntil(func() bool { return f.GetNode(node).GetNodeStatus().IsReady }, 4*time.Second)
		f.require(!isReady, "node %d is ready before its refill", node)
	}
	f.pollUntil("readiness", func() bool { return f.getReport(node).IsReady })
	f.requireListedCopies(writes, 10)
}

// startFeedRefill empties the disk of a node, and drops the replies with a value that only the change feed refers to.
func startFeedRefill(t *testing.T) (f *fixture, node wire.NodeID, superseded *sim.Write, blocked *rule) {
	config := newCopiesConfig(10)
	config.Tuning.SkipsValueRetention, config.Settings.FeedRetention = false, 3*time.Minute
	f = startFixture(t, config)
	superseded, node = f.save(f.NewPut(0, objectSize)), f.getNonMembers()[0]
	f.save(f.NewPut(0, objectSize))
	blocked = dropMessages(f, func(_ message, reply *wire.GetReply) bool {
		return string(reply.Data) == string(superseded.Request.Value)
	})
	f.WipeDisk(node)
	f.Restart(node)
	f.waitForMessage("the fetch of the superseded value", blocked)
	f.require(!f.getReport(node).IsReady, "node %d is ready during the refill of the feed", node)
	return f, node, superseded, blocked
}

func TestRefillOfTheFeedRepeatsAnUnreachableValue(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			f, node, superseded, blocked := startFeedRefill(t)
			if isRestarted {
				f.syncDisks([]wire.NodeID{node})
				f.Restart(node)
			}
			f.RunFor(time.Minute)
			report := f.getReport(node)
			f.require(len(report.RefillingShards) > 0 && report.IsReady, "report = %+v, expected a ready node with a stalled refill", report)
			f.removeRules(blocked)
			f.pollUntil("the refill", func() bool { return len(f.getReport(node).RefillingShards) == 0 })
			f.require(len(f.listNodesWithValue(superseded)) == 10, "nodes %v have the superseded value, expected all", f.listNodesWithValue(superseded))
		})
	}
}

func TestRefillOfTheFeedEndsOnceAnUnreachableValueHasExpired(t *testing.T) {
	f, node, _, _ := startFeedRefill(t)
	f.SetLayoutFrozen(false)
	f.RunFor(4 * time.Minute)
	f.pollUntil("the refill", func() bool { return len(f.getReport(node).RefillingShards) == 0 })
}

func TestRefillOfTheFeedSkipsALostValue(t *testing.T) {
	f, node, superseded, blocked := startFeedRefill(t)
	for _, holder := range f.listNodesWithValue(superseded) {
		image := f.SaveDiskImage(holder)
		for _, key := range image.ListKeys(sim.ObjectKeyPrefix) {
			if stored, _ := image.Get(key); string(stored) == string(superseded.Request.Value) {
				f.FlipBit(holder, key)
			}
		}
	}
	f.removeRules(blocked)
	f.pollUntil("the refill", func() bool { return len(f.getReport(node).RefillingShards) == 0 })
}
