package integration

import (
	"crypto/sha256"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/devcluster"
)

func TestImportIsIdentifiedByItsContent(t *testing.T) {
	t.Parallel()
	cluster, lines := startBulkCluster(t, 1), formatLines(t, racedValues)
	proxyURL := cluster.interceptFirstImport(func(writer http.ResponseWriter, _ func() int) { writer.WriteHeader(http.StatusRequestEntityTooLarge) })
	cluster.requireRun(1, "The same command continues", "import", cluster.writeFile("input", lines), "--endpoints", proxyURL)
	cluster.changeKeys()
	piped := startConfiguredProcess(t, func(command *exec.Cmd) { command.Stdin = strings.NewReader(lines) },
		"import", "-", "--cluster", cluster.getPath(devcluster.DescriptionFileName))
	piped.requireExit(t, 0, "Continuing the job")
	cluster.requireRun(0, "already complete", "import", cluster.writeFile("copy", lines), "--checkpoint", cluster.getPath("checkpoint"))
	cluster.requireContent(changedValues)
	cluster.requireNoOpenImport()

	// An import of an earlier file may be a rollback, so it is no success if it stores nothing.
	cluster.requireRun(0, "Stored 3 keys", "import", cluster.writeFile("input", strings.ReplaceAll(lines, "imported", "upgraded")), "--checkpoint", cluster.getPath("checkpoint"))
	cluster.requireRun(1, "a later import has overwritten keys", "import", cluster.getPath("copy"))
	cluster.requireRun(0, "Stored 3 keys", "import", cluster.getPath("copy"), "--job", "rollback")
	cluster.requireContent(racedValues)
}

