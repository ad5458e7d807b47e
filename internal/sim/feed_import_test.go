package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

const importRoundCount = 4

// alternateWritesAndImports returns the number of changes. The last one supersedes an imported value.
func (f *fixture) alternateWritesAndImports(writeCount history.KeyIndex) (changeCount int) {
	f.t.Helper()
	for round := range history.KeyIndex(importRoundCount) {
		f.putKeys(writeCount, inlineSize)
		_, err := f.Import(f.getLeader(), []history.KeyIndex{100 + 2*round, 101 + 2*round}, objectSize)
		f.require(err == nil, "the import returned %v", err)
	}
	f.save(f.NewDelete(100))
	f.flush()
	return importRoundCount*(int(writeCount)+2) + 1
}

func newImportSegmentConfig() sim.Config {
	config := newFeedConfig()
	config.Tuning.ImportSegmentSize = 1
	return config
}

func (f *fixture) requireChangeCount(consumer *sim.Consumer, expected int) {
	f.t.Helper()
	f.requireMirror(consumer)
	f.require(consumer.ChangeCount == expected, "got %d changes, expected %d", consumer.ChangeCount, expected)
}

// The tail stays below the size of a segment with 1 write between two imports, and exceeds it with 10.
func TestImportSegmentsAlternateWithWrites(t *testing.T) {
	for name, writeCount := range map[string]history.KeyIndex{"in the tail": 1, "in segments": 10} {
		t.Run(name, func(t *testing.T) {
			config := newImportSegmentConfig()
			config.Settings.FeedRetention = time.Minute
			f := startFixture(t, config)
			consumer, late := f.startConsumer(), f.startConsumer()
			changeCount := f.alternateWritesAndImports(writeCount)
			f.RunFor(10 * time.Second)
			segmentCount := f.getStatus().SegmentCount
			f.require(segmentCount >= importRoundCount && (segmentCount == importRoundCount) == (writeCount == 1), "the shard has %d segments after %d imports", segmentCount, importRoundCount)
			f.syncDisks(f.ListNodes())
			f.restartAll()
			f.requireChangeCount(consumer, changeCount)
			f.RunFor(2 * config.Settings.FeedRetention)
			f.syncDisks(f.ListNodes())
			expectedCount := 2*importRoundCount - 1 + f.getStatus().PageCount
			f.require(len(f.listCopies()) == expectedCount, "the disks have %d objects after the retention, expected %d", len(f.listCopies()), expectedCount)
			f.requireExpiry(late, api.ErrCursorTooOld)
		})
	}
}

func TestImportSegmentsSurviveTheRemovalOfAllTheirHolders(t *testing.T) {
	config := newImportSegmentConfig()
	config.NodeCount, config.Settings.IsRelocationPaused = 14, false
	f := startFixture(t, config)
	oldNodes, newNodes := f.ListNodes()[:7], f.ListNodes()[7:]
	f.setDraining(true, newNodes...)
	consumer := f.startConsumer()
	// These values are in the tail, on both sides of the segments.
	changeCount := len(f.putKeys(1, objectSize)) + f.alternateWritesAndImports(1) + len(f.putKeys(1, objectSize))
	f.setDraining(false, newNodes...)
	f.drainWithFloor(oldNodes...)
	f.waitForRepairs()
	f.rotate(3)
	f.Crash(oldNodes...)
	f.RunFor(time.Minute)
	f.requireChangeCount(consumer, changeCount)
}

func TestImportSegmentsSurviveTheReplacementOfEachDisk(t *testing.T) {
	config := newImportSegmentConfig()
	config.NodeCount = 5
	f := startFixture(t, config)
	consumer := f.startConsumer()
	changeCount := f.alternateWritesAndImports(1)
	f.SetLayoutFrozen(false)
	for _, node := range f.ListNodes() {
		f.restartWithEmptyDisks(node)
		f.pollUntil("the refill, and groups with the new disk", func() bool { return !f.getReport(node).IsRefilling })
	}
	f.freezeLayout()
	f.requireChangeCount(consumer, changeCount)
}
