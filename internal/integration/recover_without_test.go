package integration

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
)

// Node 2 listens for its peers on a wrong port.
func TestWaitForARunningNodeIsNotEnded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for slot := range 3 {
		c.nodes[slot].stop(t)
	}
	c.writeFile("node-2/config.yaml", c.readFile(c.getNodePath(2, "config.yaml"))+"peer_listen: "+getLoopbackAddress(c.basePort+10)+"\n")
	for slot := range 3 {
		c.startNode(slot)
		c.waitForStatus(c.getURL(slot)+"/livez", http.StatusOK)
	}
	startProcess(t, "node", "recover-without", "2", "--accept-data-loss", "--admin-url", c.getAdminURL(0), "--token-file", c.writeFile("token", c.token)).
		requireExit(t, 2, "nodes 2 are running")
}

// The system shard waits too, and no running process has read from it.
func TestAdministratorEndsTheWaitForALostNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	c.startCommand(c.token, "node recover-without 2 --accept-data-loss").requireExit(t, 2, "no group is waiting for nodes 2")
	for slot := range 3 {
		c.nodes[slot].stop(t)
	}
	c.startNode(0)
	c.startNode(1)
	c.waitForStatus(c.getURL(0)+"/livez", http.StatusOK)
	waitUntil(t, "status to name node 2", func() bool {
		return strings.Contains(c.runCommand("status"), "nodes [2]; start them")
	})
	c.startCommand(c.token, "node recover-without 2").requireExit(t, 1, "--accept-data-loss")
	refused := c.startCommand(c.token, "node recover-without 2 --accept-data-loss")
	refused.requireExit(t, 1, "proof of access")
	instructions := regexp.MustCompile(`empty file (\S+) .* --admin-url (\S+)\)`).FindStringSubmatch(refused.stderr.String())
	if instructions == nil {
		t.Fatal("the error names no file and no URL")
	}
	requireNoError(t, os.WriteFile(instructions[1], nil, 0o600))
	startProcess(t, "node", "recover-without", "2", "--accept-data-loss", "--admin-url", instructions[2], "--token-file", c.writeFile("token", c.token)).requireExit(t, 0, "")
	requireValue(t, c.getURL(1), "key", "value")
}
