package integration

import "testing"

func TestCompletedReplacementCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.runCommand("node remove 3")
	// Node 2 stands for the new node, which has joined.
	c.startCommand(c.token, "node replace 3 --roster", c.getNodePath(2, "roster-entry.yaml"), "--output", c.getPath("new-cluster.yaml")).requireExit(t, 0, "Node 3 is already removed")
}
