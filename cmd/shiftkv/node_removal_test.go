package main

import (
	"strings"
	"testing"
)

func TestReplacementFailsIfItsNewNodeIsRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	replace := c.startCommand(c.token, "node replace 3 --roster", c.writeFile("new.yaml", c.initializeNode(4)), "--output", c.getPath("cluster.yaml"))
	waitUntil(t, "node 4 is in the roster", func() bool { return strings.Contains(c.runCommand("node list"), "joining") })
	c.runCommand("node remove 4")
	waitUntil(t, "the replacement has ended", replace.hasExited)
	if list := c.runCommand("node list"); replace.command.ProcessState.Success() || strings.Count(list, "active") != 4 {
		t.Fatalf("node replace ended with %v, and the roster is:\n%s", replace.command.ProcessState, list)
	}
}

func TestNodeIsRemovedWhileShardsAreRestoring(t *testing.T) {
	t.Parallel()
	_, _, path := startBackedUpCluster(t)
	target := startBulkCluster(t, 4)
	target.interruptCommand("backup", "restore", path)
	target.requireRun(0, "restoring", "status")
	target.requireRun(0, "", "node", "remove", "3", "--wait-timeout", "50s")
}
