package integration

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestOffboardingFailsWhileANodeThatWasAddedDuringItHasItsOldKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodeFile := c.writeFile("new.yaml", c.initializeNode(3))
	initialKey := c.getPublicKey(3)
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
	}), c.token, "offboard --keep-own-token --no-tokens")
	select {
	case <-rekeyRequested:
	case <-offboard.exited:
		t.Fatalf("offboard exited before the key replacement:\n%s", offboard.stderr.String())
	}
	c.runCommand("node add --accept-old-keys", nodeFile, "--output", c.getPath("cluster.yaml"))
	close(nodeAdded)
	offboard.requireExit(t, 2, "old keys of nodes 3")

	c.copyClusterFile(3)
	c.startNode(3)
	c.waitUntilReady(3)
	c.requireKeyReplaced(3, initialKey)
	requireContains(t, c.runCommand("offboard --keep-own-token --no-tokens"), "Nothing is where it was")
}
