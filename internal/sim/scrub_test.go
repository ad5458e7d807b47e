package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// The pages span several batches, and one value is unreachable at first.
func TestStartReplacesDamagedCopiesInASmallCluster(t *testing.T) {
	const nodeCount = 5
	config := newCopiesConfig(nodeCount)
	config.Settings.IsRelocationPaused = true
	f := startFixture(t, config)
	writes := f.putKeys(400, objectSize)
	f.RunFor(time.Second)
	f.require(f.getStatus().PageCount > 32, "the shard has %d pages, expected more than one batch", f.getStatus().PageCount)
	node := excludeNodes(f.ListNodes(), f.getLeader())[0]
	f.Crash(node)
	for _, key := range f.SaveDiskImage(node).ListKeys(sim.ObjectKeyPrefix) {
		f.FlipBit(node, key)
	}
	blocked := dropMessages(f, func(_ message, reply *wire.GetReply) bool { return slices.Equal(reply.Data, writes[0].Request.Value) })
	f.Restart(node)
	f.SetLayoutFrozen(false)
	f.RunFor(20 * time.Second)
	f.require(f.getReport(node).IsRefilling, "node %d reports all of its copies while one is damaged", node)
	f.removeRules(blocked)
	f.pollUntil("the scrub", func() bool { return !f.getReport(node).IsRefilling })
	f.requireListedCopies(writes, nodeCount)
}
