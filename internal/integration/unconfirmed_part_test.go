package integration

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// startUnconfirmedPart writes key while part 1/2 reads. Part 2/2 of an input with that key then times out waiting for it.
func (c *bulkCluster) startUnconfirmedPart() (key, input string) {
	key = c.findKeyInShard("k", 2)
	c.requireRun(0, "", "put", key, "changed")
	input = c.writeFile("input", formatLines(c.T, paddingValues)+formatLines(c.T, map[string]string{key: "imported"}))
	c.requireConfirmationTimeout([]string{"import", input, "--part", "2/2"})
	return key, input
}

func TestPartsThatAreRepeatedAfterAnInterruptionKeepLaterWrites(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	slow, pipe := cluster.startReadingPart()
	key, input := cluster.startUnconfirmedPart()
	requireNoError(t, slow.command.Process.Signal(syscall.SIGINT))
	waitUntil(t, "the reading part exits", slow.hasExited)
	requireNoError(t, pipe.Close())
	cluster.requireRun(1, "--earlier-input", "import", input, "--part", "2/2")
	cluster.requireRun(0, "", "import", input, "--part", "1/2")
	for range 2 {
		cluster.requireRun(1, "--earlier-input", "import", input, "--part", "2/2")
	}
	cluster.requireRun(0, "", "import", input, "--part", "2/2", "--earlier-input", "same")
	requireValue(t, cluster.Nodes[0].URL, key, "changed")
	for _, part := range []string{"2/2", "1/2"} {
		cluster.requireRun(0, "", "import", input, "--part", part)
	}
	requireValue(t, cluster.Nodes[0].URL, key, "imported")
}

func TestPartThatIgnoresAStoppedPartKeepsWritesSinceItsFirstAttempt(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			cluster := startBulkCluster(t, 3)
			slow, pipe := cluster.startReadingPart()
			requireNoError(t, slow.command.Process.Signal(signal))
			waitUntil(t, "the reading part exits", slow.hasExited)
			requireNoError(t, pipe.Close())
			earlierKey, laterKey := cluster.findKeyInShard("earlier", 2), cluster.findKeyInShard("later", 2)
			cluster.requireRun(0, "", "put", earlierKey, "changed")
			lines := formatLines(t, paddingValues) + formatLines(t, map[string]string{earlierKey: "imported", laterKey: "imported"})
			arguments := []string{"import", cluster.writeFile("input", lines), "--part", "2/2", "--checkpoint", cluster.getPath("checkpoint")}
			cluster.requireConfirmationTimeout(arguments)
			cluster.requireRun(0, "", "put", laterKey, "changed")
			cluster.requireRun(0, "overwrote 1 ", append(arguments, "--earlier-input", "other")...)
			requireValue(t, cluster.Nodes[0].URL, earlierKey, "imported")
			requireValue(t, cluster.Nodes[0].URL, laterKey, "changed")
		})
	}
}

func TestPartWithoutACheckpointSkipsNoKeyForAnotherInput(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	slow, pipe := cluster.startReadingPart()
	key, input := cluster.startUnconfirmedPart()
	requireNoError(t, pipe.Close())
	slow.requireExit(t, 0, "")
	cluster.requireRun(0, "", "import", input, "--part", "2/2")
	requireValue(t, cluster.Nodes[0].URL, key, "imported")
}

func TestWaitingPartStoresItsSkippedKeysOnceAnotherInputIsReported(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	slow, pipe := cluster.startReadingPart()
	key := cluster.findKeyInShard("key", 2)
	cluster.requireRun(0, "", "put", key, "changed")
	proxyURL := cluster.interceptRunAction(publicapi.RunPrepare, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		_ = pipe.Close() // Only the first request closes it.
		node.ServeHTTP(writer, request)
	})
	input := cluster.writeFile("input", formatLines(t, paddingValues)+formatLines(t, map[string]string{key: "imported"}))
	cluster.requireRun(0, `"skipped_count":0`, "import", input, "--part", "2/2", "--endpoints", proxyURL, "--json")
	slow.requireExit(t, 0, "")
	requireValue(t, cluster.Nodes[0].URL, key, "imported")
}

func TestPartThatReadsUntilAfterItsImportSharesNoStartWithTheNext(t *testing.T) {
	t.Parallel()
	job := dividedImport{bulkCluster: startBulkCluster(t, 3)}
	lines := formatLines(t, job.getValues("imported"))
	job.input = job.writeFile("input", formatLines(t, paddingValues)+lines)
	requireValues := func(expected string) {
		t.Helper()
		for key := range job.getValues(expected) {
			requireValue(t, job.Nodes[0].URL, key, expected)
		}
	}
	job.requirePart(0, "", "2/2")
	job.putLaterValues()
	slow, pipe := job.startReadingPart()
	job.requirePart(0, "", "1/2")
	_, err := pipe.WriteString(lines)
	requireNoError(t, err)
	requireNoError(t, pipe.Close())
	slow.requireExit(t, 0, "")
	requireValues("later")
	job.requirePart(0, "", "2/2")
	job.requirePart(0, "", "1/2")
	requireValues("imported")
}

func TestKilledPartOfACompleteImportDoesNotDelayItsNextImport(t *testing.T) {
	t.Parallel()
	job := dividedImport{bulkCluster: startBulkCluster(t, 3)}
	job.input = job.writeFile("input", formatLines(t, paddingValues))
	slow, pipe := job.startReadingPart()
	requireNoError(t, slow.command.Process.Kill())
	waitUntil(t, "the reading part exits", slow.hasExited)
	requireNoError(t, pipe.Close())
	for range 2 {
		job.requirePart(0, "", "1/2")
		job.requirePart(0, "", "2/2")
		job.requireContent(paddingValues)
		job.requireRun(0, "", "put", "padding", "earlier")
	}
}

func TestPartWhoseInputEndsInsideALineKeepsItsStart(t *testing.T) {
	t.Parallel()
	job := dividedImport{bulkCluster: startBulkCluster(t, 3)}
	lines := formatLines(t, paddingValues) + formatLines(t, job.getValues("imported"))
	for _, size := range []int{100, 8192} {
		job.input = job.writeFile("input", lines[:size])
		job.requirePart(1, "line 1", "1/2", "--checkpoint", job.getPath("checkpoint"))
		job.putLaterValues()
		job.writeFile("input", lines)
		job.requirePart(0, "", "1/2", "--checkpoint", job.getPath("checkpoint"))
		job.requirePart(0, "", "2/2")
		for key, expected := range job.getValues("later") {
			requireValue(t, job.Nodes[0].URL, key, expected)
		}
	}
}
