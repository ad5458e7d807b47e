package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// growthLoad reads and writes the keys from firstKey on, through random nodes below nodeCount.
type growthLoad struct {
	firstKey  history.KeyIndex
	nodeCount int
	isStopped bool

	readCount, writeCount, errorCount int
}

func (l *growthLoad) scheduleOperations(f *fixture) {
	const keyCount, interval = 8, 50 * time.Millisecond
	countResult := func(successCount *int, err error) {
		if err != nil {
			l.errorCount++
		} else {
			*successCount++
		}
	}
	f.Schedule(interval, func() {
		if l.isStopped {
			return
		}
		key := l.firstKey + history.KeyIndex(f.Random.IntN(keyCount))
		f.StartAttempt(wire.NodeID(f.Random.IntN(l.nodeCount)), f.NewPut(key, objectSize), func(_ api.WriteResult, err error) { countResult(&l.writeCount, err) })
		f.StartGet(wire.NodeID(f.Random.IntN(l.nodeCount)), key, api.ReadRequest{}, func(_ api.ReadResult, err error) { countResult(&l.readCount, err) })
		l.scheduleOperations(f)
	})
}

// The roster grows from 16 to 256 nodes under load, with the default group size and copy count. Rotation
// must enlarge the groups, and relocation must spread each object over 16 nodes of the new roster.
func TestGroupsAndCopiesFollowRosterGrowth(t *testing.T) {
	const initialCount, finalCount, staticKeyCount = 16, 256, 12
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount, config.Tuning.RecentBudget = finalCount, 0, 0, 512
	f := newFixture(t, config)
	original, added, roster := f.ListNodes()[:initialCount], f.ListNodes()[initialCount:], f.Genesis.Nodes
	for _, node := range f.ListNodes() {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.Genesis.Nodes = roster[:initialCount]
	f.Restart(original...)
	f.RunFor(5 * time.Second)
	writes := f.putKeys(staticKeyCount, index.DefaultFreshValueSize+1)
	load := &growthLoad{firstKey: staticKeyCount, nodeCount: initialCount}
	load.scheduleOperations(f)
	f.RunFor(time.Second)
	f.requireGroupSizes(initialCount)

	f.Genesis.LaterNodes, f.Genesis.LaterVersion = roster, f.updateCatalog(api.CatalogUpdate{PutNodes: roster[initialCount:]})
	f.Restart(added...)
	f.RunFor(3 * config.Settings.EpochDuration)
	load.nodeCount = finalCount
	f.requireGroupSizes(placement.GetGroupSize(finalCount, config.ShardCount))

	settings := config.Settings
	settings.IsRelocationPaused, settings.RelocateBefore = false, wire.NewTimestamp(f.GetWallTime())
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.RunFor(3 * config.Settings.EpochDuration)
	load.isStopped = true
	f.RunFor(time.Second)
	f.require(load.readCount > 100 && load.writeCount > 100 && load.errorCount == 0, "load = %+v, expected over 100 reads and writes, and no error", *load)
	f.require(f.getStatus().PendingRelocationCount == 0, "status = %+v, expected no pending relocation", f.getStatus())

	var storedSets [][]wire.NodeID
	for _, nodes := range f.listCopies() {
		storedSets = append(storedSets, nodes)
	}
	for key := range history.KeyIndex(staticKeyCount) {
		entry := f.getEntry(key)
		for _, holders := range [][]wire.NodeID{entry.ValueHolders, entry.PageHolders} {
			f.require(len(holders) == placement.MaxCopyCount && len(excludeNodes(holders, original...)) > 0,
				"key %d has the holders %v, expected %d that include added nodes", key, holders, placement.MaxCopyCount)
			f.require(slices.ContainsFunc(storedSets, func(nodes []wire.NodeID) bool { return len(excludeNodes(holders, nodes...)) == 0 }),
				"key %d: no object is on the disks of all the holders %v", key, holders)
		}
	}
	f.requireValues(writes)
}

func (f *fixture) requireGroupSizes(expected int) {
	f.t.Helper()
	for _, shard := range []wire.ShardID{wire.SystemShard, dataShard} {
		status, err := f.GetShardStatus(0, shard)
		f.require(err == nil && len(status.Members) == expected, "shard %d has %d members and error %v, expected %d members", shard, len(status.Members), err, expected)
	}
}
