package integration

import "testing"

func TestNodeThatMissedKeyReplacementsRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	c.nodes[2].stop(t)
	c.runCommand("node rekey 0 1")
	c.runCommand("node rekey 0 1")
	c.nodes[0].stop(t)
	c.nodes[1].stop(t)
	for slot := range 3 {
		c.startNode(slot)
	}
	c.waitUntilReady(2)
	c.waitForStatus(c.getURL(2)+"/v1/kv/key", 200)
}
