package sim_test

import (
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (f *fixture) setSpaceLevel(level env.SpaceLevel, nodes []wire.NodeID) {
	for _, node := range nodes {
		f.GetMachine(node).Disk.SpaceLevel = level
	}
}

// countStoredValues leaves out pages, of which a flush that loses a race leaves one to the watermark.
func (f *fixture) countStoredValues() (count int) {
	for key, holders := range f.listCopies() {
		if data, _ := f.SaveDiskImage(holders[0]).Get(key); len(data) == objectSize {
			count++
		}
	}
	return count
}

// waitForStoredValueCount frees space after the collection, because a deletion is durable only after a later sync.
func (f *fixture) waitForStoredValueCount(expected int) {
	f.t.Helper()
	f.SetLayoutFrozen(false)
	f.RunFor(3 * deletionTimeout)
	f.setSpaceLevel(env.SpaceSufficient, f.ListNodes())
	isCollected := f.RunUntil(func() bool { return f.countStoredValues() == expected }, 10*f.Config.Settings.EpochDuration)
	f.require(isCollected, "the disks have %d values, expected %d", f.countStoredValues(), expected)
}

func TestWriteToFullDisksNamesTheCauseAndLeavesNoCopy(t *testing.T) {
	f := startFixture(t, newConfig())
	f.setSpaceLevel(env.SpaceLow, f.ListNodes()[1:])
	result, err := f.Attempt(0, f.NewPut(0, objectSize))
	f.require(errors.Is(err, api.ErrDiskFull) && result.Outcome == api.OutcomeNotAttempted, "the write returned %v and %v", result, err)
	f.waitForStoredValueCount(0)
}

func TestFullClusterRepeatsLostDeletionsAfterARestart(t *testing.T) {
	f := startFixture(t, newConfig())
	f.putKeys(2, objectSize)
	f.setSpaceLevel(env.SpaceLow, f.ListNodes())
	isLosing := true
	lost := dropMessages(f, func(message, *wire.DeleteNotice) bool { return isLosing })
	f.save(f.NewDelete(0))
	f.RunFor(deletionTimeout)
	f.require(len(lost.messages) > 0, "no notice was lost")
	isLosing = false
	f.Restart(f.ListNodes()...)
	f.waitForStoredValueCount(1)
}

func TestDeletedValuesAreCollectedWithoutFurtherWrites(t *testing.T) {
	const keyCount = 40
	for level, deletedCount := range []int{env.SpaceSufficient: keyCount / 4, env.SpaceLow: 1} {
		f := startFixture(t, newConfig())
		keys := make([]history.KeyIndex, keyCount)
		for index := range keys {
			keys[index] = history.KeyIndex(index)
		}
		_, err := f.Import(0, keys, objectSize)
		f.require(err == nil, "Import: %v", err)
		f.setSpaceLevel(env.SpaceLevel(level), f.ListNodes())
		for _, key := range keys[:deletedCount] {
			f.save(f.NewDelete(key))
		}
		f.waitForStoredValueCount(keyCount - deletedCount)
	}
}

func TestRelocationDeletesItsCopiesIfItsPageCannotBeStored(t *testing.T) {
	f := startFixture(t, newMaintenanceConfig())
	writes := f.putKeys(1, objectSize)
	deletedCount, isRelocated := 0, map[wire.ObjectID]bool{}
	dropMessages(f, func(_ message, request *wire.PutRequest) bool {
		isRelocated[request.Object] = len(request.Data) == objectSize
		return !isRelocated[request.Object]
	})
	dropMessages(f, func(_ message, notice *wire.DeleteNotice) bool {
		if isRelocated[notice.Objects[0].Object] {
			deletedCount++
		}
		return false
	})
	f.SetLayoutFrozen(false)
	f.waitUntil("the deletion of a relocated copy", func() bool { return deletedCount > 0 })
	f.requireValues(writes)
}
