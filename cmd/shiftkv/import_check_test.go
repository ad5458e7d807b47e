package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestRestoreBelowTheWriteIDFloorClosesNoShard(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(nodeURL)
	forwarder.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method != http.MethodGet || response.Request.URL.Path != "/v1/shards/generation" || response.StatusCode != http.StatusOK {
			return nil
		}
		defer response.Body.Close()
		var document publicapi.GenerationResponse
		if err := json.NewDecoder(response.Body).Decode(&document); err != nil {
			return err
		}
		document.WriteIDFloor = document.WriteIDFloor.Add(time.Hour)
		body, err := json.Marshal(document)
		response.Header.Set("Content-Length", strconv.Itoa(len(body)))
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	proxy := httptest.NewServer(forwarder)
	defer proxy.Close()
	cluster.requireRun(1, "nothing was restored: shard 1 refuses all write IDs", "backup", "restore", path, "--overwrite", "--endpoints", proxy.URL)
	cluster.requireContent(values)
}
