package integration

import (
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// writeLargeInput creates a new file in which "a/key" has value. Values of one length give the same size and the same first
// and last 64 KiB.
func (c *bulkCluster) writeLargeInput(name, value string) string {
	padding := formatLines(c.T, map[string]string{"padding": strings.Repeat("x", 70<<10)})
	path := c.writeFile("new", padding+formatLines(c.T, map[string]string{"a/key": value})+strings.Replace(padding, "padding", "trailer", 1))
	requireNoError(c.T, os.Rename(path, c.getPath(name)))
	return c.getPath(name)
}

// killImportWithSameSample kills an import after it has recorded its digest. It returns the path of another input with
// the same sample, in which "a/key" has the value "right".
func (c *bulkCluster) killImportWithSameSample() string {
	c.killAtRequest(func(_ url.Values, request *http.Request) bool { return isImportRequest(request) }, false, "import", c.writeLargeInput("wrong", "wrong"))
	return c.writeLargeInput("right", "right")
}

func TestFileWithTheSampleOfAnotherJobStartsBeforeItIsRead(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	input := cluster.killImportWithSameSample()
	// The write precedes the resumption of the other job or, without one, the recording of the digest.
	endpoints := cluster.startInterceptingProxy(func(request *http.Request) bool {
		action := request.URL.Query().Get("action")
		return action == publicapi.RunResume || action == publicapi.RunRenew
	}, func() { cluster.applyWrites(cluster.client, "a/key=later") })
	cluster.requireRun(0, "Skipped 1 keys", "import", input, endpoints)
	requireValue(t, cluster.Nodes[0].URL, "a/key", "later")
}

func TestFileWithTheSampleOfAnAbortedJobIsImported(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	input := cluster.killImportWithSameSample()
	cluster.requireRun(0, "", "import", "abort", cluster.listOpenImports()[0].ID)
	cluster.requireRun(1, "cannot be continued safely", "import", cluster.getPath("wrong"))
	cluster.requireRun(0, "Stored 3 keys", "import", input)
	cluster.requireNoOpenImport()
}

func TestCheckpointOfAnUnreadFileLendsNoStartToACorrection(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	arguments := []string{"import", cluster.writeLargeInput("input", "wrong"), "--checkpoint", cluster.getPath("checkpoint")}
	cluster.killAtRequest(matchParameter("action", publicapi.RunRenew), false, arguments...)
	// The checkpoint of a process that is killed while it reads has no digest.
	cluster.writeFile("checkpoint", regexp.MustCompile(`,"input_digest":"\d+"`).ReplaceAllString(cluster.readFile("checkpoint"), ""))
	cluster.applyWrites(cluster.client, "a/key=later")
	cluster.writeLargeInput("input", "right")
	cluster.requireRun(1, "a copy or a correction", arguments...)
	cluster.requireRun(0, "Skipped 1 keys", append(arguments, "--same-input")...)
}

func TestRollbackIsNoRepetitionOfARestoreWithoutARecordedEnd(t *testing.T) {
	t.Parallel()
	for firstFlag, refusal := range map[string]string{"--overwrite": "a later import has overwritten keys", "--overwrite=false": "omit --overwrite"} {
		cluster, values, path := startBackedUpCluster(t)
		cluster.killAtRequest(matchParameter("phase", "4"), false, "backup", "restore", path, firstFlag)
		cluster.requireRun(0, "", "import", cluster.writeInput("wrong", "wrong", "k1"))
		for range 2 {
			cluster.requireRun(1, refusal, "backup", "restore", path, "--overwrite")
		}
		cluster.requireRun(0, "Restored", "backup", "restore", path, "--overwrite", "--job", "rollback")
		cluster.requireContent(values)
	}
}

func TestRefusedCheckpointKeepsTheRecordOfItsJob(t *testing.T) {
	t.Parallel()
	cluster, _, path := startBackedUpCluster(t)
	arguments := []string{"import", cluster.writeInput("new", "imported", "k1"), "--checkpoint", cluster.getPath("checkpoint")}
	cluster.killAtRequest(matchParameter("action", publicapi.RunComplete), false, arguments...)
	cluster.requireRun(0, "", "backup", "restore", path, "--overwrite")
	cluster.applyWrites(cluster.client, "k1=later")
	cluster.requireRun(1, "cannot be resumed safely", arguments...)
	requireNoError(t, os.Remove(cluster.getPath("checkpoint")))
	cluster.requireRun(1, "cannot be continued safely", arguments...)
	requireValue(t, cluster.Nodes[0].URL, "k1", "later")
	cluster.requireRun(0, "Stored 1 keys", append(arguments, "--job", "second")...)
}
