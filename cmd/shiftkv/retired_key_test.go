package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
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
	c := startCluster(t, 1)
	c.runCommand("node rekey")
	addition := c.formatAdditionWithLastKey(1)
	c.runCommand("node rekey")
	// The proxy makes the exit code independent of the node's decision.
	c.startCommandAt(c.startResponseDroppingProxy(), c.token, addition).requireExit(t, 1, "418")
	var violation error
	if _, body := sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/nodes", c.token, ""); strings.Contains(body, c.getURL(1)) {
		violation = errors.New("node add accepted a key that node rekey had replaced")
	}
	knownbug.ExpectFailure(t, "bug-intermediate-key-accepted", violation)
}
