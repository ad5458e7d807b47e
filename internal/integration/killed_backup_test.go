package integration

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestKilledBackupLeavesNoFileAfterTheNextBackup(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	var isScanning atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == publicapi.ScanPath {
			response.StatusCode = http.StatusBadGateway
			isScanning.Store(true)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	killed := cluster.startCommand("backup", "create", cluster.getPath("backup"), "--endpoints", server.URL)
	waitUntil(t, "the backup scans a shard", isScanning.Load)
	requirePathCount := func(pattern string, expected int) {
		t.Helper()
		if paths, err := filepath.Glob(cluster.getPath(pattern)); err != nil || len(paths) != expected {
			t.Fatalf("%s matches %q with error %v, expected %d paths", pattern, paths, err, expected)
		}
	}
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("concurrent"))
	requirePathCount(".*/.backup*", 1)
	requireNoError(t, killed.command.Process.Kill())
	waitUntil(t, "the backup exits", killed.hasExited)
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("next"))
	requirePathCount(".*backup*", 0)
}
