package integration

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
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
	c.writeFile("node-0/cluster.yaml", oldClusterFile)
	return c
}

func TestFirstNodeFromBeforeGrowthDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	c := growAndRollBackFirstNode(t)
	c.startNode(0)
	waitUntil(t, "node 0 exits", c.nodes[0].hasExited)
	c.nodes[0].requireExit(t, 78, "when this node was alone")

	requireNoError(t, os.RemoveAll(c.getNodePath(0, "data")))
	c.copyClusterFile(0)
	c.startNode(0)
	c.waitUntilReady(0)
	requireValue(t, c.getURL(0), "key", "new")
}

func TestIsolatedFirstNodeFromBeforeGrowthServesNoOldValue(t *testing.T) {
	t.Parallel()
	c := growAndRollBackFirstNode(t)
	signalAddedNodes := func(signal syscall.Signal) {
		for _, added := range c.nodes[1:3] {
			requireNoError(t, added.command.Process.Signal(signal))
		}
	}
	signalAddedNodes(syscall.SIGSTOP)
	c.startNode(0)
	c.waitUntilReady(0)
	var violation error
	if status, body := sendRequest(http.MethodGet, c.getURL(0)+"/v1/kv/key", "", ""); status == http.StatusOK && body != "new" {
		violation = fmt.Errorf("node 0 returned %q after the write of \"new\"", body)
	}
	signalAddedNodes(syscall.SIGCONT)
	waitUntil(t, "node 0 exits", c.nodes[0].hasExited)
	c.nodes[0].requireExit(t, 78, "when this node was alone")
	knownbug.ExpectFailure(t, "bug-first-node-serves-alone", violation)
}
