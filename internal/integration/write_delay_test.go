package integration

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
)

func TestImportWaitsForTheWriteDelayAfterAWaiver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	for slot := range 3 {
		c.nodes[slot].stop(t)
	}
	c.startNode(0)
	c.startNode(1)
	c.waitForStatus(c.getURL(0)+"/livez", http.StatusOK)
	waitUntil(t, "status to name node 2", func() bool { return strings.Contains(c.runCommand("status"), "nodes [2]; start them") })
	const waiver = "node recover-without 2 --accept-data-loss"
	refused := c.startCommandAt(c.getAdminURL(0), c.token, waiver)
	refused.requireExit(t, 1, "proof of access")
	requireNoError(t, os.WriteFile(regexp.MustCompile(`empty file (\S+) `).FindStringSubmatch(refused.stderr.String())[1], nil, 0o600))
	c.startCommandAt(c.getAdminURL(0), c.token, waiver).requireExit(t, 0, "refuse write IDs until")

	requireValue(t, c.getURL(0), "key", "value")
	if _, err := c.newClientAt(c.token, 0).Put(t.Context(), "key", []byte("new")); !errors.Is(err, client.ErrWriteIDExpired) || !strings.Contains(err.Error(), "with a new ID from then on") {
		t.Fatalf("the write returned %v, expected ErrWriteIDExpired with the horizon", err)
	}
	horizon := regexp.MustCompile(`refuses write IDs until (\S+Z)`).FindStringSubmatch(c.runCommand("status"))
	if horizon == nil {
		t.Fatal("the status does not report the horizon")
	}
	c.startCommand(c.token, "status --check").requireExit(t, 2, horizon[0])
	put := c.startDataCommand(c.token, "put key new")
	put.requireExit(t, 6, "its ID has expired")
	if !strings.Contains(put.stderr.String(), "with a new ID from then on") {
		t.Fatalf("put does not report the horizon: %s", put.stderr.String())
	}
	start := startProcess(t, "import", "start", "--endpoints", c.getURL(0), "--token-file", c.writeFile("token", c.token))
	waitUntil(t, "the import to report its delay", func() bool { return strings.Contains(start.stderr.String(), "refuse new write IDs") })
}
