package integration

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// getPublicKey returns the public key of the key file in slot.
func (c *testCluster) getPublicKey(slot int) string {
	key, err := config.LoadKeyFile(c.getNodePath(slot, "node.key"))
	requireNoError(c.t, err)
	return config.FormatPublicKey(config.GetPublicKey(key))
}

// getRosterEntry returns the entry with the address of slot, from node 0.
func (c *testCluster) getRosterEntry(slot int) (entry adminapi.Node) {
	waitUntil(c.t, "the roster has the node", func() bool {
		var roster adminapi.Roster
		if status, body := sendRequest(http.MethodGet, c.getAdminURL(0)+adminapi.RosterPath, c.token, ""); status == http.StatusOK {
			requireNoError(c.t, json.Unmarshal([]byte(body), &roster))
		}
		index := slices.IndexFunc(roster.Nodes, func(node adminapi.Node) bool { return node.PublicURL == c.getURL(slot) })
		if index >= 0 {
			entry = roster.Nodes[index]
		}
		return index >= 0
	})
	return entry
}

// requireKeyReplaced requires that the roster accepts only the key in the key file of slot, which is not oldKey.
func (c *testCluster) requireKeyReplaced(slot int, oldKey string) {
	c.t.Helper()
	if key, accepted := c.getPublicKey(slot), c.getRosterEntry(slot).PublicKeys; key == oldKey || !slices.Equal(accepted, []string{key}) {
		c.t.Fatalf("the key file has %s and the roster %v, expected the same key, and not %s", key, accepted, oldKey)
	}
}

func TestSpareNodeUsesNoKeyFromBeforeTheOffboarding(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodeFile := c.writeFile("new.yaml", c.initializeNode(3))
	initialKey := c.getPublicKey(3)
	c.runCommand("offboard --keep-own-token --no-tokens")
	c.runCommand("node add --accept-old-keys", nodeFile, "--output", c.getPath("cluster.yaml"))
	c.copyClusterFile(3)
	c.startNode(3)
	c.waitUntilReady(3)
	c.requireKeyReplaced(3, initialKey)
}

func TestRemovedNodeReturnsWithoutItsKeyFromBeforeTheOffboarding(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	initialKey := c.getPublicKey(3)
	c.runCommand("node remove 3")
	c.nodes[3].stop(t)
	c.runCommand("offboard --keep-own-token --no-tokens")
	requireNoError(t, os.RemoveAll(c.getNodePath(3, "data")))
	addition := "node add --accept-old-keys " + c.getNodePath(3, "roster-entry.yaml") + " --output " + c.getNodePath(3, "cluster.yaml")
	c.runCommand(addition)
	c.startNode(3)
	c.waitUntilReady(3)
	c.requireKeyReplaced(3, initialKey)

	c.runCommand("node remove 4")
	c.startCommand(c.token, addition).requireExit(t, 1, "a retired key of node 4")
}

// killAtEachStep kills the new node in slot as soon as each step of its key replacement shows. It restarts the node with
// an empty data directory and the cluster file from before its first start, so that only its key files are current.
func (c *testCluster) killAtEachStep(slot int) {
	t, initialKey := c.t, c.getPublicKey(slot)
	fileExists := func(name string) bool {
		_, err := os.Stat(c.getNodePath(slot, name))
		return err == nil
	}
	// Each condition stays true, in case this goroutine is late.
	for _, hasReachedStep := range []func() bool{
		func() bool { return fileExists("node.key.next") || fileExists("node.key.retired") },
		func() bool { return !slices.Equal(c.getRosterEntry(slot).PublicKeys, []string{initialKey}) },
		func() bool { return fileExists("node.key.retired") },
		func() bool { return c.getPublicKey(slot) != initialKey },
		func() bool { return !c.getRosterEntry(slot).HasOldKey() },
	} {
		c.copyClusterFile(slot)
		c.startNode(slot)
		// A step takes a few milliseconds, which the interval of waitUntil would miss.
		for deadline := time.Now().Add(testTimeout); !hasReachedStep(); time.Sleep(200 * time.Microsecond) {
			if c.nodes[slot].hasExited() || time.Now().After(deadline) {
				t.Fatalf("the key replacement has stopped at %+v", c.getRosterEntry(slot))
			}
		}
		requireNoError(t, c.nodes[slot].command.Process.Kill())
		<-c.nodes[slot].exited
		entry := c.getRosterEntry(slot)
		if !slices.Contains(entry.PublicKeys, c.getPublicKey(slot)) || entry.HasOldKey() && !entry.IsJoining() {
			t.Fatalf("the key file has %s, and the roster %+v", c.getPublicKey(slot), entry)
		}
		t.Logf("killed with the steps %v, and isKeyFileReplaced = %t", entry.PendingSteps, c.getPublicKey(slot) != initialKey)
		requireNoError(t, os.RemoveAll(c.getNodePath(slot, "data")))
	}
	c.copyClusterFile(slot)
	c.startNode(slot)
	c.waitUntilReady(slot)
	c.requireKeyReplaced(slot, initialKey)
}

