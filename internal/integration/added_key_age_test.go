package integration

import (
	"regexp"
	"testing"
)

func TestOldKeyOfAnAddedNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	spareEntry, output := c.initializeNode(4), "--output="+c.getPath("cluster.yaml")
	c.runCommand("offboard --keep-own-token --no-tokens")
	creationTime := regexp.MustCompile(`key_created_at: .*`)
	for _, entry := range []string{
		spareEntry, creationTime.ReplaceAllString(spareEntry, ""), creationTime.ReplaceAllString(spareEntry, "key_created_at: 2200-01-01T00:00:00Z"),
	} {
		for _, commandLine := range []string{"node add", "node replace 2 --roster"} {
			c.startCommand(c.token, commandLine, c.writeFile("spare.yaml", entry), output).requireExit(t, 1, "a former operator has copied")
		}
	}
	c.runCommand("node add", c.getNodePath(0, "roster-entry.yaml"), output)
	c.runCommand("node add", c.writeFile("new.yaml", c.initializeNode(3)), output)
	if key := c.getRosterEntry(3).PublicKeys[0]; key != c.getPublicKey(3) {
		t.Fatalf("the first added node has the key %s, expected the one from after the offboarding", key)
	}
}
