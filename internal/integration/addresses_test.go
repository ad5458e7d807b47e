package integration

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

func TestClusterRecoversAfterEveryAddressHasChanged(t *testing.T) {
	t.Parallel()
	const nodeCount = 3
	c := startCluster(t, nodeCount)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	c.runCommand("node rekey")
	// Each node takes the address of the next one.
	settings := "peer_addresses:\n"
	var entries []string
	for slot := range nodeCount {
		address := getLoopbackAddress(c.basePort + 3*((slot+1)%nodeCount) + 1)
		settings += fmt.Sprintf("  - {id: %d, address: %q}\n", slot, address)
		entries = append(entries, fmt.Sprintf("id: %d address: %s", slot, address))
	}
	c.restartWithSettings(nodeCount, settings)
	for slot := range nodeCount {
		for _, entry := range entries {
			waitUntil(t, "the cluster file has "+entry, func() bool {
				return strings.Contains(strings.Join(strings.Fields(c.readFile(c.getNodePath(slot, "cluster.yaml"))), " "), entry)
			})
		}
		path := c.getNodePath(slot, "config.yaml")
		requireNoError(t, os.WriteFile(path, []byte(strings.TrimSuffix(c.readFile(path), settings)), 0o600))
	}
	c.restartWithSettings(nodeCount, "")
	c.waitUntilReady(0)
	requireValue(t, c.getURL(0), "key", "value")

	c.restartWithSettings(1, `peer_addresses: [{id: 1, address: "[::1]:1"}]`)
	c.nodes[0].requireExit(t, storage.ExitCodePermanent, "mix IPv4 and IPv6")
}

func TestRepeatedEntryCorrectsThePublicURLAndMixedFamiliesAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	entry, correctedURL := c.readFile(c.getPath("roster.yaml")), strings.Replace(c.getURL(0), "127.0.0.1", "localhost", 1)
	c.runCommand("node add", c.writeFile("corrected.yaml", strings.Replace(entry, c.getURL(0), correctedURL, 1)), "--output", c.getPath("cluster.yaml"))
	waitUntil(t, "the endpoints have the corrected URL", func() bool {
		_, endpoints := sendRequest(http.MethodGet, c.getURL(0)+"/v1/endpoints", "", "")
		return strings.Contains(endpoints, correctedURL)
	})

	added := strings.Replace(c.initializeNode(1), getLoopbackAddress(c.basePort+4), fmt.Sprintf(`"[::1]:%d"`, c.basePort+4), 1)
	c.startCommand(c.token, "node add", c.writeFile("added.yaml", added), "--output", c.getPath("cluster.yaml")).requireExit(t, 1, "mix IPv4 and IPv6")
	startProcess(t, "cluster", "init", "--roster", c.writeFile("mixed.yaml", entry+added), "--output", c.getPath("other.yaml")).requireExit(t, 1, "mix IPv4 and IPv6")
}
