package integration

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
)

func TestFinishWithAnotherTokenNoticesAMissingPart(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	createToken := func(prefix string, role string) string {
		return cluster.createArchivedToken(role+prefix[:1], "--role", role, "--prefix", prefix).fileFlag
	}
	publisher, administrator, unrelated := createToken("a/", "write"), createToken("a/", "admin,write"), createToken("b/", "write")
	id := cluster.requireRun(0, "", "import", "start", publisher)[:36]
	input := cluster.writeInput("input", "value", cluster.findKeyInShard("a/key", 1), cluster.findKeyInShard("a/key", 2))
	for index, refusal := range []string{"no part has succeeded", "cover only"} {
		cluster.requireRun(1, refusal, "import", "finish", id, administrator)
		cluster.requireRun(1, "cannot check", "import", "finish", id, unrelated)
		cluster.requireRun(0, "Stored 1 keys", "import", input, "--id", id, "--part", fmt.Sprintf("%d/2", index+1), publisher)
	}
	for range 2 {
		cluster.requireRun(0, "It stored 2 keys", "import", "finish", id, administrator)
	}
}

func TestRestoreKeepsOverwriteAfterACompletionWithoutIt(t *testing.T) {
	t.Parallel()
	cluster, _, path := startBackedUpCluster(t)
	cluster.killAtRequest(matchParameter("phase", "2"), true, "backup", "restore", path, "--overwrite")
	cluster.requireRun(0, "Restored", "backup", "restore", path)
	cluster.applyWrites(cluster.client, "k1=later")
	cluster.requireRun(0, "already complete", "backup", "restore", path, "--overwrite")
	requireValue(t, cluster.Nodes[0].URL, "k1", "later")
}

func TestPlainImportCountsOnlyAgainstJobsWithASharedPrefix(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	arguments := []string{"import", cluster.writeInput("input", "good", "a/key"), cluster.createArchivedToken("owner", "--role", "write", "--prefix", "a/").fileFlag}
	cluster.applyWrites(cluster.client, "b/key=good")
	cluster.requireRun(0, "Stored 1 keys", arguments...)
	for exitCode, prefix := range []string{"b/", "a/"} {
		writer := cluster.createArchivedToken("writer", "--role", "write", "--prefix", prefix).client
		_, err := writer.Import(t.Context(), []client.Entry{{Key: prefix + "key", Value: []byte("wrong")}}, client.ImportOptions{})
		requireNoError(t, err)
		cluster.requireRun(exitCode, "", arguments...)
	}
}
