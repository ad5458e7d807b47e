package main

import (
	"net/http"
	"strings"
	"testing"
)

// The system shard waits too, and no running process has read from it.
func TestAdministratorEndsTheWaitForALostNode(t *testing.T) {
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
	c.runCommand("node recover-without 2 --accept-data-loss")
	requireValue(t, c.getURL(1), "key", "value")
}
