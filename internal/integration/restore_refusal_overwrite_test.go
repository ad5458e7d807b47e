package integration

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

func TestRefusedRestoreDoesNotAbortARunWithOverwrite(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	cluster.requireRun(0, "", "put", "k1", "corrupt")
	var requestCount atomic.Int64
	resumed := make(chan struct{})
	first := cluster.startCommand("backup", "restore", path, "--overwrite", cluster.startRestoreProxy(func(request *http.Request) bool {
		if request.Method == http.MethodPost && strings.Contains(request.URL.Path, "restore") && requestCount.Add(1) > 1 {
			select {
			case <-resumed:
			case <-t.Context().Done():
			}
		}
		return true
	}))
	waitUntil(t, "the first restore closes the shards", func() bool { return requestCount.Load() > 1 })
	cluster.requireRun(1, "nothing was restored", "backup", "restore", path)
	close(resumed)
	first.requireExit(t, 0, "")
	cluster.requireContent(values)
}
