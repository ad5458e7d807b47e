package main

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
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
)

var shouldWriteFixture = flag.Bool("write-fixture", false, "create the compatibility fixture of the current format in testdata")

const fixtureKeyNotice = "TEST DATA. This key is published. Never use it in a real cluster.\n"

// fixtureWriter fills a one-node cluster, and keeps the last acknowledged write of each key.
type fixtureWriter struct {
	t       *testing.T
	node    singleNode
	store   *client.Client
	records map[string]fixtureRecord
}

// writeFixture fails if path exists.
func writeFixture(t *testing.T, path string) {
	node := createSingleNode(t)
	w := &fixtureWriter{t: t, node: node, store: newNodeClient(t, node, node.token), records: map[string]fixtureRecord{}}
	server := node.startServeAndWait(t)
	// Otherwise the age of the fixture would decide whether its pages are rewritten before they are read.
	w.runCommand("relocation pause")
	manifest := fixtureManifest{
		AdminToken:   node.token,
		ScopedToken:  w.runCommand("token create --role write --prefix scoped/ --holder test-data"),
		RevokedToken: w.runCommand("token create --role write --holder revoked-test-data"),
	}
	w.runCommand("token revoke --holder revoked-test-data")

	w.putEdgeCases("paged")
	w.putKey("large", strings.Repeat("0123456789abcdef", client.MaxValueSize/16))
	// These inline values exceed the budget of recent, which causes a flush.
	for index := range 500 {
		w.putKey(fmt.Sprintf("filler/%03d", index), fmt.Sprintf("%0128d", index))
	}
	waitUntil(t, "a flush has written several pages", func() bool { return w.getDataShardStatus().PageCount > 1 })

	// A restart moves the write-ahead log into tables. The later writes stay in the new log.
	server.stop(t)
	server = node.startServeAndWait(t)
	w.putEdgeCases("recent")
	w.putKey("filler/001", "overwrites a paged record")
	w.deleteKey("filler/002")
	w.runCommand("backup create", node.getPath(fixtureBackupName))
	status := w.getDataShardStatus()
	server.stop(t)
	tableFiles, err := filepath.Glob(node.getPath("data/pebble/*.sst"))
	if err != nil || len(tableFiles) == 0 || status.PagedKeyCount == 0 || status.RecentCount == 0 {
		t.Fatalf("expected tables, paged keys and recent records, got files %v, error %v and status %+v", tableFiles, err, status)
	}
	t.Logf("%d keys, %d pages, %d paged keys, %d recent records", len(w.records), status.PageCount, status.PagedKeyCount, status.RecentCount)

	manifest.WrittenAt = time.Now()
	for _, key := range slices.Sorted(maps.Keys(w.records)) {
		manifest.Records = append(manifest.Records, w.records[key])
	}
	w.writeArchive(path, manifest)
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
	w.records[key] = fixtureRecord{Key: []byte(key), Value: []byte(value), Version: result.Version}
}

func (w *fixtureWriter) deleteKey(key string) {
	result, err := w.store.Delete(w.t.Context(), key)
	requireNoError(w.t, err)
	w.records[key] = fixtureRecord{Key: []byte(key), Version: result.Version, IsDeleted: true}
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

func (w *fixtureWriter) writeArchive(path string, manifest fixtureManifest) {
	encoded, err := json.Marshal(manifest)
	requireNoError(w.t, errors.Join(err, os.WriteFile(w.node.getPath(fixtureManifestName), encoded, 0o600)))
	// A PEM decoder skips the text before the block.
	key, err := os.ReadFile(w.node.getPath("node.key"))
	requireNoError(w.t, errors.Join(err, os.WriteFile(w.node.getPath("node.key"), append([]byte(fixtureKeyNotice), key...), 0o600)))
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	requireNoError(w.t, errors.Join(archive.AddFS(os.DirFS(w.node.directory)), archive.Close()))
	requireNoError(w.t, config.CreateFile(path, content.Bytes(), 0o644))
}
