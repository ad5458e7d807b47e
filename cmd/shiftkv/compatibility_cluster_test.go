package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestClusterOfFormat1OpensAfterAPowerLossDuringARotation(t *testing.T) {
	const nodeCount = 9
	directory, manifest := extractArchive(t, filepath.Join("testdata", "cluster-format-1.zip"))
	basePort, settings := findFreePorts(t, 3*nodeCount), "peer_addresses:\n"
	for id := range nodeCount {
		settings += fmt.Sprintf("  - {id: %d, address: %q}\n", id, getLoopbackAddress(basePort+3*id+1))
	}
	var nodes []singleNode
	for id := range nodeCount {
		node := configureFixtureNode(t, filepath.Join(directory, fmt.Sprint("node-", id)), basePort+3*id, settings)
		startProcess(t, "serve", "--config", node.getPath("config.yaml"))
		nodes = append(nodes, node)
	}
	for _, node := range nodes {
		waitUntil(t, node.url+" is ready", func() bool {
			status, _ := sendRequest(http.MethodGet, node.url+"/readyz", "", "")
			return status == http.StatusOK
		})
		requireFixtureContent(t, node, manifest)
	}
	// A node refuses a write ID from the future. An old one stays valid, because the floor follows monotonic time.
	if time.Now().After(manifest.WrittenAt) {
		for index, record := range manifest.Records {
			if record.WriteID != "" {
				requireRecordedResult(t, nodes[index%nodeCount], manifest.AdminToken, record)
			}
		}
	}

	// The check fails for replicas whose digests differ, and until every node has verified its copies.
	tokenPath := filepath.Join(directory, "token")
	requireNoError(t, os.WriteFile(tokenPath, []byte(manifest.AdminToken), 0o600))
	connection := []string{"--admin-url", nodes[0].adminURL, "--token-file", tokenPath}
	waitUntil(t, "no node is refilling", func() bool {
		status, health := sendRequest(http.MethodGet, nodes[0].adminURL+"/v1/nodes/health", manifest.AdminToken, "")
		return status == http.StatusOK && !strings.Contains(health, `"is_refilling":true`)
	})
	startProcess(t, append([]string{"status", "--check"}, connection...)...).requireExit(t, 0, "")
	requireRecords(t, nodes[0], manifest.Records)
}

// requireRecordedResult repeats the write of record with its write ID, and expects its original version.
func requireRecordedResult(t *testing.T, node singleNode, token string, record fixtureRecord) {
	t.Helper()
	method := http.MethodPut
	if record.IsDeleted {
		method = http.MethodDelete
	}
	request, err := http.NewRequestWithContext(t.Context(), method, node.url+"/v1/kv/"+string(record.Key), strings.NewReader(string(record.Value)))
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set(publicapi.WriteIDHeader, record.WriteID)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	var result struct {
		Version uint64 `json:"version,string"`
	}
	if json.Unmarshal(body, &result) != nil || result.Version != record.Version {
		t.Fatalf("repeating the write of key %q returned %s, expected version %d", record.Key, body, record.Version)
	}
}
