package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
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
	requireNoError(t, killed.command.Process.Kill())
	waitUntil(t, "the backup exits", killed.hasExited)
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	paths, err := filepath.Glob(cluster.getPath(".backup*"))
	if requireNoError(t, err); len(paths) > 0 {
		err = fmt.Errorf("the temporary files %q remain", paths)
	}
	knownbug.ExpectFailure(t, "bug-killed-backup-leaves-file", err)
}
