package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestLastPartWhoseFinalResponseIsLostKeepsItsStart(t *testing.T) {
	t.Parallel()
	cluster, key := startBulkCluster(t, 1), "k"
	sharding, err := cluster.client.GetSharding(t.Context())
	for requireNoError(t, err); sharding.GetShard(key) != 1; {
		key += "k"
	}
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Query().Get("action") == publicapi.RunComplete {
			response.StatusCode = http.StatusBadGateway
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	input := cluster.writeFile("input", formatLines(t, map[string]string{key: "imported"}))
	cluster.requireRun(0, "", "import", input, "--part", "2/2")
	cluster.requireRun(1, "may start a new import", "import", input, "--part", "1/2", "--endpoints", server.URL, "--timeout", "8s")
	requirePut(t, cluster.Nodes[0].URL, cluster.Token, key, "later")
	cluster.requireRun(0, "", "import", input, "--part", "1/2")
	item, err := cluster.client.Get(t.Context(), key)
	if requireNoError(t, err); string(item.Value) != "later" {
		err = fmt.Errorf("the repeated part replaced a later write with %q", item.Value)
	}
	knownbug.ExpectFailure(t, "bug-failed-last-part-ends-import", err)
}
