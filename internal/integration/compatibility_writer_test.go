package integration

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

var shouldWriteFixture = flag.Bool("write-fixture", false, "create the compatibility fixture of the current format in testdata")

const fixtureKeyNotice = "TEST DATA. This key is published. Never use it in a real cluster.\n"

// fixtureWriter fills a cluster through node, and keeps the last acknowledged write of each key.
type fixtureWriter struct {
	t       *testing.T
	node    singleNode
	store   *client.Client
	records map[string]fixtureRecord
}

// writeFixture fails if path exists.
func writeFixture(t *testing.T, path string) {
	cluster := createCluster(t, fixtureNodeCount, "--shards", "1")
	nodes := configureFixtureCluster(t, cluster.directory, cluster.basePort, "")
	node := nodes[0]
	node.token = cluster.token
	w := &fixtureWriter{t: t, node: node, store: newNodeClient(t, node, node.token), records: map[string]fixtureRecord{}}
	servers := startFixtureNodes(t, nodes)
	// Otherwise the age of the fixture would decide whether its pages are rewritten before they are read.
	w.runCommand("relocation pause")
	manifest := fixtureManifest{
		AdminToken:   node.token,
		ScopedToken:  w.runCommand("token create --role write --prefix scoped/ --holder test-data"),
		RevokedToken: w.runCommand("token create --role write --holder revoked-test-data"),
	}
	w.runCommand("token revoke --holder revoked-test-data")

	w.putEdgeCases("paged")
	w.putKey("large", strings.Repeat("0123456789abcdef", 5000))
	// These inline values exceed the budget of recent, which causes a flush.
	for index := range 500 {
		w.putKey(fmt.Sprintf("filler/%03d", index), fmt.Sprintf("%0128d", index))
	}
	waitUntil(t, "a flush has written several pages", func() bool { return w.getDataShardStatus().PageCount > 1 })

	// These fresh values stay below the budget of a value offload, and exceed one piece of a state.
	for index := range 16 {
		w.putKey(fmt.Sprintf("fresh/%02d", index), fmt.Sprintf("%04096d", index))
	}

	// A restart moves the write-ahead log into tables, and causes a rotation, which stores the state. Later writes stay in the log.
	epoch := w.getDataShardStatus().Epoch
	killProcesses(t, servers)
	servers = startFixtureNodes(t, nodes)
	waitUntil(t, "the data shard has rotated", func() bool { return w.getDataShardStatus().Epoch > epoch })
	w.putEdgeCases("recent")
	w.putKey("filler/001", "overwrites a paged record")
	w.deleteKey("filler/002")
	loggedValue := strings.Repeat("overwrites a fresh value", 100)
	w.putKey("fresh/00", loggedValue)
	w.runCommand("backup create", cluster.getPath(fixtureBackupName))
	cluster.writeFile(fixtureEndpointListName, w.runCommand("endpoints export"))
	status := w.getDataShardStatus()
	killProcesses(t, servers)
	tableFiles, err := filepath.Glob(node.getPath("data/pebble/*.sst"))
	if err != nil || len(tableFiles) == 0 || status.PagedKeyCount == 0 || status.RecentCount == 0 {
		t.Fatalf("expected tables, paged keys and recent records, got files %v, error %v and status %+v", tableFiles, err, status)
	}
	requirePiecesAndLoggedValue(t, nodes[status.Leader], status, loggedValue)
	t.Logf("%d keys, %d pages, %d paged keys, %d recent records", len(w.records), status.PageCount, status.PagedKeyCount, status.RecentCount)

	manifest.WrittenAt = time.Now()
	for _, key := range slices.Sorted(maps.Keys(w.records)) {
		manifest.Records = append(manifest.Records, w.records[key])
	}
	encoded, err := json.Marshal(manifest)
	requireNoError(t, err)
	cluster.writeFile(fixtureManifestName, string(encoded))
	writeArchive(t, path, cluster)
}

func killProcesses(t *testing.T, processes []*process) {
	for _, running := range processes {
		requireNoError(t, running.command.Process.Kill())
	}
	for _, killed := range processes {
		<-killed.exited
	}
}

