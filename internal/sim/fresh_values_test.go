package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func startLargeGroupFixture(t *testing.T) *fixture {
	t.Helper()
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount = 32, 27, 16
	return startFixture(t, config)
}

func (f *fixture) countSyncs() (count int) {
	for _, node := range f.ListNodes() {
		count += f.GetMachine(node).Disk.SyncCount
	}
	return count
}

// At the higher rate, flushes and settlements store the same values concurrently.
func TestFreshValuesSettleInBatchesAndLeaveNoGarbage(t *testing.T) {
	for rate, maxSyncsPerWrite := range map[float64]int{40: 5, 600: 2} {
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
		objectCount, pageCount := len(f.listCopies()), f.getStatus().PageCount
		f.require(objectCount <= settledCount+pageCount, "the disks have %d objects for %d values and %d pages", objectCount, settledCount, pageCount)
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
