package main

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// A reset prefers any state that has reached these counters to the backup.
func TestBackupVersionsCoverWritesDuringItsScan(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	writeKey := sync.OnceFunc(func() { sendRequest(http.MethodPut, cluster.Nodes[0].URL+"/v1/kv/key", cluster.Token, "value") })
	endpoints := cluster.startRestoreProxy(func(request *http.Request) bool {
		if request.URL.Path == publicapi.ScanPath {
			writeKey()
		}
		return true
	})
	createBackup := func(name string) map[int]uint64 {
		cluster.requireRun(0, "Saved 1 key", "backup", "create", cluster.getPath(name), endpoints)
		summary, err := backup.Read(strings.NewReader(cluster.readFile(name)), func(client.Entry) error { return nil })
		requireNoError(t, err)
		if len(summary.ShardVersions) == 0 {
			t.Fatal("ShardVersions is empty")
		}
		return summary.ShardVersions
	}
	versions := createBackup("concurrent")
	for shard, expected := range createBackup("later") {
		if versions[shard] != expected {
			t.Errorf("shard %d has version %d, expected %d", shard, versions[shard], expected)
		}
	}
}
