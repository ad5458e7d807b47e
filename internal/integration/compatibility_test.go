package integration

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
)

// A fixture is the zipped directory of a cluster, with these additional files. Format 1 had no endpoint list.
const (
	fixtureManifestName     = "manifest.json"
	fixtureBackupName       = "backup"
	fixtureEndpointListName = "endpoints.json"
)

const singleNodeFixturePath = "testdata/format-1.zip"

// fixtureManifest lists what the fixture's cluster acknowledged.
type fixtureManifest struct {
	WrittenAt time.Time `json:"written_at"`
	// AdminToken has every role, and ScopedToken may write keys that start with "scoped/". No token expires.
	AdminToken   string          `json:"test_admin_token"`
	ScopedToken  string          `json:"test_scoped_token"`
	RevokedToken string          `json:"test_revoked_token"`
	Records      []fixtureRecord `json:"records"`
}

type fixtureRecord struct {
	Key       []byte `json:"key"`
	Value     []byte `json:"value"`
	Version   uint64 `json:"version"`
	IsDeleted bool   `json:"is_deleted"`
	WriteID   string `json:"write_id,omitempty"`
}

func getClusterFixturePath(formatVersion int) string {
	return fmt.Sprintf("testdata/cluster-format-%d.zip", formatVersion)
}

func TestFixtureBackupsRemainRestorable(t *testing.T) {
	t.Parallel()
	paths := []string{singleNodeFixturePath}
	for formatVersion := 2; formatVersion <= newestFixtureFormat; formatVersion++ {
		paths = append(paths, getClusterFixturePath(formatVersion))
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory, manifest := extractArchive(t, path)
			backupPath, target := filepath.Join(directory, fixtureBackupName), startBulkCluster(t, 1)
			requireContains(t, startProcess(t, "backup", "verify", backupPath, "--skip-signature-check").requireExit(t, 0, ""), "intact")
			target.requireRun(0, "Restored", "backup", "restore", backupPath, "--skip-signature-check")
			expected := map[string]string{}
			for _, record := range manifest.Records {
				if !record.IsDeleted {
					expected[string(record.Key)] = string(record.Value)
				}
			}
			target.requireContent(expected)
		})
	}
}

func TestFixtureEndpointListsRemainReadable(t *testing.T) {
	t.Parallel()
	for formatVersion := 2; formatVersion <= newestFixtureFormat; formatVersion++ {
		directory, _ := extractArchive(t, getClusterFixturePath(formatVersion))
		content, err := os.ReadFile(filepath.Join(directory, fixtureEndpointListName))
		requireNoError(t, err)
		if list, err := client.ParseEndpointList(content); err != nil || len(list.GetURLs()) != fixtureNodeCount {
			t.Errorf("format %d: got the list %+v and error %v, expected %d URLs", formatVersion, list, err, fixtureNodeCount)
		}
	}
}

func extractArchive(t *testing.T, path string) (directory string, manifest fixtureManifest) {
	t.Helper()
	archive, err := zip.OpenReader(path)
	requireNoError(t, err)
	directory = t.TempDir()
	requireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	content, err := os.ReadFile(filepath.Join(directory, fixtureManifestName))
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &manifest)))
	if len(manifest.Records) == 0 {
		t.Fatalf("%s has no records", fixtureManifestName)
	}
	return directory, manifest
}

// configureFixtureNode moves the listeners to the three ports from basePort on, and appends settings.
func configureFixtureNode(t *testing.T, directory string, basePort int, settings string) singleNode {
	t.Helper()
	node := singleNode{directory: directory, url: "http://" + getLoopbackAddress(basePort), adminURL: "http://" + getLoopbackAddress(basePort+2)}
	configuration, err := os.ReadFile(node.getPath("config.yaml"))
	requireNoError(t, errors.Join(err, os.Chmod(node.getPath("node.key"), 0o600)))
	configuration = fmt.Appendf(regexp.MustCompile(`(?m)^\w+_listen:.*\n`).ReplaceAll(configuration, nil),
		"public_listen: %s\npeer_listen: %s\nadmin_listen: %s\n%s", getLoopbackAddress(basePort), getLoopbackAddress(basePort+1), getLoopbackAddress(basePort+2), settings)
	requireNoError(t, os.WriteFile(node.getPath("config.yaml"), configuration, 0o600))
	return node
}

func requireFixtureContent(t *testing.T, node singleNode, manifest fixtureManifest) {
	t.Helper()
	requireRecords(t, node, manifest.Records)
	requireStatus(t, http.StatusOK, http.MethodGet, node.adminURL+"/v1/status", manifest.AdminToken)
	requireStatus(t, http.StatusForbidden, http.MethodPut, node.url+"/v1/kv/other", manifest.ScopedToken)
	requireStatus(t, http.StatusUnauthorized, http.MethodPut, node.url+"/v1/kv/other", manifest.RevokedToken)
}

// The roster keeps its addresses, which one node never uses.
func TestSingleNodeOfFormat1Opens(t *testing.T) {
	t.Parallel()
	directory, manifest := extractArchive(t, singleNodeFixturePath)
	node := configureFixtureNode(t, directory, findFreePorts(t, 3), "")
	server := node.startServeAndWait(t, "--confirm-single-node")
	requireFixtureContent(t, node, manifest)
	addRecord(t, node, &manifest)

	// The second start reads whatever the first one converted.
	server.stop(t)
	node.startServeAndWait(t)
	requireRecords(t, node, manifest.Records)
}

// addRecord writes a new key, requires a version above all of manifest, and appends the record to manifest.
func addRecord(t *testing.T, node singleNode, manifest *fixtureManifest) {
	t.Helper()
	// With a clock before WrittenAt, a new write ID may be below the shard's write ID floor.
	if !time.Now().After(manifest.WrittenAt) {
		return
	}
	added := fixtureRecord{Key: []byte("scoped/added"), Value: bytes.Repeat([]byte("added"), 200)}
	result, err := newNodeClient(t, node, manifest.ScopedToken).Put(t.Context(), string(added.Key), added.Value)
	requireNoError(t, err)
	added.Version = result.Version
	for _, record := range manifest.Records {
		if added.Version <= record.Version {
			t.Fatalf("a new write got version %d, expected more than version %d of key %.50q", added.Version, record.Version, record.Key)
		}
	}
	manifest.Records = append(manifest.Records, added)
}

func newNodeClient(t *testing.T, node singleNode, token string) *client.Client {
	t.Helper()
	store, err := client.New(client.Config{Endpoints: []string{node.url}, Token: token})
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func requireRecords(t *testing.T, node singleNode, records []fixtureRecord) {
	t.Helper()
	store := newNodeClient(t, node, "")
	for _, record := range records {
		item, err := store.Get(t.Context(), string(record.Key))
		if record.IsDeleted {
			if !errors.Is(err, client.ErrNotFound) {
				t.Fatalf("deleted key %.50q: got version %d and error %v, expected ErrNotFound", record.Key, item.Version, err)
			}
		} else if err != nil || item.Version != record.Version || !bytes.Equal(item.Value, record.Value) {
			t.Fatalf("key %.50q: got version %d, value %.50q and error %v, expected version %d and value %.50q",
				record.Key, item.Version, item.Value, err, record.Version, record.Value)
		}
	}
}
