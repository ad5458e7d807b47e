package integration

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestRestoreIsRefusedIfAnotherRunAdvancedDuringItsComparison(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	var isImporting, mayImport atomic.Bool
	first := cluster.startCommand("backup", "restore", path, cluster.startRestoreProxy(func(request *http.Request) bool {
		if request.URL.Path != publicapi.ImportPath {
			return true
		}
		isImporting.Store(true)
		return mayImport.Load()
	}))
	waitUntil(t, "the first restore imports", isImporting.Load)
	second, resume := cluster.startPausedRestore(path)
	mayImport.Store(true)
	first.requireExit(t, 0, "")
	cluster.requireRun(0, "", "delete", "k1")
	delete(values, "k1")
	resume()
	second.requireExit(t, 1, "another restore")
	cluster.requireContent(values)
}

func TestDelayedRequestOfAnAbortedRestoreIsRefused(t *testing.T) {
	t.Parallel()
	for _, delayedPath := range []string{publicapi.RestorePath, publicapi.GenerationPath} {
		cluster, _, path := startBackedUpCluster(t)
		var delayedTarget atomic.Pointer[string]
		restore := cluster.startCommand("backup", "restore", path, cluster.startRestoreProxy(func(request *http.Request) bool {
			if request.Method == http.MethodPost && request.URL.Path == delayedPath {
				delayedTarget.Store(new(request.RequestURI))
				return false
			}
			return true
		}))
		waitUntil(t, "the request is delayed", func() bool { return delayedTarget.Load() != nil })
		requireNoError(t, restore.command.Process.Kill())
		cluster.requireRun(0, "Opened 0 shards", "backup", "abort-restore", "--accept-data-loss")
		if status, body := sendRequest(http.MethodPost, cluster.Nodes[0].URL+*delayedTarget.Load(), cluster.Token, ""); status != http.StatusPreconditionFailed {
			t.Errorf("the delayed POST %s returned %d: %s", delayedPath, status, body)
		}
	}
}

func TestRestoreNeverSucceedsWithoutOpeningOrStoringAnything(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	var isEnding atomic.Bool
	first := cluster.startCommand("backup", "restore", path, cluster.startRestoreProxy(func(request *http.Request) bool {
		isEnding.CompareAndSwap(false, request.URL.Query().Get("phase") == "4")
		return !isEnding.Load()
	}))
	waitUntil(t, "every shard is open", isEnding.Load)
	requireNoError(t, first.command.Process.Kill())
	cluster.requireRun(0, "", "put", "k1", "later")
	cluster.requireRun(1, "omit --overwrite", "backup", "restore", path, "--overwrite")
	cluster.requireRun(0, "Later writes are kept", "backup", "restore", path)
	cluster.requireRun(0, "later", "get", "k1")
	cluster.requireRun(0, "Opened 0 shards", "backup", "abort-restore", "--accept-data-loss")
	cluster.requireRun(0, "Restored 200 keys", "backup", "restore", path, "--overwrite")
	cluster.requireContent(values)
}
