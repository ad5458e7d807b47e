package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestFullWriteQueueStopsGrowingUntilTheSyncReturns(t *testing.T) {
	const syncLatency, maxPendingWriteCount = 2 * time.Minute, 8
	for nodeIndex := range 3 {
		f := startFixture(t, newThreeNodeConfig())
		stalledNode, healthyNode := f.ListNodes()[nodeIndex], f.ListNodes()[(nodeIndex+1)%3]
		disk := f.GetMachine(stalledNode).Disk
		conditions := disk.Conditions
		disk.MaxPendingWriteCount, disk.Conditions.SyncLatency = maxPendingWriteCount, simenv.Latency{Min: syncLatency, Max: syncLatency}
		for range 60 {
			_, err := f.Attempt(healthyNode, f.NewPut(0, 8000))
			f.require(err == nil, "a write through node %d returned %v", healthyNode, err)
			f.RunFor(time.Second)
		}
		_, err := f.Attempt(stalledNode, f.NewPut(0, 8000))
		f.require(err != nil, "node %d saved a write while its queue was full", stalledNode)
		f.require(disk.CountPendingWrites() <= 2*maxPendingWriteCount, "node %d has %d pending writes", stalledNode, disk.CountPendingWrites())

		disk.Conditions, disk.MaxPendingWriteCount = conditions, 4*maxPendingWriteCount
		f.RunFor(syncLatency)
		f.GetMachine(healthyNode).Crash()
		f.RunFor(5 * time.Second)
		_, err = f.Attempt(stalledNode, f.NewPut(0, 8000))
		f.require(err == nil, "after the sync, a write that needs node %d returned %v", stalledNode, err)
	}
}
