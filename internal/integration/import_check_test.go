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
		var document publicapi.GenerationResponse
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&document), response.Body.Close()); err != nil {
			return err
		}
		document.WriteIDFloor = document.WriteIDFloor.Add(time.Hour)
		body, err := json.Marshal(document)
		response.Body = io.NopCloser(bytes.NewReader(append(body, '\n')))
		return err
	}
	proxy := httptest.NewServer(forwarder)
	defer proxy.Close()
	cluster.requireRun(1, "nothing was restored: shard 1 refuses all write IDs", "backup", "restore", path, "--overwrite", "--endpoints", proxy.URL)
	cluster.requireContent(values)
}
