package integration

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// startRestoreProxy returns the flag for a proxy of node 0 that forwards only the requests that isForwarded accepts.
func (c *bulkCluster) startRestoreProxy(isForwarded func(*http.Request) bool) string {
	nodeURL, err := url.Parse(c.Nodes[0].URL)
	requireNoError(c.T, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isForwarded(request) {
			httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusBadGateway)
		}
	}))
	c.Cleanup(proxy.Close)
	return "--endpoints=" + proxy.URL
}

// startPausedRestore returns once the restore has compared the cluster, and has not changed it. resume lets it continue.
func (c *bulkCluster) startPausedRestore(arguments ...string) (restore *process, resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	reportPause, resume := sync.OnceFunc(func() { close(paused) }), sync.OnceFunc(func() { close(resumed) })
	endpoints := c.startRestoreProxy(func(request *http.Request) bool {
		if request.Method == http.MethodPost {
			reportPause()
			<-resumed
		}
		return true
	})
	restore = c.startCommand(append([]string{"backup", "restore", endpoints}, arguments...)...)
	c.Cleanup(resume)
	select {
	case <-paused:
	case <-restore.exited:
		c.Fatal("the restore exited before its first POST")
	}
	return restore, resume
}

func TestRepeatedRestoreKeepsWritesAfterTheFailure(t *testing.T) {
	t.Parallel()
	for _, step := range []string{publicapi.RestoreStart, publicapi.RestoreFinish} {
		t.Run(step, func(t *testing.T) {
			_, values, path := startBackedUpCluster(t)
			cluster := startBulkCluster(t, 3)
			cluster.requireRun(0, "Restored 200 keys", "backup", "restore", path)
			generation, err := cluster.client.GetGeneration(t.Context(), 1)
			requireNoError(t, err)
			failed := cluster.startCommand("backup", "restore", path, "--overwrite", cluster.startRestoreProxy(func(request *http.Request) bool {
				return request.URL.Query().Get("restore") != step || request.URL.Query().Get("shard") == "1"
			}))
			waitUntil(t, "shard 1 has completed the step", func() bool {
				state, err := cluster.client.GetRestoreState(t.Context(), 1)
				return err == nil && state.Generation > generation && state.IsRestoring == (step == publicapi.RestoreStart)
			})
			requireNoError(t, failed.command.Process.Kill())
			cluster.requireRun(2, "unavailable", "status", "--check")
			for key := range values {
				if status, _ := sendRequest(http.MethodPut, cluster.Nodes[0].URL+"/v1/kv/"+key, cluster.Token, "later"); status == http.StatusOK {
					values[key] = "later"
				}
			}
			cluster.requireRun(0, "in generation", "backup", "restore", path, "--overwrite")
			cluster.requireContent(values)
			cluster.requireRun(0, "already complete", "backup", "restore", path, "--overwrite")
			cluster.requireRun(0, "Restored 200 keys", "backup", "restore", path, "--overwrite", "--job", "second")
		})
	}
}

func TestRestoreWithoutOverwriteKeepsAChangeDuringItsComparison(t *testing.T) {
	t.Parallel()
	for _, change := range [][]string{{"put", "k1", "later"}, {"delete", "k1"}} {
		t.Run(change[0], func(t *testing.T) {
			cluster, values, path := startBackedUpCluster(t)
			restore, resume := cluster.startPausedRestore(path)
			cluster.requireRun(0, "", change...)
			if delete(values, "k1"); change[0] == "put" {
				values["k1"] = "later"
			}
			resume()
			restore.requireExit(t, 1, "nothing was restored")
			cluster.requireContent(values)
			cluster.requireRun(0, "", "put", "k2", "v")
		})
	}
}

func TestConcurrentRestoresShareNoGeneration(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	values["k1"] = "later"
	cluster.requireRun(0, "", "put", "k1", "later")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("later"))
	first, resumeFirst := cluster.startPausedRestore(cluster.getPath("later"), "--overwrite", "--rate", "100")
	second, resumeSecond := cluster.startPausedRestore(path, "--overwrite", "--json")
	resumeFirst()
	var generation uint64
	waitUntil(t, "shard 1 is closed", func() bool {
		state, _ := cluster.client.GetRestoreState(t.Context(), 1) // An error gives the zero state.
		generation = state.Generation
		return state.IsRestoring || first.hasExited()
	})
	resumeSecond()
	waitUntil(t, "the second restore exits", second.hasExited)
	if strings.Contains(second.stdout.String(), fmt.Sprintf(`"generation":%d`, generation)) {
		t.Fatalf("both restores used generation %d", generation)
	}
	// The second one has a greater generation, and replaces the first, only if a minute ended between their starts.
	if !second.command.ProcessState.Success() {
		second.requireExit(t, 1, "another restore has started")
		first.requireExit(t, 0, "")
		cluster.requireContent(values)
	}
}

func TestRestoreExpiresTheIDOfEverySavedWrite(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ writerLead, operatorLag time.Duration }{
		"fast writer": {writerLead: 8 * time.Second}, "slow operator": {operatorLag: 4 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			source, target, id := startBulkCluster(t, 1), startBulkCluster(t, 1), publicapi.NewWriteID()
			copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(time.Now().Add(test.writerLead).UnixMilli()))[2:])
			source.requireRun(0, "", "put", "key", "value", "--write-id", id.String())
			source.requireRun(0, "", "backup", "create", source.getPath("backup"))
			target.requireRun(0, "Restored 1 keys", "backup", "restore", source.getPath("backup"), target.startRestoreProxy(func(request *http.Request) bool {
				if query := request.URL.Query(); query.Has("time") {
					query.Set("time", fmt.Sprint(wire.NewTimestamp(time.Now().Add(-test.operatorLag))))
					request.URL.RawQuery = query.Encode()
				}
				return true
			}))
			_, body := sendRequest(http.MethodPost, target.Nodes[0].URL+"/v1/resolve", target.Token, fmt.Sprintf(`{"key":"key","write_id":%q}`, id))
			requireContains(t, body, `"outcome":"expired"`)
		})
	}
}

func TestRaisedGenerationIsRecordedInTheCatalog(t *testing.T) {
	t.Parallel()
	cluster, generation := startBulkCluster(t, 1), publicapi.GetClockGeneration(time.Now())+60
	requireNoError(t, cluster.client.StartGeneration(t.Context(), 1, generation))
	_, body := sendRequest(http.MethodGet, cluster.Nodes[0].URL+"/v1/restore", cluster.Token, "")
	requireContains(t, body, fmt.Sprintf(`"max_generation":%d`, generation))
}

func TestRestoreClosesNoShardIfAPageIsUnreadable(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	endpoints := cluster.startRestoreProxy(func(request *http.Request) bool { return request.URL.Path != publicapi.ScanPath })
	cluster.requireRun(1, "nothing was restored", "backup", "restore", path, "--overwrite", "--timeout", "5s", endpoints)
	cluster.requireContent(values)
}

func TestRestoreDoesNotWaitForADerivedID(t *testing.T) {
	t.Parallel()
	source, target := startBulkCluster(t, 1), startBulkCluster(t, 1)
	requirePut(t, source.Nodes[0].URL, source.Token, "key", "value")
	source.requireRun(0, "", "backup", "create", source.getPath("backup"))
	restore := target.startCommand("backup", "restore", source.getPath("backup"))
	if restore.requireExit(t, 0, ""); strings.Contains(restore.stderr.String(), "Waiting") {
		t.Errorf("the restore waited: %s", &restore.stderr)
	}
}
