package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

const relocationPeriod = 20 * time.Second

// newMaintenanceConfig returns a cluster that flushes, relocates and collects by itself within seconds.
func newMaintenanceConfig() sim.Config {
	config := newConfig()
	config.NodeCount, config.Settings = 6, wire.Settings{EpochDuration: 2 * time.Second, RelocationPeriod: relocationPeriod}
	config.Tuning.GroupSize, config.Tuning.PageSize, config.Tuning.RecentBudget = 3, 1024, 1024
	config.Tuning.WatermarkWindow, config.Tuning.ResultRetention = 2, 10*time.Second
	return config
}

// Two of the three copies of a value are damaged or lost. A read that meets them replaces them, so the
// value survives the loss of the third.
func TestReadReplacesDamagedAndLostCopies(t *testing.T) {
	f := startFixture(t, newConfig())
	write, holders := f.putKeys(1, objectSize)[0], f.getEntry(0).ValueHolders
	key := slices.Collect(maps.Keys(f.listCopies()))[0]
	f.FlipBit(holders[0], key)
	f.WipeDisk(holders[1])
	f.Restart(holders[1])
	f.SetLayoutFrozen(true)
	repairs := recordMessages[*wire.PutRequest](f, nil)
	for range 3 {
		for _, node := range f.ListNodes() {
			f.requireValue(node, 0, write)
		}
	}
	f.RunFor(time.Second)
	f.require(len(repairs.messages) > 0, "no copy was sent")
	for _, holder := range holders {
		stored, _ := f.SaveDiskImage(holder).Get(key)
		f.require(slices.Equal(stored, write.Request.Value), "holder %d has no intact copy", holder)
	}
}

// One node after another loses all of its copies, a relocation period apart, and nobody reads. Damaged
// copies must be replaced by the periodic scan, and those of an empty disk even while the scan is paused.
func TestCopiesThatNobodyReadsAreReplaced(t *testing.T) {
	for name, isWiped := range map[string]bool{"flipped bits": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			config := newMaintenanceConfig()
			config.Tuning.GroupSize, config.Settings.IsRelocationPaused = 5, isWiped
			f := startFixture(t, config)
			f.SetLayoutFrozen(false)
			writes, lostCount := f.putKeys(30, objectSize), 0
			for _, node := range f.ListNodes() {
				for _, key := range f.SaveDiskImage(node).ListKeys(sim.ObjectKeyPrefix) {
					f.FlipBit(node, key)
					lostCount++
				}
				if isWiped {
					f.WipeDisk(node)
					f.Restart(node)
				}
				f.RunFor(relocationPeriod)
			}
			f.require(lostCount > len(writes)*config.Tuning.CopyCount/2, "only %d copies were lost", lostCount)
			f.requireValues(writes)
		})
	}
}

// Exposure age grows while relocation is paused, and then falls below the period and stays there.
func TestExposureAgeFallsWithRelocation(t *testing.T) {
	config := newMaintenanceConfig()
	config.Settings.IsRelocationPaused = true
	f := startFixture(t, config)
	f.SetLayoutFrozen(false)
	getExposureAge := func() time.Duration { return f.GetWallTime().Sub(f.getStatus().OldestPlacementAt.ToTime()) }
	writes := f.putKeys(60, objectSize)
	f.RunFor(2 * relocationPeriod)
	f.require(getExposureAge() >= 2*relocationPeriod, "exposure age = %v while relocation is paused", getExposureAge())
	exposed := f.listCopies()

	config.Settings.IsRelocationPaused = false
	f.updateCatalog(api.CatalogUpdate{Settings: &config.Settings})
	f.RunFor(relocationPeriod)
	for key := range f.listCopies() {
		f.require(exposed[key] == nil, "the object %x has not moved", key)
	}
	for range 40 {
		f.require(getExposureAge() <= relocationPeriod, "exposure age = %v, expected at most %v", getExposureAge(), relocationPeriod)
		f.RunFor(time.Second)
	}
	f.requireValues(writes)
}

// An import of absent keys runs while clients put the same keys, and the leader flushes. Every put must
// win, since it either follows the import or makes it skip the key.
func TestImportBesideLiveWrites(t *testing.T) {
	f := startFixture(t, newMaintenanceConfig())
	f.SetLayoutFrozen(false)
	var keys []history.KeyIndex
	for key := range history.KeyIndex(300) {
		keys = append(keys, key)
	}
	rejections := recordMessages(f, func(_ message, result *wire.Result) bool { return result.Status == wire.StatusOutdated })
	var imported future[api.ImportResult]
	f.StartImport(f.getNonMembers()[0], keys, objectSize, imported.complete)
	writes := map[history.KeyIndex]*sim.Write{}
	for !imported.isDone {
		key := keys[f.Random.IntN(len(keys))]
		writes[key] = f.save(f.NewPut(key, objectSize))
	}
	f.require(imported.err == nil && imported.result.SkippedCount > 0 && len(rejections.messages) > 0, "import = %+v after %d rejected swaps", imported, len(rejections.messages))
	f.RunFor(deletionTimeout)
	for _, key := range keys {
		if write := writes[key]; write != nil {
			f.requireValue(0, key, write)
		} else {
			result, err := f.Get(0, key)
			f.require(err == nil && result.Version != 0, "read of imported key %d returned version %d and error %v", key, result.Version, err)
		}
	}
}
