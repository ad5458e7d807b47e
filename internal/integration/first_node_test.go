package integration

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/node"
)

// addNodesAsInFormat6 commits the addition that a cluster of one accepted before format 7, and updates the cluster file.
// It runs node 0, which must be stopped, in this process.
func (c *testCluster) addNodesAsInFormat6(rosterPath string) {
	t := c.t
	entries, err := config.LoadRoster(rosterPath)
	requireNoError(t, err)
	var update api.CatalogUpdate
	for index, entry := range entries {
		added := entry.ToNode(wire.NodeID(1 + index))
		added.IsDraining, added.PendingSteps = true, wire.StepJoin
		update.PutNodes, update.AwaitFirstJoins = append(update.PutNodes, added), append(update.AwaitFirstJoins, added.ID)
		update.PutInitialKeys = append(update.PutInitialKeys, api.InitialKey{Key: entry.PublicKey, Node: added.ID})
	}
	configuration, err := config.LoadNode(c.getNodePath(0, "config.yaml"))
	requireNoError(t, err)
	first, err := node.Start(configuration, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	defer func() {
		stopped, cancel := context.WithCancel(t.Context())
		cancel()
		requireNoError(t, first.Wait(stopped))
	}()
	c.waitUntilReady(0)
	_, err = (&admin.Service{Backend: first}).CommitUpdate(t.Context(), 0, update)
	requireNoError(t, err)
	c.startCommandAt(c.getAdminURL(0), c.token, "cluster export --output "+c.getPath("cluster.yaml")).requireExit(t, 0, "")
}

// growAndRollBackFirstNode returns a cluster that an earlier release has grown from one node to three, and has overwritten a key since.
// Node 0 is stopped, and its whole directory is from before the growth.
func growAndRollBackFirstNode(t *testing.T) *testCluster {
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", "old")
	c.nodes[0].stop(t)
	requireNoError(t, os.CopyFS(c.getPath("snapshot"), os.DirFS(c.getNodePath(0, "data"))))
	oldClusterFile := c.readFile(c.getNodePath(0, "cluster.yaml"))
	c.addNodesAsInFormat6(c.writeFile("new.yaml", c.initializeNode(1)+c.initializeNode(2)))
	for slot := range 3 {
		c.copyClusterFile(slot)
		c.startNode(slot)
	}
	for slot := range 3 {
		c.waitUntilReady(slot)
	}
	waitUntil(t, "the groups have three members", func() bool {
		c.runCommand("rotate")
		check := c.startCommand(c.token, "node ok-to-stop 0")
		<-check.exited
		return check.command.ProcessState.Success()
	})
	requirePut(t, c.getURL(1), c.token, "key", "new")
	c.nodes[0].stop(t)
	requireNoError(t, os.RemoveAll(c.getNodePath(0, "data")))
	requireNoError(t, os.Rename(c.getPath("snapshot"), c.getNodePath(0, "data")))
	requireNoError(t, os.Remove(c.getNodePath(0, "data.counter")))
	c.writeFile("node-0/cluster.yaml", oldClusterFile)
	return c
}

func TestFirstNodeFromBeforeGrowthDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	c := growAndRollBackFirstNode(t)
	c.startNode(0)
	waitUntil(t, "node 0 waits for a later node", func() bool {
		status := c.startCommandAt(c.getAdminURL(0), c.token, "status")
		<-status.exited
		return strings.Contains(status.stdout.String(), "proof of access")
	})
	requireContains(t, c.nodes[0].stderr.String(), "from before a growth")
	requireStatus(t, http.StatusServiceUnavailable, http.MethodGet, c.getURL(0)+"/v1/kv/key", "")

	c.nodes[0].stop(t)
	c.copyClusterFile(0)
	c.startNode(0)
	c.waitUntilReady(0)
	requireValue(t, c.getURL(0), "key", "new")
}

// The fixture equals a snapshot from before a growth, and no beacon reaches it.
func TestSingleNodeOfAnEarlierFormatNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	directory, _ := extractArchive(t, singleNodeFixturePath)
	single := configureFixtureNode(t, directory, findFreePorts(t, 3), "")
	// The first refusal must not upgrade the directory.
	for range 2 {
		server := single.startServe(t)
		waitUntil(t, "the node exits", server.hasExited)
		server.requireExit(t, 78, "--confirm-single-node")
	}
}
