package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// imageInterval is the mean time between two saved images of a disk.
const imageInterval = 500 * time.Millisecond

func (f *faultInjector) saveImagesPeriodically() {
	for _, id := range f.cluster.ListNodes() {
		if f.cluster.GetMachine(id).IsRunning() {
			f.images[id] = append(f.images[id], f.cluster.SaveDiskImage(id))
		}
	}
	f.schedule(drawInterval(f.random, imageInterval), f.saveImagesPeriodically)
}

// damageDisk gives a node that has just crashed an old, empty or unreadable disk, if the budget allows it.
func (f *faultInjector) damageDisk(id wire.NodeID) {
	current := f.cluster.SaveDiskImage(id)
	objectKeys := current.ListKeys(ObjectKeyPrefix)
	switch f.random.IntN(4) {
	case 0:
		if f.budget.tryLoseState(id, objectKeys) {
			f.counts["empty_disk"]++
			f.cluster.WipeDisk(id)
		}
	case 1:
		keys := slices.DeleteFunc(current.ListKeys(""), func(key string) bool { return strings.HasPrefix(key, ObjectKeyPrefix) })
		if len(keys) > 0 && f.budget.tryLoseState(id, objectKeys) && f.cluster.FlipBit(id, drawElement(f.random, keys...)) {
			f.counts["unreadable_disk"]++
		}
	default:
		f.restoreOldImage(id)
	}
}

// restoreOldImage prefers recent images, whose groups are still live.
func (f *faultInjector) restoreOldImage(id wire.NodeID) {
	images := f.images[id]
	if len(images) == 0 {
		return
	}
	old := drawElement(f.random, images[max(0, len(images)-drawElement(f.random, 1, 3, len(images))):]...)
	f.tryRestoreImage(id, old, "old_disk")
}

// tryRestoreImage gives a stopped node the image old, and counts that as kind, if the budget allows it.
func (f *faultInjector) tryRestoreImage(id wire.NodeID, old DiskImage, kind string) bool {
	current := f.cluster.SaveDiskImage(id)
	lostKeys := slices.DeleteFunc(current.ListKeys(ObjectKeyPrefix), func(key string) bool {
		oldValue, exists := old.Get(key)
		currentValue, _ := current.Get(key)
		return exists && bytes.Equal(oldValue, currentValue)
	})
	if !f.budget.tryLoseState(id, lostKeys) {
		return false
	}
	f.counts[kind]++
	f.cluster.RestoreDiskImage(id, old)
	return true
}

// checkDamageWasDetected runs after a restart, which empties an unreadable disk.
func (f *faultInjector) checkDamageWasDetected(id wire.NodeID) {
	if f.cluster.nodes[id].mayBeUnreadable {
		f.cluster.Fail(fmt.Errorf("node %d started although a key other than an object copy has a flipped bit", id))
	}
}

func (f *faultInjector) flipObjectBits() {
	id := f.drawNode()
	keys := f.cluster.SaveDiskImage(id).ListKeys(ObjectKeyPrefix)
	for range min(len(keys), 1+f.random.IntN(16)) {
		key := drawElement(f.random, keys...)
		if f.budget.tryLoseCopies(id, []string{key}) && f.cluster.FlipBit(id, key) {
			f.counts["flipped_object_bit"]++
		}
	}
}
