package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Every object has one copy, so the crash of one holder blocks many more pages than there are relocation jobs.
func TestBlockedPagesDoNotStarveUrgentRelocation(t *testing.T) {
	t.Run("holder of key 0", func(t *testing.T) { runUrgentRelocation(t, false) })
	t.Run("leader", func(t *testing.T) { runUrgentRelocation(t, true) })
}

func runUrgentRelocation(t *testing.T, blocksLeader bool) {
	const keyCount = 120
	config := newConfig()
	config.NodeCount = 16
	config.Tuning.CopyCount, config.Tuning.PageSize, config.Tuning.RecentBudget = 1, 512, 512
	f := startFixture(t, config)
	f.putKeys(keyCount, objectSize)
	f.RunFor(time.Second)
	blocked := f.getEntry(0).ValueHolders
	if blocksLeader {
		// The only copy is on the first root, so a quarter of the nodes hold all objects.
		var holders []wire.NodeID
		for key := range history.KeyIndex(keyCount) {
			holders = append(holders, f.getEntry(key).ValueHolders...)
		}
		for !slices.Contains(holders, f.getLeader()) {
			f.rotate(1)
		}
		blocked = []wire.NodeID{f.getLeader()}
	}
	var reachableKeys []history.KeyIndex
	for key := range history.KeyIndex(keyCount) {
		if entry := f.getEntry(key); len(excludeNodes(slices.Concat(entry.PageHolders, entry.ValueHolders), blocked...)) == 2 {
			reachableKeys = append(reachableKeys, key)
		}
	}
	f.Crash(blocked...)
	// The script's requests go through the leader.
	f.waitUntil("a running leader", func() bool { return !slices.Contains(blocked, f.getLeader()) })
	settings := f.Config.Settings
	settings.IsRelocationPaused, settings.RelocateBefore = false, wire.NewTimestamp(f.GetWallTime())
	settings.EpochDuration = time.Hour
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.RunFor(6 * time.Second)
	f.SetLayoutFrozen(false)
	f.RunFor(90 * time.Second)

	pendingCount, reachableCount := f.getStatus().PendingRelocationCount, len(reachableKeys)
	f.require(pendingCount >= 10 && reachableCount > keyCount/4, "the schedule left %d pages pending and %d keys reachable", pendingCount, reachableCount)
	exposedKeys := slices.DeleteFunc(reachableKeys, func(key history.KeyIndex) bool { return f.getEntry(key).PlacedAt >= settings.RelocateBefore })
	f.require(len(exposedKeys) == 0, "%d of %d reachable keys have not moved", len(exposedKeys), reachableCount)
}