func TestFileWithItsEarlierSizeAndTimeIsAnotherJob(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	writeInput := func(value string) string {
		path := cluster.writeFile("input", formatLines(t, map[string]string{"key": value}))
		requireNoError(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		return path
	}
	proxyURL := cluster.interceptFirstImport(func(writer http.ResponseWriter, _ func() int) { writer.WriteHeader(http.StatusRequestEntityTooLarge) })
	cluster.requireRun(1, "413", "import", writeInput("old"), "--endpoints", proxyURL)
	cluster.applyWrites(cluster.client, "key=between")
	cluster.requireRun(0, "Stored 1 keys", "import", writeInput("new"))
	cluster.requireContent(map[string]string{"key": "new"})
}

func TestJobThatCannotContinueIsRefusedEachTime(t *testing.T) {
	t.Parallel()
	cluster, _, path := startBackedUpCluster(t)
	input := cluster.writeFile("other", formatLines(t, racedValues))
	proxyURL := cluster.interceptFirstImport(func(writer http.ResponseWriter, _ func() int) { writer.WriteHeader(http.StatusRequestEntityTooLarge) })
	cluster.requireRun(1, "413", "import", input, "--endpoints", proxyURL)
	cluster.applyWrites(cluster.client, "k1=damaged")
	cluster.requireRun(0, "", "backup", "restore", path, "--overwrite")
	cluster.changeKeys()
	for range 2 {
		cluster.requireRun(1, "cannot be continued safely", "import", input)
	}
	requireValue(t, cluster.Nodes[0].URL, "put", "later")
	cluster.requireRun(1, "a restore has changed keys since", "import", cluster.getPath("input"))
}

// importAfterKilledImport delivers the request of a killed import of "old" once an import of "new" has started.
func (c *bulkCluster) importAfterKilledImport(killedFlags ...string) (second *process, arguments []string) {
	delayed, killed := make(chan func() int, 1), make(chan *process, 1)
	firstURL := c.interceptFirstImport(func(_ http.ResponseWriter, forward func() int) {
		delayed <- forward
		command := <-killed
		_ = command.command.Process.Kill() // requireExit checks it.
		<-command.exited
	})
	first := c.startCommand(append([]string{"import", c.writeFile("old", formatLines(c.T, map[string]string{"key": "old"})), "--endpoints", firstURL}, killedFlags...)...)
	killed <- first
	first.requireExit(c.T, -1, "")
	arguments = []string{"import", c.writeFile("new", formatLines(c.T, map[string]string{"key": "new"}))}
	second = c.startCommand(append(arguments, c.startInterceptingProxy(isImportRequest, func() { (<-delayed)() }))...)
	waitUntil(c.T, "the second import exits", second.hasExited)
	return second, arguments
}

func TestKilledImportOfAnotherTokenHidesNoKey(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	second, arguments := cluster.importAfterKilledImport(cluster.createArchivedToken("other", "--role", "write").fileFlag)
	second.requireExit(t, 1, "values of another token's import")
	cluster.requireRun(1, "values of another token's import", arguments...)
	cluster.requireRun(0, "Stored 1 keys", append(arguments, "--job", "second")...)
	cluster.requireContent(map[string]string{"key": "new"})
}

func TestImportFailsIfAKilledOneHasStoredItsSkippedKeys(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	second, arguments := cluster.importAfterKilledImport()
	second.requireExit(t, 1, "values of the earlier import")
	cluster.requireRun(0, "", "import", "abort", regexp.MustCompile(`earlier import (\S+),`).FindStringSubmatch(second.stderr.String())[1])
	cluster.requireRun(1, "values of the earlier import", arguments...)
	cluster.requireRun(0, "Stored 1 keys", append(arguments, "--job", "second")...)
	cluster.requireContent(map[string]string{"key": "new"})
}

func TestRestoreThatMayRevertALaterImportIsNoRepetition(t *testing.T) {
	t.Parallel()
	cluster, _, path := startBackedUpCluster(t)
	cluster.requireRun(0, "Restored 200 keys", "backup", "restore", path, "--overwrite")
	cluster.requireRun(0, "overwrote 1", "import", cluster.writeFile("mistake", formatLines(t, map[string]string{"k1": "mistake"})))
	cluster.requireRun(1, "a later import", "backup", "restore", path, "--overwrite")
}

func TestRepeatedRestoreReadsAGrowingArchiveAtItsFirstPoint(t *testing.T) {
	t.Parallel()
	source, values, _ := startBackedUpCluster(t)
	target, directory := startBulkCluster(t, 1), source.getPath("archive")
	source.startCommand("backup", "follow", directory)
	waitForWrites := func() {
		source.waitForArchive()
		waitUntil(t, "the follower has checked the write IDs", func() bool { return !strings.Contains(source.readFile("archive/archive.json"), "unchecked_since") })
	}
	waitForWrites()
	target.interruptCommand("backup", "restore", directory, "--overwrite")
	source.applyWrites(source.client, "k0", "k199=damaged")
	waitForWrites()
	target.startCommand("backup", "restore", directory, "--overwrite").requireExit(t, 0, "Continuing the job")
	target.requireContent(values)
}

// The limit on the size of a file has the effect of a full --temp-dir.
func TestImportKeepsItsStartIfItCannotSortItsInput(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	arguments := []string{"import", cluster.writeFile("input", formatLines(t, racedValues)), "--cluster", cluster.getPath(devcluster.DescriptionFileName)}
	startConfiguredProcess(t, func(command *exec.Cmd) {
		command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -f 0; exec "$@"`, "sh"}, command.Args...)
	}, arguments...).requireExit(t, 1, "file too large")
	cluster.changeKeys()
	startProcess(t, arguments...).requireExit(t, 0, "Continuing the job")
	cluster.requireContent(changedValues)
}

func TestTruncatedInputIsNoRejectedLine(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	input := cluster.writeFile("input", strings.TrimSuffix(formatLines(t, racedValues), "}\n"))
	cluster.requireRun(1, "may be truncated", "import", input, "--rejected", cluster.getPath("rejected"))
	cluster.requireContent(nil)
}

func TestAmbiguousSelectionIsRefused(t *testing.T) {
	t.Parallel()
	const zeroTime = "0001-01-01T00:00:00Z"
	restore, undo := []string{"backup", "restore", t.TempDir()}, []string{"backup", "undo", t.TempDir(), "--token-id", "0123456789abcdef", "--since", "1h"}
	for _, arguments := range [][]string{restore, undo} {
		startProcess(t, append(arguments, "--prefix", "example.org")...).requireExit(t, 1, `write "example.org/", or add --literal-prefix`)
	}
	startProcess(t, append(restore, "--time", zeroTime)...).requireExit(t, 1, "unset time")
	startProcess(t, append(undo, "--since", zeroTime)...).requireExit(t, 1, "unset time")

	cluster, values, path := startBackedUpCluster(t)
	cluster.applyWrites(cluster.client, "k19=damaged", "k199=damaged")
	cluster.requireRun(0, "Restored 11 keys", "backup", "restore", path, "--overwrite", "--prefix", "k19", "--literal-prefix")
	cluster.requireContent(values)
}

func TestCompleteUndoWithAnAgeRevertsNoLaterWriteOfItsToken(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	cluster.waitForArchive()
	publisher := cluster.createArchivedToken("publisher", "--role", "write")
	undo := []string{"backup", "undo", cluster.getPath("archive"), "--token-id", publisher.id, "--since", "1h ago"}
	cluster.applyWrites(publisher.client, "first=mistake")
	cluster.requireRun(0, "1  deleted", undo...)
	cluster.applyWrites(publisher.client, "second=genuine")
	cluster.requireRun(1, "have changed keys since", undo...)
	cluster.requireContent(map[string]string{"second": "genuine"})
	cluster.requireRun(0, "1  deleted", append(undo, "--job", "second")...)
	cluster.requireNoOpenImport()
}

// The version 1 stands for one that a reset has renewed.
func TestUndoAfterAGapReplacesOnlyTheForgedValue(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.applyWrites(cluster.client, "first=", "first=", "renewed=forged", "corrected=correction", "rewritten=forged")
	sharding, err := cluster.client.GetSharding(t.Context())
	requireNoError(t, err)
	writer, err := archive.NewClusterWriter(t.Context(), bulk.Cluster{Client: cluster.client, Sharding: sharding, Parallelism: 1, RequestTimeout: testTimeout}, t.TempDir())
	requireNoError(t, err)
	defer writer.Close(t.Context())
	cluster.applyWrites(cluster.client, "first", "rewritten=forged")
	hash := sha256.Sum256([]byte("forged"))
	expected := map[string]archive.UndoOutcome{"renewed": archive.OutcomeRestored, "corrected": archive.OutcomeConflict, "rewritten": archive.OutcomeConflict}
	for key := range expected {
		requireNoError(t, writer.AddWrite(client.Entry{Key: key, Value: []byte("original")}, archive.OutcomeRestored, archive.WriteCondition{Version: 1, ValueHash: hash[:]}))
	}
	requireNoError(t, writer.Finish(t.Context(), func(key string, outcome archive.UndoOutcome) error {
		if outcome != expected[key] {
			t.Errorf("the key %q has the outcome %s, expected %s", key, outcome, expected[key])
		}
		return nil
	}))
	cluster.requireContent(map[string]string{"renewed": "original", "corrected": "correction", "rewritten": "forged"})
}
