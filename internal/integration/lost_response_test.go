package integration

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

func TestLostConflictIsReportedAfterItsResolution(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	cluster.requireRun(0, "", "put", "key", "first")
	cluster.requireRun(4, "", "put", "key", "second", "--if-absent", "--timeout", "10s", cluster.startRestoreProxy(func(request *http.Request) bool {
		if request.Method == http.MethodPut {
			httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(httptest.NewRecorder(), request)
		}
		return request.Method != http.MethodPut
	}))
}
