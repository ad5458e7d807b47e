package integration

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// startPublicResponder answers at the public URL of a stopped node, as a node does that only its peers cannot reach.
func startPublicResponder(t *testing.T, url string) *httptest.Server {
	var listener net.Listener
	waitUntil(t, "the node has released its port", func() bool {
		listener, _ = new(net.ListenConfig).Listen(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
		return listener != nil
	})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	requireNoError(t, server.Listener.Close())
	server.Listener = listener
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func TestRemovalRefusesAPartitionedNodeAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.runCommand("node ok-to-stop --wait 3")
	c.nodes[3].stop(t)
	startPublicResponder(t, c.getURL(3))
	c.startCommand(c.token, "node remove 3 --lost-shard 1 --accept-data-loss").requireExit(t, 2, "nodes 3 are running")

	c.runCommand("node remove 3")
	c.startCommand(c.token, "node remove 3").requireExit(t, 0, "Node 3 is already removed")
	c.startCommand(c.token, "node remove 3 4").requireExit(t, 1, "the roster has no node 4")
}
