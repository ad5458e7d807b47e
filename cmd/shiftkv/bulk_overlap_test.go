package main

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestUncancelledImportAttemptCannotOverwriteAWriteAfterItsRetry(t *testing.T) {
	t.Parallel()
	delayedID, cluster := client.NewWriteID(), startBulkCluster(t, 1)
	sendAttempt := func(id string, expectedStatus int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Nodes[0].URL+publicapi.ImportPath+"?key=put&id="+id, strings.NewReader("imported"))
		requireNoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + cluster.Token}, "Content-Type": {publicapi.EntriesContentType}}
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != expectedStatus {
			t.Errorf("status = %d, expected %d", response.StatusCode, expectedStatus)
		}
	}
	sendAttempt(client.NewWriteID(), http.StatusOK)
	cluster.changeKeys()
	sendAttempt(delayedID, http.StatusConflict)
	cluster.requireContent(map[string]string{"put": "later"})
}

func TestImportEndsItsRunIfItsContextEndsWhileClosing(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	endpoints := cluster.startRestoreProxy(func(request *http.Request) bool {
		if request.URL.Query().Has("action") {
			cancel()
		}
		return true
	})
	importer := cluster.newProxiedClient(strings.TrimPrefix(endpoints, "--endpoints="))
	if result, err := importer.Import(ctx, racedEntries, client.ImportOptions{}); errors.Is(err, client.ErrImportUnsettled) || result.StoredCount != len(racedEntries) {
		t.Errorf("Import returned %+v and %v", result, err)
	}
}

func TestOlderBackupDoesNotReplaceANewerOne(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	path := cluster.getPath("backup")
	for _, flag := range []string{"--overwrite=false", "--overwrite"} {
		paused, resumed := make(chan struct{}), make(chan struct{})
		reportPause, resume := sync.OnceFunc(func() { close(paused) }), sync.OnceFunc(func() { close(resumed) })
		var hasScanned atomic.Bool
		older := cluster.startCommand("backup", "create", path, flag, cluster.startRestoreProxy(func(request *http.Request) bool {
			if request.URL.Path == publicapi.ScanPath {
				hasScanned.Store(true)
			} else if request.URL.Path == publicapi.GenerationPath && hasScanned.Load() {
				reportPause()
				<-resumed
			}
			return true
		}))
		t.Cleanup(resume)
		select {
		case <-paused:
		case <-older.exited:
			t.Fatal("the backup exited before the end of its scan")
		}
		cluster.requireRun(0, "", "put", "key", "later")
		cluster.requireRun(0, "Saved 1 keys", "backup", "create", path)
		resume()
		older.requireExit(t, 1, "a newer backup")
		cluster.requireRun(0, "intact: 1 keys", "backup", "verify", path)
	}
}
