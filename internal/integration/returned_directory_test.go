package integration

import (
	"net/http"
	"os"
	"testing"
)

// restartWithDirectory stops the nodes in slots, renames each data directory to savedName, and starts them on the directory usedName, if that exists.
func (c *testCluster) restartWithDirectory(t *testing.T, savedName, usedName string, slots ...int) {
	for _, slot := range slots {
		c.nodes[slot].stop(t)
		requireNoError(t, os.Rename(c.getNodePath(slot, "data"), c.getNodePath(slot, savedName)))
		if err := os.Rename(c.getNodePath(slot, usedName), c.getNodePath(slot, "data")); !os.IsNotExist(err) {
			requireNoError(t, err)
		}
	}
	for _, slot := range slots {
		c.startNode(slot)
		c.waitForStatus(c.getURL(slot)+"/livez", http.StatusOK)
	}
}

func TestDirectoriesReturnUnaidedAfterAStartOnUnmountedVolumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	c.restartWithDirectory(t, "intact", "empty", 0, 1)
	c.restartWithDirectory(t, "empty", "intact", 0, 1)
	c.waitUntilReady(0)
	requireValue(t, c.getURL(0), "key", "value")
}

func TestDirectoryIsOldAfterItsReplacementHasServed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	c.restartWithDirectory(t, "first", "second", 2)
	c.waitUntilReady(2)
	c.restartWithDirectory(t, "second", "first", 2)
	c.nodes[2].stop(t)
	requireContains(t, c.nodes[2].stderr.String(), "counts as a new disk")
}
