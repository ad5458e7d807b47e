package integration

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// replaceNodeWithProxy kills the node in slot, and serves handle at its public URL. forward passes a request to node 0.
func (c *testCluster) replaceNodeWithProxy(slot int, handle func(writer http.ResponseWriter, forward func())) {
	killProcesses(c.t, c.nodes[slot:slot+1])
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", strings.TrimPrefix(c.getURL(slot), "http://"))
	requireNoError(c.t, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", strings.TrimPrefix(c.getURL(0), "http://")
	}}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handle(writer, func() { proxy.ServeHTTP(writer, request) })
	})
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: testTimeout}}
	server.Start()
	c.t.Cleanup(server.Close)
}

// Node 2 has no peer links, and gets every third request of a load balancer.
func TestRunningNodeBehindALoadBalancerIsNotLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	var requestCount atomic.Int32
	c.replaceNodeWithProxy(2, func(writer http.ResponseWriter, forward func()) {
		if requestCount.Add(1)%3 == 0 {
			writer.Header().Set(publicapi.NodeIDHeader, "2")
		} else {
			forward()
		}
	})
	c.startCommand(c.token, "node recover-without 2 --accept-data-loss").requireExit(t, 2, "nodes 2 are running")
	c.startCommand(c.token, "backup salvage --survivors 0,1", c.getPath("salvaged"), "2").requireExit(t, 1, "nodes 2 are running")
}

func TestRemovalDoesNotCountADeadNodeWhoseURLAnotherServes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.replaceNodeWithProxy(2, func(_ http.ResponseWriter, forward func()) { forward() })
	c.startCommandAt(c.getAdminURL(0), c.token, "node remove 3 --wait-timeout 30s").requireExit(t, 2, "2 of the 3 nodes that would remain")
}