// requirePiecesAndLoggedValue checks that a stopped node stores the group of status as several pieces, and as a log that contains value.
func requirePiecesAndLoggedValue(t *testing.T, node singleNode, status adminapi.ShardStatus, value string) {
	genesis, err := config.LoadGenesis(node.getPath("cluster.yaml"))
	requireNoError(t, err)
	// Open replays the DOUBLEWRITE files, which have the last batches of a killed node. It must not change the fixture.
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(node.getPath("data"))))
	store, err := storage.Open(storage.Options{
		Directory: directory, Owner: storage.Owner{ClusterID: genesis.ClusterID, NodeID: status.Leader}, Logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(t, err)
	// tstore/log.go defines these keys.
	groupPrefix := string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte("g"), uint16(status.Shard)), uint64(status.Epoch)))
	pieceCount, isLogged := 0, false
	err = store.Scan([]byte(groupPrefix), func(key, stored []byte) error {
		if bytes.HasPrefix(key, []byte(groupPrefix+"c")) {
			pieceCount++
		} else if bytes.HasPrefix(key, []byte(groupPrefix+"e")) && bytes.Contains(stored, []byte(value)) {
			isLogged = true
		}
		return nil
	})
	requireNoError(t, errors.Join(err, store.Close()))
	if pieceCount < 2 || !isLogged {
		t.Fatalf("pieceCount is %d and isLogged is %t, expected at least 2 and true", pieceCount, isLogged)
	}
}

// putEdgeCases writes unusual keys, a tombstone, and sizes around the inline limit.
func (w *fixtureWriter) putEdgeCases(suffix string) {
	for _, size := range []int{0, 1, 128, 129, 511, 512, 20_000} {
		key := fmt.Sprintf("size/%d/%s", size, suffix)
		w.putKey(key, strings.Repeat(key, size)[:size])
	}
	for _, prefix := range []string{"\x00", "\xff\xfe", "/a//../b?c=%2F#é 鍵\n", strings.Repeat("\xff", client.MaxKeySize-len(suffix))} {
		w.putKey(prefix+suffix, "\x00\x80"+prefix+suffix)
	}
	w.putKey("deleted/"+suffix, strings.Repeat("deleted", 100))
	w.deleteKey("deleted/" + suffix)
}

func (w *fixtureWriter) putKey(key, value string) {
	result, err := w.store.Put(w.t.Context(), key, []byte(value))
	requireNoError(w.t, err)
	w.records[key] = fixtureRecord{Key: []byte(key), Value: []byte(value), Version: result.Version, WriteID: result.WriteID}
}

func (w *fixtureWriter) deleteKey(key string) {
	result, err := w.store.Delete(w.t.Context(), key)
	requireNoError(w.t, err)
	w.records[key] = fixtureRecord{Key: []byte(key), Version: result.Version, IsDeleted: true, WriteID: result.WriteID}
}

// runCommand splits commandLine at spaces, and returns the standard output.
func (w *fixtureWriter) runCommand(commandLine string, arguments ...string) string {
	tokenPath := filepath.Join(w.t.TempDir(), "token")
	requireNoError(w.t, os.WriteFile(tokenPath, []byte(w.node.token), 0o600))
	arguments = append(arguments, "--endpoints", w.node.url, "--admin-url", w.node.adminURL, "--token-file", tokenPath)
	return strings.TrimSpace(startProcess(w.t, append(strings.Fields(commandLine), arguments...)...).requireExit(w.t, 0, ""))
}

func (w *fixtureWriter) getDataShardStatus() adminapi.ShardStatus {
	var status struct{ Shards []adminapi.ShardStatus }
	_, body := sendRequest(http.MethodGet, w.node.adminURL+"/v1/status", w.node.token, "")
	requireNoError(w.t, json.Unmarshal([]byte(body), &status))
	return status.Shards[len(status.Shards)-1]
}

func writeArchive(t *testing.T, path string, cluster *testCluster) {
	for id := range fixtureNodeCount {
		// A PEM decoder skips the text before the block.
		keyPath := cluster.getNodePath(id, "node.key")
		requireNoError(t, os.WriteFile(keyPath, []byte(fixtureKeyNotice+cluster.readFile(keyPath)), 0o600))
	}
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	requireNoError(t, errors.Join(archive.AddFS(os.DirFS(cluster.directory)), archive.Close()))
	requireNoError(t, config.CreateFile(path, content.Bytes(), 0o644))
}
