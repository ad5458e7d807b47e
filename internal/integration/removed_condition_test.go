package integration

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
)

func TestConditionalWriteFailsIfAProxyRemovesItsCondition(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	requirePut(t, cluster.Nodes[0].URL, cluster.Token, "a", "old")
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(nodeURL)
		request.Out.Header.Del("If-Match")
		request.Out.Header.Del("If-None-Match")
	}})
	defer proxy.Close()
	writer, err := client.New(client.Config{Endpoints: []string{proxy.URL}, Token: cluster.Token})
	requireNoError(t, err)
	defer writer.Close()
	requireFailure := func(result client.WriteResult, err error) {
		t.Helper()
		if result.Outcome != client.OutcomeFailed || !strings.Contains(err.Error(), "a proxy must forward") {
			t.Errorf("got the outcome %s and the error %v, expected a failure that names the proxy", result.Outcome, err)
		}
	}
	requireFailure(writer.Put(t.Context(), "a", []byte("new"), client.IfAbsent()))
	requireFailure(writer.Put(t.Context(), "a", make([]byte, 32<<10), client.IfVersion(1)))
	requireFailure(writer.Delete(t.Context(), "a", client.IfVersion(1)))
	requireValue(t, cluster.Nodes[0].URL, "a", "old")
	_, err = writer.Put(t.Context(), "a", []byte("unconditional"))
	requireNoError(t, err)
}
