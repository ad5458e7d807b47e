package integration

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// The library repeats the start of a killed command with the ID of a machine whose clock is ahead.
func TestRepetitionWithASlowerClockFindsTheUnreadJob(t *testing.T) {
	t.Parallel()
	source, cluster := startBulkCluster(t, 1), startBulkCluster(t, 1)
	source.killAtRequest(matchParameter("action", publicapi.RunRenew), false, "import", source.writeLargeInput("input", "value"))
	sharding, err := cluster.client.GetSharding(t.Context())
	requireNoError(t, err)
	run := &client.ImportRun{ID: publicapi.NewWriteIDAt(time.Now().Add(time.Minute)).String(), Shards: sharding.ListShards(), Job: source.listOpenImports()[0].Job}
	_, err = cluster.client.OpenImportRun(t.Context(), run)
	requireNoError(t, err)
	cluster.applyWrites(cluster.client, "a/key=later")
	input := cluster.writeLargeInput("copy", "value")
	cluster.requireRun(1, "a copy or a correction", "import", input)
	cluster.requireRun(0, "Skipped 1 keys", "import", input, "--same-input")
	requireValue(t, cluster.Nodes[0].URL, "a/key", "later")
}

func TestRollbackSeesTheChangesOfAnImportThatStartedBeforeIt(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.applyWrites(cluster.client, "a/key=backup")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	wrong := []string{"import", cluster.writeInput("wrong", "wrong", "a/extra")}
	cluster.killAtRequest(func(_ url.Values, request *http.Request) bool { return isImportRequest(request) }, false, wrong...)
	rollback := []string{"backup", "restore", cluster.getPath("backup"), "--prefix", "a/", "--delete-extra-keys"}
	cluster.requireRun(0, "Restored 1 keys", rollback...)
	cluster.requireRun(0, "already complete", rollback...)
	cluster.requireRun(0, "Stored 1 keys", wrong...)
	cluster.requireRun(1, "a later import has created keys", rollback...)
}

func TestImportThatAnUndoHasRevertedIsNoRepetition(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	since := cluster.waitForArchive()
	publisher := cluster.createArchivedToken("publisher", "--role", "write", "--prefix", "a/")
	arguments := []string{"import", cluster.writeInput("input", "value", "a/key"), publisher.fileFlag}
	cluster.requireRun(0, "Stored 1 keys", arguments...)
	cluster.requireRun(0, "deleted", "backup", "undo", cluster.getPath("archive"), "--token-id", publisher.id, "--since", since)
	cluster.requireRun(1, "an undo may have reverted", arguments...)
}
