package integration

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestEmptyRunOfARepetitionHidesNoCorrection(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	corrected := cluster.killImportWithSameSample()
	// The first repetition continues the job. The second one is killed meanwhile, and leaves its empty run.
	pending, released := make(chan struct{}), make(chan struct{})
	endpoints := cluster.startInterceptingProxy(isImportRequest, func() {
		close(pending)
		select {
		case <-released:
		case <-t.Context().Done():
		}
	})
	repetition := cluster.startCommand("import", cluster.getPath("wrong"), endpoints)
	<-pending
	cluster.killAtRequest(matchParameter("action", publicapi.RunAbort), false, "import", cluster.getPath("wrong"))
	close(released)
	repetition.requireExit(t, 0, "")
	knownbug.ExpectFailure(t, "bug-empty-run-selects-job", cluster.checkValueAfterSuccess("right", "import", corrected))
}

func TestAbortedEmptyRunBlocksNoOpenJob(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.killImportWithSameSample()
	jobID := cluster.listOpenImports()[0].ID
	cluster.killAtRequest(matchParameter("action", publicapi.RunAbort), false, "import", cluster.getPath("wrong"))
	for _, open := range cluster.listOpenImports() {
		if open.ID != jobID {
			cluster.requireRun(0, "", "import", "abort", open.ID)
		}
	}
	repetition := cluster.startCommand("import", cluster.getPath("wrong"))
	waitUntil(t, "the repetition exits", repetition.hasExited)
	var violation error
	if !repetition.command.ProcessState.Success() {
		violation = fmt.Errorf("the open job was not continued: %s", repetition.stderr.String())
	}
	knownbug.ExpectFailure(t, "bug-empty-run-selects-job", violation)
}

func TestAddedOverwriteRestoresAfterAnUnrecordedEnd(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	path := cluster.getPath("backup")
	cluster.applyWrites(cluster.client, "a/key=good")
	cluster.requireRun(0, "", "backup", "create", path)
	cluster.killAtRequest(matchParameter("phase", "4"), false, "backup", "restore", path)
	cluster.applyWrites(cluster.client, "a/key=wrong")
	violation := cluster.checkValueAfterSuccess("good", "backup", "restore", path, "--overwrite")
	knownbug.ExpectFailure(t, "bug-added-overwrite-restores-nothing", violation)
}
