package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func TestMovedNodesRejoinAfterARestartWithOldClusterFiles(t *testing.T) {
	t.Parallel()
	const nodeCount = 3
	c := startCluster(t, nodeCount)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	// Each node takes the address of the next one. A dangling link in place of the lock file blocks updates of the cluster file.
	settings := "peer_addresses:\n"
	var rows []string
	for slot := range nodeCount {
		address := getLoopbackAddress(c.basePort + 3*((slot+1)%nodeCount) + 1)
		settings += fmt.Sprintf("  - {id: %d, address: %q}\n", slot, address)
		rows = append(rows, fmt.Sprintf("%d active true %s", slot, address))
		requireNoError(t, os.RemoveAll(c.getNodePath(slot, "cluster.yaml.lock")))
		requireNoError(t, os.Symlink("missing/lock", c.getNodePath(slot, "cluster.yaml.lock")))
	}
	c.restartWithSettings(nodeCount, settings)
	for _, row := range rows {
		waitUntil(t, "node list shows "+row, func() bool {
			return strings.Contains(strings.Join(strings.Fields(c.runCommand("node list")), " "), row)
		})
	}
	for slot := range nodeCount {
		path := c.getNodePath(slot, "config.yaml")
		requireNoError(t, os.WriteFile(path, []byte(strings.TrimSuffix(c.readFile(path), settings)), 0o600))
	}
	c.restartWithSettings(nodeCount, "")
	for slot := range nodeCount {
		c.waitUntilReady(slot)
		requireNoError(t, os.Remove(c.getNodePath(slot, "cluster.yaml.lock")))
		waitUntil(t, "the node deletes its saved moves", func() bool {
			paths, err := filepath.Glob(c.getNodePath(slot, "cluster.yaml.moves-*"))
			return err == nil && len(paths) == 0
		})
		requireValue(t, c.getURL(slot), "key", "value")
	}
}

func TestRemovedEntryOfANodeThatNeverMovedHasNoEffectAfterARestart(t *testing.T) {
	t.Parallel()
	const nodeCount = 3
	c := startCluster(t, nodeCount)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	killProcesses(t, c.nodes[:nodeCount])
	// Nodes 0 and 1 saved this file while they had an entry for node 2, which never answered at that address.
	moves := fmt.Appendf(nil, `[{"id":2,"old_address":"127.0.0.1:%[1]d","new_address":"127.0.0.2:%[1]d"}]`, c.basePort+7)
	genesis, err := config.LoadGenesis(c.getNodePath(0, "cluster.yaml"))
	requireNoError(t, err)
	for slot := range nodeCount {
		if slot != 2 {
			path := c.getNodePath(slot, fmt.Sprintf("cluster.yaml.moves-%x-%d", genesis.ClusterID[:4], slot))
			requireNoError(t, os.WriteFile(path, moves, 0o600))
		}
		c.startNode(slot)
	}
	for slot := range nodeCount {
		c.waitUntilReady(slot)
		requireValue(t, c.getURL(slot), "key", "value")
		waitUntil(t, "the node deletes its saved moves", func() bool {
			paths, err := filepath.Glob(c.getNodePath(slot, "cluster.yaml.moves-*"))
			return err == nil && len(paths) == 0
		})
	}
}
