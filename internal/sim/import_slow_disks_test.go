package sim_test

import (
	"fmt"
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
	var violation error
	if sentCopies >= 20 {
		violation = fmt.Errorf("the import sent the value %.0f times for 16 copies", sentCopies)
	}
	knownbug.ExpectFailure(t, "bug-import-on-saturated-disks", violation)
}