func TestAddedNodeReplacesItsKeyDespiteCrashes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	stopLoad := c.startLoad(c.token)
	roster := c.writeFile("new.yaml", c.initializeNode(3))
	// Node 4 never starts.
	c.runCommand("node add", roster, c.writeFile("unstarted.yaml", c.initializeNode(4)), "--output", c.getPath("cluster.yaml"))
	c.killAtEachStep(3)
	if output := c.runCommand("node add --wait", roster, "--output", c.getPath("cluster.yaml")); !strings.HasPrefix(output, "3\t") {
		t.Errorf("the repeated addition printed %q, expected node 3", output)
	}
	stopLoad()
}

func TestReplacingNodeReplacesItsKeyDespiteCrashes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	stopLoad := c.startLoad(c.token)
	c.runCommand("node ok-to-stop --wait --reserve 0 1")
	c.nodes[1].stop(t)
	requireNoError(t, os.RemoveAll(c.getNodePath(1, "")))
	replacement := "node replace 1 --roster " + c.writeFile("new.yaml", c.initializeNode(1)) + " --output " + c.getPath("cluster.yaml")
	firstFile := c.readFile(c.getPath("cluster.yaml"))
	replace := c.startCommand(c.token, replacement)
	waitUntil(t, "the cluster file has the new node", func() bool { return c.readFile(c.getPath("cluster.yaml")) != firstFile || replace.hasExited() })
	c.killAtEachStep(1)
	replace.requireExit(t, 0, "1 of 1 nodes have joined")

	// The repetition has the initial key, and is neither checked nor committed as a further replacement.
	key, repetition := c.getPublicKey(1), c.startCommand(c.token, replacement)
	repetition.requireExit(t, 0, "")
	if strings.Contains(repetition.stderr.String(), "safe to replace") || !slices.Equal(c.getRosterEntry(1).PublicKeys, []string{key}) {
		t.Errorf("the repetition has left the roster entry %+v", c.getRosterEntry(1))
	}
	stopLoad()
}

// A machine image from before the first start has that directory. With the first cluster file, it resembles a first start.
func TestJoinedNodeRefillsADataDirectoryFromBeforeItsFirstStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	addition := "node add " + c.writeFile("new.yaml", c.initializeNode(3)) + " --output " + c.getPath("cluster.yaml")
	dataPath, oldCopy, value := c.getNodePath(3, "data"), c.getPath("old-data"), strings.Repeat("v", 8000)
	requireNoError(t, os.CopyFS(oldCopy, os.DirFS(dataPath)))
	c.runCommand(addition)
	c.copyClusterFile(3)
	c.startNode(3)
	c.runCommand(addition + " --wait --output " + c.getPath("later-cluster.yaml"))
	requirePut(t, c.getURL(3), c.token, "key", value)

	c.nodes[3].stop(t)
	requireNoError(t, os.RemoveAll(dataPath))
	requireNoError(t, os.Rename(oldCopy, dataPath))
	c.copyClusterFile(3)
	c.startNode(3)
	c.waitUntilReady(3)
	requireValue(t, c.getURL(3), "key", value)
	_, health := sendRequest(http.MethodGet, c.getAdminURL(3)+adminapi.HealthPath, c.token, "")
	requireContains(t, health, `"has_new_disk":true`)
}

func TestNodeJoinsWithAClusterFileThatItCannotReplace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	addition := "node add " + c.writeFile("new.yaml", c.initializeNode(3)) + " --output " + c.getPath("cluster.yaml")
	initialKey := c.getPublicKey(3)
	c.runCommand(addition)
	c.copyClusterFile(3)
	requireNoError(t, os.Mkdir(c.getNodePath(3, "cluster.yaml.lock"), 0o700))
	c.startNode(3)
	c.runCommand(addition + " --wait")
	c.nodes[3].stop(t)
	requireContains(t, c.nodes[3].stderr.String(), "the cluster file keeps the old keys")
	c.startNode(3)
	c.waitUntilReady(3)
	c.requireKeyReplaced(3, initialKey)
}
