package integration

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
)

// Every disk that had the write is old, so only the files outside the data directories can show the loss.
func TestOldDataDirectoriesServeNoOldValueUntilAWaiver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	restartNodes := func(changeFiles func(dataPath string)) {
		for slot := range 2 {
			c.nodes[slot].stop(t)
			changeFiles(c.getNodePath(slot, "data"))
		}
		for slot := range 2 {
			c.startNode(slot)
			c.waitForStatus(c.getURL(slot)+"/livez", http.StatusOK)
		}
	}
	requirePut(t, c.getURL(0), c.token, "key", "old")
	restartNodes(func(dataPath string) { requireNoError(t, os.CopyFS(dataPath+".copy", os.DirFS(dataPath))) })
	c.waitUntilReady(0)
	requirePut(t, c.getURL(0), c.token, "key", "new")
	restartNodes(func(dataPath string) {
		requireNoError(t, os.RemoveAll(dataPath))
		requireNoError(t, os.Rename(dataPath+".copy", dataPath))
	})
	waitUntil(t, "status to name both nodes", func() bool {
		if status, body := sendRequest(http.MethodGet, c.getURL(0)+"/v1/kv/key", "", ""); status == http.StatusOK {
			t.Fatalf("a read returned %q after the write of \"new\"", body)
		}
		return strings.Contains(c.runCommand("status"), "nodes [0 1]; start them")
	})

	const waiver = "node recover-without 0 1 --accept-data-loss"
	refused := c.startCommandAt(c.getAdminURL(0), c.token, waiver)
	refused.requireExit(t, 1, "proof of access")
	requireNoError(t, os.WriteFile(regexp.MustCompile(`empty file (\S+) `).FindStringSubmatch(refused.stderr.String())[1], nil, 0o600))
	c.startCommandAt(c.getAdminURL(0), c.token, waiver).requireExit(t, 0, "")
	requireValue(t, c.getURL(1), "key", "old")
}
