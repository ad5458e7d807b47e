package integration

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// offboardDuringReplacement holds the first request for heldPath after the key replacement was requested. Meanwhile, a
// node whose key predates the command takes over the address and ID of node 1. Its key must not outlast the command.
func offboardDuringReplacement(t *testing.T, heldPath string) {
	c := startCluster(t, 3)
	nodePath, sparePath, oldPath := c.getNodePath(1, ""), c.getPath("spare"), c.getPath("old")
	port := c.basePort + 3
	roster := c.writeFile("new.yaml", startProcess(t, "node", "init", "--dir", sparePath, "--public-listen", getLoopbackAddress(port),
		"--address", getLoopbackAddress(port+1), "--admin-listen", getLoopbackAddress(port+2)).requireExit(t, 0, ""))
	initialKey, err := config.LoadKeyFile(sparePath + "/node.key")
	requireNoError(t, err)
	var isRekeyRequested atomic.Bool
	requestHeld, nodeReplaced := make(chan struct{}), make(chan struct{})
	holdRequest := sync.OnceFunc(func() {
		close(requestHeld)
		select {
		case <-nodeReplaced:
		case <-t.Context().Done():
		}
	})
	offboard := c.startCommandAt(c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.target == adminapi.ReplaceNodeKeys.Path {
			isRekeyRequested.Store(true)
		} else if request.target == heldPath && isRekeyRequested.Load() {
			holdRequest()
		}
		return request.sendTo(c, 0)
	}), c.token, "offboard --keep-own-token --no-tokens")
	select {
	case <-requestHeld:
	case <-offboard.exited:
		t.Fatalf("offboard exited before its request for %s:\n%s", heldPath, offboard.stderr.String())
	}
	c.nodes[1].stop(t)
	requireNoError(t, os.Rename(nodePath, oldPath))
	requireNoError(t, os.Symlink(sparePath, nodePath))
	clusterFile := c.getNodePath(1, "cluster.yaml")
	replace := c.startCommand(c.token, "node replace 1 --accept-old-keys --roster", roster, "--output", clusterFile)
	waitUntil(t, "the cluster file exists", func() bool {
		_, err := os.Stat(clusterFile)
		return err == nil || replace.hasExited()
	})
	c.startNode(1)
	replace.requireExit(t, 0, "1 of 1 nodes have joined")
	close(nodeReplaced)
	offboard.requireExit(t, 0, "")
	c.requireKeyReplaced(1, config.FormatPublicKey(config.GetPublicKey(initialKey)))
}

func TestNodeThatIsReplacedAfterTheKeyReplacementKeepsNoOldKey(t *testing.T) {
	t.Parallel()
	offboardDuringReplacement(t, adminapi.RequestMaintenance.Path)
}

func TestNodeThatIsReplacedDuringTheKeyReplacementKeepsNoOldKey(t *testing.T) {
	t.Parallel()
	offboardDuringReplacement(t, adminapi.RosterPath)
}
