package integration

import (
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

func TestEveryNodeIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	stopLoad := c.startLoad(c.token)
	c.startCommand(c.token, "node remove 0").requireExit(t, 1, "the minimum is 3")
	roster := c.writeFile("new.yaml", c.initializeNode(3)+c.initializeNode(4)+c.initializeNode(5))
	c.runCommand("node add", roster, "--output", c.getPath("cluster.yaml"))
	// Nodes that have not started count in no quorum.
	requirePut(t, c.getURL(0), c.token, "during", strings.Repeat("v", 1000))
	requireContains(t, c.runCommand("node list"), "joining")
	for slot := 3; slot < 6; slot++ {
		c.copyClusterFile(slot)
		c.startNode(slot)
		c.waitUntilReady(slot)
	}
	requireNoError(t, c.nodes[0].command.Process.Kill())
	c.runCommand("node replace 0-2 --roster", roster, "--output", c.getPath("cluster.yaml"))
	c.nodes[1].stop(t)
	c.nodes[2].stop(t)
	stopLoad()
	requireValue(t, c.getURL(5), "during", strings.Repeat("v", 1000))
	if list := c.runCommand("node list"); strings.Count(list, "active") != 3 || strings.Count(list, "\n") != 3 {
		t.Fatalf("unexpected roster:\n%s", list)
	}
}

func TestNodeThatLostItsKeyIsReplacedAtItsAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	stopLoad := c.startLoad(c.token)
	c.nodes[1].stop(t)
	requireNoError(t, os.RemoveAll(c.getNodePath(1, "")))
	roster := c.writeFile("new.yaml", c.initializeNode(1))
	c.startCommand(c.token, "node add", roster).requireExit(t, 1, "of node 1")
	replace := c.startCommand(c.token, "node replace 1 --roster", roster, "--output", c.getNodePath(1, "cluster.yaml"))
	waitUntil(t, "the cluster file exists", func() bool {
		_, err := os.Stat(c.getNodePath(1, "cluster.yaml"))
		return err == nil || replace.hasExited()
	})
	c.startNode(1)
	replace.requireExit(t, 0, "1 of 1 nodes have joined")
	c.runCommand("node ok-to-stop --wait 0")
	c.nodes[0].stop(t)
	stopLoad()
}

func TestRollingRestartMissesNoRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	stopLoad := c.startLoad(c.token)
	for slot := range 5 {
		c.runCommand("node ok-to-stop --wait", strconv.Itoa(slot))
		requireNoError(t, c.nodes[slot].command.Process.Signal(syscall.SIGTERM))
		// A 503 shows that readiness fails while the listener still serves.
		c.waitForStatus(c.getURL(slot)+"/readyz", http.StatusServiceUnavailable)
		c.nodes[slot].requireExit(t, 0, "")
		c.startCommand(c.token, "node ok-to-stop", strconv.Itoa((slot+1)%5)).requireExit(t, 2, "and needs 4")
		c.startNode(slot)
		c.waitUntilReady(slot)
	}
	stopLoad()
}

func TestDisksAreReplacedInTurnWithoutLosingACopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	stopLoad := c.startLoad(c.token)
	c.startCommand(c.token, "token create --role write --prefix", "s\xff").requireExit(t, 1, "UTF-8")
	for slot := range 5 {
		c.runCommand("node ok-to-stop --wait", strconv.Itoa(slot))
		c.nodes[slot].stop(t)
		requireNoError(t, os.RemoveAll(c.getNodePath(slot, "data")))
		c.startNode(slot)
		if slot == 0 {
			c.waitForStatus(c.getURL(slot)+"/readyz", http.StatusServiceUnavailable)
			okToStop := c.startCommand(c.token, "node ok-to-stop 1")
			c.startCommand(c.token, "status --check").requireExit(t, 1, "refilling")
			okToStop.requireExit(t, 2, "nodes [0] are still verifying or refilling")
		}
		c.waitUntilReady(slot)
	}
	stopLoad()
}

func TestLastRunningNodeReportsTheOutage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("status")
	c.nodes[1].stop(t)
	c.nodes[2].stop(t)
	c.waitForStatus(c.getURL(0)+"/readyz", http.StatusServiceUnavailable)
	startProcess(t, "status", "--check", "--admin-url", c.getAdminURL(0)+","+c.getAdminURL(1), "--token-file", c.writeFile("token", c.token)).requireExit(t, 2, "unavailable")
}
