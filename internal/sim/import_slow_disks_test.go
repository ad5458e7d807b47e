package sim_test

import (
	"testing"
	"time"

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
	f.require(err == nil && sentCopies < 20, "Import returned %v after sending the value %.0f times", err, sentCopies)
}
