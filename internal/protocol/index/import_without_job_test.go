package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRunsWithoutAJobLeaveTwoRecordsAndDisplaceNoJob(t *testing.T) {
	for format, expectedCount := range map[wire.Format]int{wire.SafetyFormat - 1: 1, wire.SafetyFormat: 3} {
		f := newImportFixture(t)
		f.state.Metadata.Format = format
		job := f.openJob(1, "job")
		f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportFinish, ID: job})
		for index := range 2 * maxFinishedImportCount {
			run := f.openJob(1, "")
			f.state.imports.RenewRun(run, wire.ImportCounts{StoredCount: 2, CreatedCount: 1, OverwrittenCount: index % 2}, f.state.Metadata.WriteIDTime)
			f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportAbort, ID: run})
			f.changeRun(wire.StatusImportUnknown, wire.ImportCommand{Action: wire.ImportFinish, ID: run})
		}
		if views := f.state.imports.ListFinishedJobs(); len(views) != expectedCount || views[0].Run.ID != job {
			t.Errorf("format %d: got %+v, expected the job first among %d runs", format, views, expectedCount)
		}
	}
}
