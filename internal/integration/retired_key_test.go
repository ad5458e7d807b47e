package integration

import (
	"encoding/json"
	"net/http"
	"regexp"
	"testing"
)

// formatAdditionWithLastKey returns a "node add" command for a new node in slot, with the current key of the roster's last node.
func (c *testCluster) formatAdditionWithLastKey(slot int) string {
	var roster struct {
		Nodes []struct {
			PublicKeys []string `json:"public_keys"`
		} `json:"nodes"`
	}
	_, body := sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/nodes", c.token, "")
	requireNoError(c.t, json.Unmarshal([]byte(body), &roster))
	key := roster.Nodes[len(roster.Nodes)-1].PublicKeys[0]
	entry := regexp.MustCompile(`public_key: [^\s,}]+`).ReplaceAllLiteralString(c.initializeNode(slot), "public_key: "+key)
	requireContains(c.t, entry, key)
	return "node add " + c.writeFile("new.yaml", entry) + " --output " + c.getPath("cluster.yaml")
}

func TestKeyBetweenTwoReplacementsIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("node rekey")
	addition := c.formatAdditionWithLastKey(3)
	c.runCommand("node rekey")
	c.startCommand(c.token, addition).requireExit(t, 1, "a retired key of node 2")
}
