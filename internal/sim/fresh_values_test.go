package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func startLargeGroupFixture(t *testing.T) *fixture {
	t.Helper()
	return startFixture(t, newLargeGroupConfig())
}

func newLargeGroupConfig() sim.Config {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount = 32, 27, 16
	return config
}

func (f *fixture) countSyncs() (count int) {
	for _, node := range f.ListNodes() {
		count += f.GetMachine(node).Disk.SyncCount
	}
	return count
}

// isOnRoots reports whether the first holders of the key's value are the four roots of the key.
func (f *fixture) isOnRoots(key history.KeyIndex) bool {
	holders := f.getEntry(key).ValueHolders
	sequence := placement.NewOrder(f.Genesis.Nodes).NewHolderSequence(sim.GetKeyName(key), wire.Seed{})
	return len(holders) >= 4 && !slices.ContainsFunc(holders[:4], func(holder wire.NodeID) bool {
		root, _ := sequence.DrawNext()
		return holder != root
	})
}

func TestSettledAndRelocatedValuesLieOnTheRootsOfTheirKeys(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount, config.Tuning.FreshBudget = 64, 9, 16, 30<<10
	config.Settings.EpochDuration, config.Settings.RelocationPeriod, config.Settings.IsRelocationPaused = 20*time.Second, time.Minute, false
	f := newFixture(t, config)
	f.RunFor(5 * time.Second)
	writes := f.putKeys(31, 1<<10)
	f.RunFor(3 * time.Second)
	f.require(f.GetCounters().Relocations == 0, "a relocation preceded the check of the value offload")
	for key := range history.KeyIndex(11) {
		f.require(f.isOnRoots(key), "the value of key %d has not settled on its roots", key)
	}
	f.RunFor(time.Minute)
	f.require(f.GetCounters().Relocations > 0, "no relocation ran within the period")
	for key := range history.KeyIndex(len(writes)) {
		f.require(f.isOnRoots(key), "the relocated value of key %d is off its roots", key)
	}
	f.requireValues(writes)
}

func TestFlushMovesAnOverwrittenLargeValueToItsRoots(t *testing.T) {
	const key = 100
	for valueSize, isFirstOnRoots := range map[int]bool{8 << 10: false, 32 << 10: true} {
		config := newConfig()
		config.NodeCount, config.Tuning.CopyCount, config.Tuning.RecentBudget = 64, 16, 1000
		f := startFixture(t, config)
		f.saveVia(0, f.NewPut(key, valueSize))
		f.require(f.isOnRoots(key) == isFirstOnRoots, "for the first value of %d bytes, isOnRoots is not %t", valueSize, isFirstOnRoots)
		puts := recordMessages[*wire.PutRequest](f, nil)
		last := f.saveVia(0, f.NewPut(key, valueSize))
		f.require(!f.isOnRoots(key), "the second value is on its roots before a flush")
		original := puts.messages[0].Body.(*wire.PutRequest).Object
		deletions := recordMessages(f, func(_ message, notice *wire.DeleteNotice) bool {
			return slices.ContainsFunc(notice.Objects, func(deletion wire.Deletion) bool { return deletion.Object == original })
		})
		f.putKeys(40, inlineSize)
		f.RunFor(deletionTimeout)
		f.require(f.isOnRoots(key), "the second value is off its roots after %d flushes", f.GetCounters().Flushes)
		f.require(len(deletions.messages) >= config.Tuning.CopyCount-1, "only %d original copies were deleted", len(deletions.messages))
		f.restartAll()
		f.requireValue(0, key, last)
	}
}

func TestWritesStayMergedWhileTheLeaderStalls(t *testing.T) {
	runOnSeeds(t, newLargeGroupConfig(), 4, requireMergedWritesDuringStall)
}

func requireMergedWritesDuringStall(f *fixture) {
	proposals := recordMessages(f, func(_ message, request *wire.ProposeRequest) bool { return request.Command.GetKind() == wire.KindWrite })
	stalled := dropMessages[*wire.ProposeRequest](f, nil)
	load := f.scheduleWrites(400, time.Second, func() *sim.Write { return f.NewPut(0, objectSize) })
	f.RunFor(1200 * time.Millisecond)
	f.releaseMessages(stalled)
	f.waitForWrites(load)
	nonces := map[uint64]bool{}
	for _, sent := range proposals.messages {
		nonces[sent.Body.(*wire.ProposeRequest).Command.Nonce] = true
	}
	f.require(len(nonces) < load.writeCount/5, "%d writes caused %d commands", load.writeCount, len(nonces))
	f.t.Logf("%d writes caused %d commands", load.writeCount, len(nonces))
}

// At the higher rate, flushes and value offloads store the same values concurrently.
func TestFreshValuesSettleInBatchesAndLeaveNoGarbage(t *testing.T) {
	t.Parallel()
	for rate, maxSyncsPerWrite := range map[float64]int{40: 7, 600: 2} {
		f := startLargeGroupFixture(t)
		var writes []*sim.Write
		initialSyncCount := f.countSyncs()
		f.waitForWrites(f.scheduleWrites(rate, 4*time.Second, func() *sim.Write {
			writes = append(writes, f.NewPut(history.KeyIndex(len(writes)), 1<<10))
			return writes[len(writes)-1]
		}))
		f.RunFor(3 * deletionTimeout)
		syncCount := f.countSyncs() - initialSyncCount
		f.require(syncCount <= maxSyncsPerWrite*len(writes), "%d writes caused %d syncs", len(writes), syncCount)
		settledCount := 0
		for next := 0; next < len(writes); {
			result, err := f.Scan(0, dataShard, history.KeyIndex(next), len(writes))
			f.require(err == nil && len(result.Entries) > 0, "scan from key %d: %v", next, err)
			for _, entry := range result.Entries {
				next, settledCount = next+1, settledCount+min(1, len(entry.ValueHolders))
			}
		}
		f.require((len(writes)-settledCount)<<10 <= index.DefaultFreshBudget, "only %d of %d values have settled", settledCount, len(writes))
		f.syncDisks(f.ListNodes())
		objectCount, pageCount := len(f.listCopies()), f.getStatus().PageCount+f.getStatus().SegmentCount
		f.require(objectCount <= settledCount+pageCount, "the disks have %d objects for %d values and %d pages and segments", objectCount, settledCount, pageCount)
		f.restartAll()
		f.requireValues(writes)
	}
}

func TestLingeringBatchesDoNotDelaySequentialWriter(t *testing.T) {
	const writeCount = 20
	f := startLargeGroupFixture(t)
	startedAt := f.Now()
	f.putKeys(writeCount, objectSize)
	f.require(f.Now()-startedAt < writeCount*110*time.Millisecond, "%d writes took %v", writeCount, f.Now()-startedAt)
}

func TestWriteIsAppliedOnceWhenItsRelayReplyIsLost(t *testing.T) {
	f := startLargeGroupFixture(t)
	via, version := f.getNonMembers()[0], f.getStatus().Version
	relayed := recordMessages[*wire.RelayWriteRequest](f, nil)
	dropped := dropMessages(f, func(sent message, _ *wire.Result) bool {
		return len(relayed.messages) > 0 && sent.RequestID == relayed.messages[0].RequestID
	})
	result, err := f.Attempt(via, f.NewPut(0, objectSize))
	f.require(err == nil && result.Version == version+1 && len(dropped.messages) == 1, "the write returned %+v and %v, after %d lost replies", result, err, len(dropped.messages))
}
