package integration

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

func TestBackupWithoutASecondZoneOmitsItsVersions(t *testing.T) {
	t.Parallel()
	c := startClusterWithZones(t, "aab")
	path := c.getPath("cluster.backup")
	c.runCommand("put key value --endpoints", c.getURL(0))
	c.nodes[2].stop(t)
	c.waitForStatus(c.getURL(0)+"/v1/kv/key", http.StatusOK)
	c.startCommand(c.token, "backup create --timeout 20s", path, "--endpoints", c.getURL(0)).requireExit(t, 0, "")
	summary, err := backup.Read(strings.NewReader(c.readFile(path)), func(client.Entry) error { return nil })
	if requireNoError(t, err); summary.KeyCount != 1 || summary.ShardVersions != nil {
		t.Errorf("the backup has %d keys and the versions %v, expected 1 and none", summary.KeyCount, summary.ShardVersions)
	}
}

func TestRepeatedPutWithoutAnIDSucceedsAfterABackup(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	requirePut(t, cluster.Nodes[0].URL, cluster.Token, "key", "value")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	requirePut(t, cluster.Nodes[0].URL, cluster.Token, "key", "value")
}

func TestBackupWithoutVersionsKeepsTheEarlierBackup(t *testing.T) {
	t.Parallel()
	c := startClusterWithZones(t, "aab")
	path := c.getPath("cluster.backup")
	c.runCommand("put first value --endpoints", c.getURL(0))
	c.runCommand("backup create", path, "--endpoints", c.getURL(0))
	expectedContent := c.readFile(path)
	c.runCommand("put second value --endpoints", c.getURL(0))
	c.nodes[2].stop(t)
	c.waitForStatus(c.getURL(0)+"/v1/kv/first", http.StatusOK)
	c.waitForStatus(c.getURL(0)+"/v1/kv/second", http.StatusOK)
	for _, flag := range []string{"--overwrite=false", "--overwrite"} {
		c.startCommand(c.token, "backup create --timeout 20s", flag, path, "--endpoints", c.getURL(0)).requireExit(t, 1, path+".unversioned")
		if c.readFile(path) != expectedContent {
			t.Fatalf("%s: the earlier backup was replaced", flag)
		}
		requireContains(t, c.runCommand("backup verify", path+".unversioned"), "intact: 2 keys")
	}
}
