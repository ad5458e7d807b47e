package integration

import (
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// growAndRollBackFirstNode returns a cluster that has grown from one node to three, and has overwritten a key since.
// Node 0 is stopped, and its whole directory is from before the growth.
func growAndRollBackFirstNode(t *testing.T) *testCluster {
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", "old")
	c.nodes[0].stop(t)
	requireNoError(t, os.CopyFS(c.getPath("snapshot"), os.DirFS(c.getNodePath(0, "data"))))
	oldClusterFile := c.readFile(c.getNodePath(0, "cluster.yaml"))
	c.startNode(0)
	c.waitUntilReady(0)
	c.runCommand("node add", c.writeFile("new.yaml", c.initializeNode(1)+c.initializeNode(2)), "--output", c.getPath("cluster.yaml"))
	for _, slot := range []int{1, 2} {
		c.copyClusterFile(slot)
		c.startNode(slot)
	}
	waitUntil(t, "the groups have three members", func() bool {
		c.runCommand("rotate")
		check := c.startCommand(c.token, "node ok-to-stop 0")
		<-check.exited
		return check.command.ProcessState.Success()
	})
	requirePut(t, c.getURL(1), c.token, "key", "new")
	c.nodes[0].stop(t)
	requireNoError(t, os.RemoveAll(c.getNodePath(0, "data")))
	requireNoError(t, os.Rename(c.getPath("snapshot"), c.getNodePath(0, "data")))
	c.writeFile("node-0/cluster.yaml", oldClusterFile)
	return c
}

func TestFirstNodeFromBeforeGrowthDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	c := growAndRollBackFirstNode(t)
	c.startNode(0)
	waitUntil(t, "node 0 exits", c.nodes[0].hasExited)
	c.nodes[0].requireExit(t, 78, "when this node was alone")

	requireNoError(t, os.RemoveAll(c.getNodePath(0, "data")))
	c.copyClusterFile(0)
	c.startNode(0)
	c.waitUntilReady(0)
	requireValue(t, c.getURL(0), "key", "new")
}

func TestIsolatedFirstNodeFromBeforeGrowthServesNoOldValue(t *testing.T) {
	t.Parallel()
	c := growAndRollBackFirstNode(t)
	signalAddedNodes := func(signal syscall.Signal) {
		for _, node := range c.nodes[1:3] {
			requireNoError(t, node.command.Process.Signal(signal))
		}
	}
	signalAddedNodes(syscall.SIGSTOP)
	c.startNode(0)
	c.waitUntilReady(0)
	var violation error
	if status, body := sendRequest(http.MethodGet, c.getURL(0)+"/v1/kv/key", "", ""); status == http.StatusOK && body != "new" {
		violation = fmt.Errorf("node 0 returned %q after the write of \"new\"", body)
	}
	signalAddedNodes(syscall.SIGCONT)
	waitUntil(t, "node 0 exits", c.nodes[0].hasExited)
	c.nodes[0].requireExit(t, 78, "when this node was alone")
	knownbug.ExpectFailure(t, "bug-first-node-serves-alone", violation)
}
