package main

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestSurvivorsOfALostClusterAreSalvagedIntoANewOne(t *testing.T) {
	t.Parallel()
	lost, values := startCluster(t, 3), map[string]string{}
	for index := range 6 {
		key := fmt.Sprint("k", index)
		values[key] = strings.Repeat(key, 1<<(3*index))
		requirePut(t, lost.getURL(0), lost.token, key, values[key])
	}
	requireNoError(t, lost.nodes[2].command.Process.Kill())
	// Each commit now needs node 0, so its entry tells that node that the first write is committed.
	for key, value := range values {
		requirePut(t, lost.getURL(0), lost.token, key+"-marker", value)
	}
	path := lost.getPath("salvaged")
	lost.startCommand(lost.token, "backup salvage", path, "1", "2").requireExit(t, 1, "nodes 1 are running")
	requireNoError(t, lost.nodes[1].command.Process.Kill())
	waitUntil(t, "node 1 has exited", lost.nodes[1].hasExited)

	status, body := sendRequest(http.MethodPost, lost.getAdminURL(0)+"/v1/shards/scan-survivors", lost.token, `{"scan_id": "1", "shard": 1, "lost_nodes": [1, 2]}`)
	proofPath := regexp.MustCompile(`/\S+/allow-recovery-\w+`).FindString(body)
	if status != http.StatusServiceUnavailable || proofPath == "" {
		t.Fatalf("a scan without proof of access returned %d: %s", status, body)
	}
	requireNoError(t, os.WriteFile(proofPath, nil, 0o600))
	salvage := lost.startCommand(lost.token, "backup salvage", path, "1", "2")
	replacement := startCluster(t, 1)
	waitUntil(t, "the salvage has ended", salvage.hasExited)
	report := lost.startCommand(lost.token, "backup verify", path).requireExit(t, 2, "may be incomplete")
	requireContains(t, report, "salvaged without nodes [1 2]")
	// The marker writes may be undecided.
	if strings.Contains(report, "-marker") {
		salvage.requireExit(t, 2, "may be absent or stale")
	} else {
		salvage.requireExit(t, 0, "")
	}

	restore := "backup restore --endpoints " + replacement.getURL(0)
	replacement.startCommand(replacement.token, restore, path).requireExit(t, 2, "--accept-data-loss")
	replacement.runCommand(restore, path, "--accept-data-loss")
	for key, value := range values {
		if requireValue(t, replacement.getURL(0), key, value); !strings.Contains(report, key+"-marker") {
			requireValue(t, replacement.getURL(0), key+"-marker", value)
		}
	}
}
