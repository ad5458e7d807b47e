package integration

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestOffboardingFailsIfANodeIsAddedAfterTheKeySelection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodeFile := c.writeFile("new.yaml", c.initializeNode(3))
	initialKey := c.readFile(c.getNodePath(3, "node.key"))
	rekeyRequested, nodeAdded := make(chan struct{}, 1), make(chan struct{})
	offboard := c.startCommandAt(c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.target == adminapi.ReplaceNodeKeys.Path {
			select {
			case rekeyRequested <- struct{}{}:
			default:
			}
			select {
			case <-nodeAdded:
			case <-t.Context().Done():
			}
		}
		return request.sendTo(c, 0)
	}), c.token, "offboard --no-tokens")
	select {
	case <-rekeyRequested:
	case <-offboard.exited:
		t.Fatalf("offboard exited before the key replacement:\n%s", offboard.stderr.String())
	}
	c.runCommand("node add", nodeFile, "--output", c.getPath("cluster.yaml"))
	c.copyClusterFile(3)
	c.startNode(3)
	c.waitUntilReady(3)
	close(nodeAdded)
	offboard.requireExit(t, 2, "nodes 3 were added")

	requireContains(t, c.runCommand("offboard --no-tokens"), "Nothing is where it was")
	if c.readFile(c.getNodePath(3, "node.key")) == initialKey {
		t.Error("node 3 has its initial key after the repetition")
	}
}
