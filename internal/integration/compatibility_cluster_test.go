package integration

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const fixtureNodeCount = 9

// newestFixtureFormat is the newest released format. An unreleased format can still change, so it has no fixture.
const newestFixtureFormat = 7

// Every later version must open each format. Never edit or replace the fixture of a released format. To release
// wire.ReleaseFormat, raise newestFixtureFormat and add the fixture with:
//
//	go test ./internal/integration -run TestClusterOfEachFormat -write-fixture
func TestClusterOfEachFormatOpensAfterAllNodesWereKilled(t *testing.T) {
	if *shouldWriteFixture {
		writeFixture(t, getClusterFixturePath(wire.ReleaseFormat))
	}
	if wire.ReleaseFormat > newestFixtureFormat+1 {
		t.Fatalf("wire.ReleaseFormat is %d, but format %d has no fixture", wire.ReleaseFormat, newestFixtureFormat+1)
	}
	t.Parallel()
	for formatVersion := 1; formatVersion <= newestFixtureFormat; formatVersion++ {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) {
			t.Parallel()
			checkClusterFixture(t, getClusterFixturePath(formatVersion))
		})
	}
}

// configureFixtureCluster moves the nodes in directory to the ports from basePort on.
func configureFixtureCluster(t *testing.T, directory string, basePort int, settings string) (nodes []singleNode) {
	for id := range fixtureNodeCount {
		nodes = append(nodes, configureFixtureNode(t, filepath.Join(directory, fmt.Sprint("node-", id)), basePort+3*id, settings))
	}
	return nodes
}

func startFixtureNodes(t *testing.T, nodes []singleNode) (servers []*process) {
	for _, node := range nodes {
		servers = append(servers, node.startServe(t))
	}
	for _, node := range nodes {
		waitUntil(t, node.url+" is ready", func() bool {
			status, _ := sendRequest(http.MethodGet, node.url+"/readyz", "", "")
			return status == http.StatusOK
		})
	}
	return servers
}

func checkClusterFixture(t *testing.T, path string) {
	directory, manifest := extractArchive(t, path)
	basePort, settings := findFreePorts(t, 3*fixtureNodeCount), "peer_addresses:\n"
	for id := range fixtureNodeCount {
		settings += fmt.Sprintf("  - {id: %d, address: %q}\n", id, getLoopbackAddress(basePort+3*id+1))
	}
	nodes := configureFixtureCluster(t, directory, basePort, settings)
	startFixtureNodes(t, nodes)
	for _, node := range nodes {
		requireFixtureContent(t, node, manifest)
	}
	// A node refuses a write ID from the future. An old one stays valid, because the floor follows monotonic time.
	if time.Now().After(manifest.WrittenAt) {
		for index, record := range manifest.Records {
			if record.WriteID != "" {
				requireRecordedResult(t, nodes[index%fixtureNodeCount], manifest.AdminToken, record)
			}
		}
	}
	tokenPath := filepath.Join(directory, "token")
	requireNoError(t, os.WriteFile(tokenPath, []byte(manifest.AdminToken), 0o600))
	m, changes := newMirror(), []string{"changes", "--cursor-file", filepath.Join(directory, "cursor"), "--endpoints", nodes[2].url, "--token-file", tokenPath}
	m.applyLines(t, startProcess(t, changes...).requireExit(t, 0, ""))
	addRecord(t, nodes[1], &manifest)
	m.applyLines(t, startProcess(t, changes...).requireExit(t, 0, ""))
	for _, record := range manifest.Records {
		if value, exists := m.values[string(record.Key)]; exists == record.IsDeleted || exists && value != string(record.Value) {
			t.Errorf("the change feed has %.50q for the key %.50q (exists: %t)", value, record.Key, exists)
		}
	}

	// The check fails for replicas whose digests differ, and until every node has verified its copies.
	// The roster keeps the public ports of the fixture, on which no node listens.
	connection := []string{"--admin-url", nodes[0].adminURL, "--endpoints", nodes[0].url, "--token-file", tokenPath}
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
	request, err := http.NewRequestWithContext(t.Context(), method, node.url+"/v1/kv?key="+url.QueryEscape(string(record.Key)), strings.NewReader(string(record.Value)))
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
