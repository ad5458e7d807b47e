package integration

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestRemovalRefusesAPartitionedNodeAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.runCommand("node ok-to-stop --wait 3")
	c.nodes[3].stop(t)
	// Node 3 now answers at its public URL, but not to its peers.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", strings.TrimPrefix(c.getURL(3), "http://"))
	requireNoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	requireNoError(t, server.Listener.Close())
	server.Listener = listener
	server.Start()
	defer server.Close()
	c.startCommand(c.token, "node remove 3 --lost-shard 1 --accept-data-loss").requireExit(t, 2, "nodes 3 are running")

	c.runCommand("node remove 3")
	c.startCommand(c.token, "node remove 3").requireExit(t, 0, "Node 3 is already removed")
	c.startCommand(c.token, "node remove 3 4").requireExit(t, 1, "the roster has no node 4")
}
