package integration

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
)

func TestRepeatedNodeInitPrintsTheSameEntryAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runCommand("node rekey 0")
	key := c.readFile(c.getNodePath(0, "node.key"))
	if entry := c.initializeNode(0); entry != c.readFile(c.getPath("roster.yaml")) || key != c.readFile(c.getNodePath(0, "node.key")) {
		t.Errorf("the repetition has changed the key, or the entry to %s", entry)
	}
	requireContains(t, c.runCommand("node targets"), `"targets":["127.0.0.1:7002"]`)
	startProcess(t, "node", "init", "--dir", c.getNodePath(0, ""), "--address", getLoopbackAddress(c.basePort+4)).requireExit(t, 1, "has another address")
}

func TestEveryLineOfAJSONLogIsJSON(t *testing.T) {
	t.Parallel()
	c := createCluster(t, 1)
	path := c.getNodePath(0, "config.yaml")
	requireNoError(t, os.WriteFile(path, []byte(c.readFile(path)+"log_format: json\n"), 0o600))
	c.startNode(0)
	c.waitUntilReady(0)
	duplicate := startProcess(t, "serve", "--config", path)
	duplicate.requireExit(t, 1, `"msg":"node has stopped"`)
	c.nodes[0].stop(t)
	requireContains(t, c.nodes[0].stderr.String(), `"msg":"node started"`)
	for line := range strings.Lines(c.nodes[0].stderr.String() + duplicate.stderr.String()) {
		if !json.Valid([]byte(line)) {
			t.Errorf("%q is not JSON", line)
		}
	}
}
