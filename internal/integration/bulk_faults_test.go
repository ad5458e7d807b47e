package integration

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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

func TestImportStopsOnASignalWhileItsInputIsIdle(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	requireNoError(t, syscall.Mkfifo(cluster.getPath("pipe"), 0o600))
	importer := cluster.startCommand("import", cluster.getPath("pipe"))
	pipe, err := os.OpenFile(cluster.getPath("pipe"), os.O_WRONLY, 0)
	requireNoError(t, err)
	defer func() { requireNoError(t, pipe.Close()) }()
	requireNoError(t, importer.command.Process.Signal(syscall.SIGTERM))
	waitUntil(t, "the import exits", importer.hasExited)
	cluster.requireContent(nil)
}

func TestRestoreOntoFullDisksClosesNoShard(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(nodeURL)
	forwarder.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(strings.NewReader(strings.Replace(string(body), `"is_disk_full":false`, `"is_disk_full": true`, 1)))
		return err
	}
	proxy := httptest.NewServer(forwarder)
	defer proxy.Close()
	for _, flag := range []string{"--overwrite", "--delete-extra-keys"} {
		cluster.requireRun(1, "nothing was restored", "backup", "restore", path, flag, "--endpoints", proxy.URL)
	}
	cluster.requireContent(values)
	_, err = cluster.client.Put(t.Context(), "extra", make([]byte, client.MaxValueSize))
	requireNoError(t, err)
	cluster.requireRun(0, "Deleted 1 of 1", "backup", "restore", path, "--delete-extra-keys", "--endpoints", proxy.URL)
}
