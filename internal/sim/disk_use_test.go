package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (f *fixture) measureDiskUse() (byteCount int) {
	for _, node := range f.ListNodes() {
		image := f.SaveDiskImage(node)
		for _, key := range image.ListKeys("") {
			value, _ := image.Get(key)
			byteCount += len(key) + len(value)
		}
	}
	return byteCount
}

// Clients overwrite and delete without end, and a tenth of the deletion notices are lost. The mean disk
// use in the last third of the run must not exceed that in the middle third by more than a quarter.
func TestDiskUseLevelsOff(t *testing.T) {
	t.Parallel()
	const liveKeyCount = 40
	for name, getKeys := range map[string]keySchedule{
		"fixed keys": func(step history.KeyIndex) (history.KeyIndex, history.KeyIndex) {
			return step % liveKeyCount, step * 7 % (3 * liveKeyCount)
		},
		"moving key range": func(step history.KeyIndex) (history.KeyIndex, history.KeyIndex) { return step + liveKeyCount, step },
	} {
		// The change feed keeps everything for its retention, which must be short against a third of the run. The watermark
		// slows the growth of a leak to below a quarter, so each case also limits the bytes, at 1.2 times those without one.
		t.Run(name, func(t *testing.T) { checkDiskUse(t, getKeys, time.Second, true, 220_000) })
		t.Run(name+" with retained values", func(t *testing.T) { checkDiskUse(t, getKeys, 10*time.Second, false, 435_000) })
	}
}

type keySchedule func(step history.KeyIndex) (put, deleted history.KeyIndex)

func checkDiskUse(t *testing.T, getKeys keySchedule, feedRetention time.Duration, skipsValueRetention bool, maxMeanByteCount int) {
	const stepCount, stepsPerSample = 1200, 40
	config := newMaintenanceConfig()
	config.Settings.FeedRetention, config.Tuning.SkipsValueRetention, config.Tuning.SegmentSize = feedRetention, skipsValueRetention, 4<<10
	f := startFixture(t, config)
	f.SetLayoutFrozen(false)
	lost := dropMessages(f, func(message, *wire.DeleteNotice) bool { return f.Random.IntN(10) == 0 })
	var byteSums, pageSums [3]int
	for step := range history.KeyIndex(3 * stepCount) {
		put, deleted := getKeys(step)
		f.save(f.NewPut(put, objectSize))
		f.save(f.NewDelete(deleted))
		f.RunFor(50 * time.Millisecond)
		if third := step / stepCount; step%stepsPerSample == 0 {
			byteSums[third] += f.measureDiskUse()
			pageSums[third] += f.getStatus().PageCount
		}
	}
	t.Logf("sums of sampled bytes = %v, of sampled page counts = %v, lost notices = %d", byteSums, pageSums, len(lost.messages))
	f.require(len(lost.messages) > 0 && f.GetCounters().Flushes > 0, "no notice was lost, or no page was flushed")
	f.require(byteSums[2] <= byteSums[1]*5/4 && pageSums[2] <= pageSums[1]*5/4, "disk use or the page table grows")
	meanByteCount := byteSums[2] * stepsPerSample / stepCount
	f.require(meanByteCount <= maxMeanByteCount, "the mean disk use in the last third is %d bytes, expected at most %d", meanByteCount, maxMeanByteCount)
}

func TestSpaceOfDeletedValuesReturnsAfterTheDefaultRetention(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	config := newFeedConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Settings.FeedRetention = 3, 3, 0
	config.Settings.EpochDuration, config.Tuning.WatermarkWindow = time.Minute, 0
	f := startFixture(t, config)
	f.putKeys(keyCount, objectSize)
	for key := range history.KeyIndex(keyCount) {
		f.save(f.NewDelete(key))
	}
	f.SetLayoutFrozen(false)
	f.RunFor(wire.DefaultFeedRetention - 5*time.Minute)
	f.require(len(f.listCopies()) >= keyCount, "the disks have %d objects within the retention, expected at least %d", len(f.listCopies()), keyCount)
	f.RunFor(10 * time.Minute)
	f.requireObjectCount(0)
}

// No deletion notice arrives, so only the sweep below the watermark can free the space.
func TestWatermarkSweepCollectsValuesWhoseDeletionsAreLost(t *testing.T) {
	t.Parallel()
	const keyCount = 20
	config := newMaintenanceConfig()
	config.Settings.FeedRetention = time.Second
	f := startFixture(t, config)
	dropMessages[*wire.DeleteNotice](f, nil)
	f.putKeys(keyCount, objectSize)
	for key := range history.KeyIndex(keyCount) {
		f.save(f.NewDelete(key))
	}
	f.RunFor(time.Minute)
	f.require(len(f.listCopies()) >= keyCount, "the disks have %d objects in the frozen layout, expected at least %d", len(f.listCopies()), keyCount)
	f.SetLayoutFrozen(false)
	f.requireObjectCount(0)
}
