package integration

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestBackupSucceedsWhileTheWriteIDFloorAdvances(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	var hasScanned, hasAdvanced atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == publicapi.ScanPath {
			hasScanned.Store(true)
		}
		if response.Request.URL.Path != publicapi.GenerationPath || response.StatusCode != http.StatusOK || !hasScanned.Load() {
			return nil
		}
		var document publicapi.GenerationResponse
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&document), response.Body.Close()); err != nil {
			return err
		}
		document.WriteIDFloor += 1000
		hasAdvanced.Store(true)
		body, err := json.Marshal(document)
		response.Body = io.NopCloser(bytes.NewReader(append(body, '\n')))
		return err
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	cluster.requireRun(0, "Saved", "backup", "create", cluster.getPath("backup"), "--endpoints", server.URL)
	if !hasAdvanced.Load() {
		t.Fatal("the backup requested no generation after its scan")
	}
}
