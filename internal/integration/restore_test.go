package integration

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
)

// startBackedUpCluster returns a cluster with the keys k0 to k199, and the path of its backup.
func startBackedUpCluster(t *testing.T) (cluster *bulkCluster, values map[string]string, path string) {
	cluster, values = startBulkCluster(t, 1), map[string]string{}
	for index := range 200 {
		values[fmt.Sprint("k", index)] = fmt.Sprintf("%0*d", index, index)
	}
	cluster.requireRun(0, "Created 200 keys", "import", cluster.writeFile("input", formatLines(t, values)))
	cluster.requireRun(0, "Saved 200 keys", "backup", "create", cluster.getPath("backup"))
	return cluster, values, cluster.getPath("backup")
}

func (c *bulkCluster) waitForCheckpointProgress() {
	waitUntil(c.T, "the checkpoint has progress", func() bool {
		content, _ := os.ReadFile(c.getPath("checkpoint")) // It does not exist at first.
		return bytes.Contains(content, []byte(`"key_counts":{"`))
	})
}

// interruptCommand kills an import or a restore after its first keys.
func (c *bulkCluster) interruptCommand(arguments ...string) {
	interrupted := c.startCommand(append(arguments, "--rate", "20", "--checkpoint", c.getPath("checkpoint"))...)
	c.waitForCheckpointProgress()
	requireNoError(c.T, interrupted.command.Process.Kill())
}

func TestBackupKeepsAnEarlierOneThatItCannotReplace(t *testing.T) {
	t.Parallel()
	source, _, path := startBackedUpCluster(t)
	source.requireRun(0, "Saved 200 keys", "backup", "create", path)
	content, other := source.readFile("backup"), startBulkCluster(t, 1)
	other.requireRun(1, "the backup is of cluster", "backup", "create", path)
	other.requireRun(1, "the backup is of cluster", "backup", "restore", path, "--shard", "1", "--accept-data-loss")
	source.requireRun(1, "no readable summary", "backup", "create", source.writeFile("truncated", content[:len(content)/2]))
	other.requireRun(0, "Saved 0 keys", "backup", "create", other.getPath("empty"))
	source.requireRun(0, "Deleted 200 of 200", "backup", "restore", other.getPath("empty"), "--delete-extra-keys")
	source.requireRun(1, "it has 200 keys, and the cluster only 0", "backup", "create", path)
	if source.readFile("backup") != content {
		t.Fatal("a refused command changed the backup")
	}
	source.requireRun(0, "Saved 0 keys", "backup", "create", path, "--overwrite")
}

func TestRestoreOverOtherDataNeedsFlagAndCountsChanges(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	cluster.requireRun(0, `"created_count":0,"overwritten_count":0`, "backup", "restore", path, "--json")
	for counts, change := range map[string][]string{
		`"created_count":0,"overwritten_count":1`: {"put", "k199", "revoked"}, `"created_count":1,"overwritten_count":0`: {"delete", "k99"},
	} {
		cluster.requireRun(0, "", change...)
		cluster.requireRun(1, fmt.Sprintf("the key %q", change[1]), "backup", "restore", path, "--job", change[0])
		cluster.requireRun(0, counts, "backup", "restore", path, "--overwrite", "--json", "--job", change[0])
		cluster.requireRun(0, "", change...)
		cluster.requireRun(0, counts, "import", cluster.getPath("input"), "--json", "--job", change[0])
	}
	cluster.requireContent(values)
	cluster.requireRun(0, "", "put", "extra", "v")
	cluster.requireRun(1, "--overwrite", "backup", "restore", path)
}

func TestInterruptedRestoreLeavesClusterUnavailable(t *testing.T) {
	t.Parallel()
	_, values, path := startBackedUpCluster(t)
	target := startBulkCluster(t, 3)
	target.interruptCommand("backup", "restore", path)
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		if code, body := sendRequest(method, target.Nodes[0].URL+"/v1/kv/k99", target.Token, ""); code != http.StatusServiceUnavailable {
			t.Fatalf("%s after the interruption returned %d: %s", method, code, body)
		}
	}
	target.requireRun(2, "unavailable", "status", "--check")
	target.requireRun(1, "not complete", "backup", "create", target.getPath("partial"))
	target.requireRun(1, "not complete", "export", "--timeout", "1s")
	checkpoint := target.readFile("checkpoint")
	target.requireRun(0, "the checkpoint lists as complete", "backup", "restore", path, "--checkpoint", target.getPath("checkpoint"))
	target.requireContent(values)

	// A copy of the checkpoint is outdated once the shards have been open, also if they are closed again.
	target.requireRun(0, "Stored 4 keys", "import", target.writeFile("changes", formatLines(t, map[string]string{"k0": "", "k1": "", "k10": "", "k100": ""})))
	target.requireRun(0, "", "backup", "create", target.getPath("changed"))
	target.interruptCommand("backup", "restore", target.getPath("changed"))
	target.requireRun(0, "overwrote 4", "backup", "restore", path, "--overwrite", "--checkpoint", target.writeFile("checkpoint", checkpoint))

	target.interruptCommand("backup", "restore", path, "--job", "second")
	target.requireRun(1, "--accept-data-loss", "backup", "abort-restore")
	target.requireRun(0, "Opened 2 shards", "backup", "abort-restore", "--accept-data-loss")
	target.requireContent(values)
}

func TestLargestEntriesPassProxyWithBodyLimitOfOneMebibyte(t *testing.T) {
	t.Parallel()
	cluster, values := startBulkCluster(t, 1), generateValues(3)
	for index := range 1500 {
		values[fmt.Sprint("k", index)] = fmt.Sprintf("%01000d", index)
	}
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	startProxy := func(maxBodySize int64) string {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.ContentLength > maxBodySize {
				writer.WriteHeader(http.StatusRequestEntityTooLarge)
			} else {
				httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(proxy.Close)
		return "--endpoints=" + proxy.URL
	}
	cluster.requireRun(1, "a proxy refused a body", "import", cluster.writeFile("small", `{"key":"a","value":"b"}`), startProxy(1))
	cluster.requireRun(0, "Stored 1503 keys", "import", cluster.writeFile("input", formatLines(t, values)), startProxy(1<<20))
	cluster.requireContent(values)
}
