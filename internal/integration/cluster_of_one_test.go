package integration

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestClusterOfOneMovesToALargerClusterOnlyByABackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	roster, output := c.writeFile("new.yaml", c.initializeNode(1)+c.initializeNode(2)), c.getPath("new-cluster.yaml")
	c.startCommand(c.token, "node add", roster, "--output", output).requireExit(t, 1, "shiftkv backup create")
	c.startCommand(c.token, "node replace 0 --roster", roster, "--output", output).requireExit(t, 1, "shiftkv backup restore")
	// The server refuses, also a new node at the address of the only one.
	body := fmt.Sprintf(`{"replaces":[0],"nodes":[{"address":%q,"public_url":%q,"public_keys":["%x"]}]}`, getLoopbackAddress(c.basePort+1), c.getURL(0), []byte(drawPublicKey(t)))
	if status, response := c.sendTicketedAction("/v1/nodes/add", c.token, body); status != http.StatusConflict || !strings.Contains(response, "backup restore") {
		t.Errorf("got %d %s, expected a refusal that names the restore", status, response)
	}
	if list := c.runCommand("node list"); strings.Count(list, "\n") != 1 {
		t.Fatalf("expected one node:\n%s", list)
	}

	backup, larger := c.getPath("backup"), startCluster(t, 3)
	c.runCommand("backup create", backup, "--endpoints", c.getURL(0))
	larger.runCommand("backup restore", backup, "--endpoints", larger.getURL(0))
	requireValue(t, larger.getURL(2), "key", "value")
}

func TestClusterOfTwoGrowsButDoesNotShrink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.startCommand(c.token, "node remove 1").requireExit(t, 1, "the minimum is 3")
	c.runCommand("node add", c.writeFile("new.yaml", c.initializeNode(2)), "--output", c.getPath("cluster.yaml"))
	c.startCommand(c.token, "node remove 1").requireExit(t, 1, "the minimum is 3")
	c.copyClusterFile(2)
	c.startNode(2)
	c.runCommand("node add --wait", c.getPath("new.yaml"), "--output", c.getPath("cluster.yaml"))
}
