package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestImportWaitsForSaturatedHolders(t *testing.T) {
	const syncLatency = 4 * time.Second
	config := newConfig()
	config.NodeCount, config.Tuning.CopyCount = 70, 16
	f := startFixture(t, config)
	for _, node := range f.getNonMembers() {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency}
	}
	sentBefore := f.sumSentMebibytes(f.ListNodes()...)
	_, err := f.Import(f.getLeader(), []history.KeyIndex{0}, wire.MaxValueSize)
	sentCopies := f.sumSentMebibytes(f.ListNodes()...) - sentBefore
	f.require(err == nil && sentCopies < 48, "Import returned %v after sending the value %.0f times", err, sentCopies)
}

func TestImportSendsNoSpareForAHolderThatIsSyncing(t *testing.T) {
	const syncLatency = 2 * time.Second
	config := newConfig()
	config.NodeCount, config.Tuning.CopyCount = 70, 16
	f := startFixture(t, config)
	for _, node := range f.getNonMembers() {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency}
	}
	sentBefore := f.sumSentMebibytes(f.ListNodes()...)
	_, err := f.Import(f.getLeader(), []history.KeyIndex{0}, wire.MaxValueSize)
	sentCopies := f.sumSentMebibytes(f.ListNodes()...) - sentBefore
	f.require(err == nil, "Import returned %v", err)
	f.require(sentCopies < 20, "the import sent the value %.0f times for 16 copies", sentCopies)
}

func TestHoldersWithHungSyncsGetSpares(t *testing.T) {
	for _, syncLatency := range []time.Duration{time.Millisecond, 500 * time.Millisecond} {
		config := newConfig()
		config.NodeCount, config.Tuning.CopyCount = 70, 16
		f := startFixture(t, config)
		for index, node := range f.getNonMembers() {
			latency := syncLatency
			if index%8 == 0 {
				latency = time.Hour
			}
			f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: latency, Max: latency}
		}
		for key := range history.KeyIndex(8) {
			_, err := f.Attempt(f.getLeader(), f.NewPut(key, 100_000))
			f.require(err == nil, "with syncs of %v, the write of key %d returned %v", syncLatency, key, err)
		}
	}
}

// With syncs of 1 s, a real holder needs that long for a burst of large values, because each new log takes several syncs.
func TestImportKeepsCopiesThatTakeElevenSeconds(t *testing.T) {
	const syncLatency = 11 * time.Second
	config := newConfig()
	config.NodeCount, config.Tuning.CopyCount = 70, 16
	f := startFixture(t, config)
	for _, node := range f.getNonMembers() {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency}
	}
	_, err := f.Import(f.getLeader(), []history.KeyIndex{0}, wire.MaxValueSize)
	knownbug.ExpectFailure(t, "bug-import-on-saturated-disks", err)
}
