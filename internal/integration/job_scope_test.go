package integration

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestNamedImportIsVisibleToTheTokenOfEveryPart(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	createToken := func(holder, prefix string) string {
		return cluster.createArchivedToken(holder, "--role", "write", "--prefix", prefix).fileFlag
	}
	first, second := createToken("first", "a/"), createToken("second", "b/")
	rollback := []string{"import", cluster.writeInput("good", "good", "b/key"), createToken("owner", "b/")}
	cluster.requireRun(0, "Stored 1 keys", rollback...)
	id := cluster.requireRun(0, "", "import", "start")[:36]
	cluster.requireRun(0, "Stored 1 keys", "import", cluster.writeInput("a", "wrong", "a/key"), "--id", id, first)
	cluster.requireRun(0, "Stored 1 keys", "import", cluster.writeInput("b", "wrong", "b/key"), "--id", id, second)
	cluster.requireRun(0, "It stored 2 keys", "import", "finish", id, second)
	cluster.requireRun(1, "a later import has overwritten keys", rollback...)
}

func TestRepetitionOfARestoreThatAnotherCommandHasEndedKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.applyWrites(cluster.client, "a/key=backup")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	restore := []string{"backup", "restore", cluster.getPath("backup"), "--overwrite", "--delete-extra-keys"}
	cluster.killAtRequest(func(_ url.Values, request *http.Request) bool { return request.URL.Path == "/v1/import" }, false, restore...)
	cluster.requireRun(0, "Restored", restore[:len(restore)-1]...)
	cluster.applyWrites(cluster.client, "a/key=later")
	knownbug.ExpectFailure(t, "bug-replaced-restore-is-forgotten", cluster.checkValueAfterSuccess("later", restore...))
}
