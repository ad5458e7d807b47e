package integration

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestRepeatedRestoreReopensTheShardsIfAKeyHasChanged(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	var hasCompared, mayClose, isComparingAgain atomic.Bool
	first := cluster.startCommand("backup", "restore", path, cluster.startRestoreProxy(func(request *http.Request) bool {
		if request.Method == http.MethodPost {
			hasCompared.Store(true)
			return mayClose.Load()
		}
		isComparingAgain.CompareAndSwap(false, mayClose.Load() && request.URL.Path == publicapi.ScanPath)
		return !isComparingAgain.Load()
	}))
	waitUntil(t, "the first comparison ends", hasCompared.Load)
	values["k1"] = "later"
	cluster.requireRun(0, "", "put", "k1", "later")
	mayClose.Store(true)
	waitUntil(t, "the second comparison starts", isComparingAgain.Load)
	requireNoError(t, first.command.Process.Kill())
	cluster.requireRun(1, "nothing was restored", "backup", "restore", path)
	cluster.requireRun(0, "later", "get", "k1")
	cluster.requireContent(values)
	cluster.requireRun(0, "", "put", "k2", "v")
}

func TestRefusedRestoreKeepsAPartlyRestoredClusterClosed(t *testing.T) {
	t.Parallel()
	cluster, _, path := startBackedUpCluster(t)
	cluster.requireRun(0, "", "put", "extra", "later")
	cluster.interruptCommand("backup", "restore", path, "--overwrite")
	cluster.requireRun(1, "abort-restore", "backup", "restore", path)
	cluster.requireRun(2, "unavailable", "status", "--check")
}

func TestResumedRestoreOverwritesUnreadableValues(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	cluster.requireRun(0, "", "put", "k99", "later")
	cluster.interruptCommand("backup", "restore", path, "--overwrite")
	endpoints := cluster.startRestoreProxy(func(request *http.Request) bool {
		return request.URL.Path != publicapi.ScanPath || request.URL.Query().Get("values") != "true"
	})
	cluster.startCommand("backup", "restore", path, "--overwrite", "--checkpoint", cluster.getPath("checkpoint"), endpoints).requireExit(t, 0, "")
	cluster.requireContent(values)
}
