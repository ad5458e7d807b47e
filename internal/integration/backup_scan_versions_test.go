package integration

import (
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// A reset cannot order the backup and a state between its two counters.
func TestBackupVersionsOmitWritesAfterItsScan(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	writeKey := sync.OnceFunc(func() { sendRequest(http.MethodPut, cluster.Nodes[0].URL+"/v1/kv/key", cluster.Token, "value") })
	endpoints := cluster.startRestoreProxy(func(request *http.Request) bool {
		if request.URL.Path == publicapi.VersionPath {
			writeKey()
		}
		return true
	})
	cluster.requireRun(0, "Saved 0 keys", "backup", "create", cluster.getPath("backup"), endpoints)
	requireValue(t, cluster.Nodes[0].URL, "key", "value")
	summary, err := backup.Read(strings.NewReader(cluster.readFile("backup")), func(client.Entry) error { return nil })
	if requireNoError(t, err); len(summary.ShardVersions) == 0 || !maps.Equal(summary.ShardVersions, summary.StartVersions) {
		t.Errorf("the backup ends at %v, expected its start %v", summary.ShardVersions, summary.StartVersions)
	}
}
