package integration

import (
	"os"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

func TestOffboardingSucceedsOnlyAfterEveryDecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	contractor := c.runCommand("token create --role admin --holder contractor")
	unnamedID := admin.GetTokenID(auth.HashSecret(c.runCommand("token create --role admin")))
	startProcess(t, "node", "add", c.writeFile("new.yaml", c.initializeNode(3)), "--output", c.getPath("cluster.yaml"),
		"--admin-url", c.getAdminURL(1), "--token-file", c.writeFile("contractor.token", contractor)).requireExit(t, 0, "")
	requireNoError(t, os.Remove(c.getNodePath(1, "audit.log")))
	c.copyClusterFile(3)
	c.startNode(3)
	c.waitUntilReady(3)
	requireContains(t, c.runCommand("node list"), "contractor")
	requireContains(t, c.runCommand("audit --holder contractor"), "node.add", "succeeded")

	c.startCommand(c.token, "offboard --holder contractor --dry-run").requireExit(t, 0, c.getURL(3))
	offboard := c.startCommand(c.token, "offboard --keep-own-token --holder contractor")
	if output := offboard.requireExit(t, 2, "need a decision"); strings.Contains(output, "Nothing is where it was") {
		t.Fatalf("the output reports success:\n%s", output)
	}
	requireContains(t, offboard.stderr.String(), unnamedID, c.getURL(3))
	requireContains(t, c.runCommand("offboard --keep-own-token --no-tokens --keep-node 3 --keep-token", unnamedID), "Nothing is where it was")
}
