package integration

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// interceptFirstImport returns the URL of a proxy that passes its first import request to intercept.
func (c *bulkCluster) interceptFirstImport(intercept func(writer http.ResponseWriter, forward func() int)) string {
	nodeURL, err := url.Parse(c.Nodes[0].URL)
	requireNoError(c.T, err)
	forwarder := httputil.NewSingleHostReverseProxy(nodeURL)
	var isIntercepted atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != publicapi.ImportPath || isIntercepted.Swap(true) {
			forwarder.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body) // The node refuses an incomplete body.
		retained := request.Clone(c.Context())
		retained.Body = io.NopCloser(bytes.NewReader(body))
		intercept(writer, func() int {
			response := httptest.NewRecorder()
			forwarder.ServeHTTP(response, retained)
			return response.Code
		})
	}))
	c.Cleanup(proxy.Close)
	return proxy.URL
}

func (c *bulkCluster) newProxiedClient(proxyURL string) *client.Client {
	proxied, err := client.New(client.Config{Endpoints: []string{proxyURL}, Token: c.Token})
	requireNoError(c.T, err)
	c.Cleanup(proxied.Close)
	return proxied
}

// changeKeys puts the key "put" and deletes the key "deleted". Any goroutine may call it.
func (c *bulkCluster) changeKeys() {
	if _, err := c.client.Put(c.Context(), "put", []byte("later")); err != nil {
		c.Error(err)
	}
	if _, err := c.client.Delete(c.Context(), "deleted"); err != nil {
		c.Error(err)
	}
}

var (
	racedEntries = []client.Entry{{Key: "put", Value: []byte("imported")}, {Key: "deleted", Value: []byte("imported")}, {Key: "other", Value: []byte("imported")}}
	racedValues  = map[string]string{"put": "imported", "deleted": "imported", "other": "imported"}
	// changedValues is the content after an import of racedEntries, and changeKeys after its start.
	changedValues = map[string]string{"put": "later", "other": "imported"}
)

func TestImportRetryKeepsLaterWritesAndCountsItsFirstAttempt(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	importer := cluster.newProxiedClient(cluster.interceptFirstImport(func(writer http.ResponseWriter, forward func() int) {
		forward()
		cluster.changeKeys()
		writer.WriteHeader(http.StatusBadGateway)
	}))
	result, err := importer.Import(t.Context(), racedEntries, client.ImportOptions{})
	if expected := (client.ImportResult{ProcessedCount: 3, StoredCount: 3, CreatedCount: 3}); err != nil || result != expected {
		t.Errorf("Import returned %+v and %v, expected %+v", result, err, expected)
	}
	cluster.requireContent(changedValues)
}

func TestRestoreRetryCountsItsFirstAttempt(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	for key := range values {
		values[key] = "changed"
	}
	cluster.requireRun(0, "overwrote 200", "import", cluster.writeFile("input", formatLines(t, values)))
	cluster.requireRun(0, "", "delete", "k2")
	proxyURL := cluster.interceptFirstImport(func(writer http.ResponseWriter, forward func() int) {
		forward()
		writer.WriteHeader(http.StatusBadGateway)
	})
	cluster.requireRun(0, `"created_count":1,"overwritten_count":199`, "backup", "restore", path, "--overwrite", "--json", "--endpoints", proxyURL)
}

func TestRequestOfFailedImportHasNoLaterEffect(t *testing.T) {
	t.Parallel()
	cluster, delayed := startBulkCluster(t, 1), make(chan func() int, 1)
	importer := cluster.newProxiedClient(cluster.interceptFirstImport(func(writer http.ResponseWriter, forward func() int) {
		delayed <- forward
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
	}))
	_, err := importer.Import(t.Context(), racedEntries, client.ImportOptions{})
	if status := (<-delayed)(); err == nil || status != http.StatusConflict {
		t.Errorf("Import returned %v, and its delayed request got status %d", err, status)
	}
	cluster.requireContent(nil)
}

func TestLastEntryOfRepeatedKeyWinsAcrossRequests(t *testing.T) {
	t.Parallel()
	cluster, entries := startBulkCluster(t, 1), []client.Entry{{Key: "key", Value: []byte("first")}}
	sharding, err := cluster.client.GetSharding(t.Context())
	requireNoError(t, err)
	for index := 0; len(entries) <= publicapi.MaxImportEntries; index++ {
		if key := fmt.Sprint(index); sharding.GetShard(key) == sharding.GetShard("key") {
			entries = append(entries, client.Entry{Key: key})
		}
	}
	version, err := cluster.client.GetShardVersion(t.Context(), sharding.GetShard("key"))
	requireNoError(t, err)
	_, err = cluster.client.Delete(t.Context(), entries[1].Key)
	requireNoError(t, err)
	result, err := cluster.client.Import(t.Context(), append(entries, client.Entry{Key: "key", Value: []byte("last")}), client.ImportOptions{MaxVersion: version})
	requireValue(t, cluster.Nodes[0].URL, "key", "last")
	if err != nil || result.SkippedCount != 1 {
		t.Errorf("Import returned %+v and %v, expected it to skip the key that was deleted after MaxVersion", result, err)
	}
}

func TestRepeatedHTTPImportKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	cluster, firstID := startBulkCluster(t, 1), publicapi.NewWriteID().String()
	requireStatus := func(query string, expected int) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Nodes[0].URL+publicapi.ImportPath+query, bytes.NewReader(entrycodec.Append(nil, racedEntries...)))
		requireNoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + cluster.Token}, "Content-Type": {publicapi.EntriesContentType}}
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != expected {
			t.Errorf("query %q got status %d, expected %d", query, response.StatusCode, expected)
		}
	}
	requireStatus("?id="+firstID, http.StatusOK)
	cluster.changeKeys()
	requireStatus("", http.StatusBadRequest)
	requireStatus("?id="+firstID, http.StatusConflict)
	requireStatus("?id="+publicapi.NewWriteID().String()+"&cancel="+firstID, http.StatusOK)
	cluster.requireContent(changedValues)
}

func TestImportStartsBeforeItReadsItsInput(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	requireNoError(t, syscall.Mkfifo(cluster.getPath("pipe"), 0o600))
	importer := cluster.startCommand("import", cluster.getPath("pipe"))
	// This blocks until the command has opened its input.
	pipe, err := os.OpenFile(cluster.getPath("pipe"), os.O_WRONLY, 0)
	requireNoError(t, err)
	cluster.changeKeys()
	_, err = pipe.WriteString(formatLines(t, racedValues))
	requireNoError(t, err)
	requireNoError(t, pipe.Close())
	importer.requireExit(t, 0, "")
	cluster.requireContent(changedValues)
}

func TestCheckpointNeverStartsANewImport(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	arguments := []string{
		"import", cluster.writeFile("input", formatLines(t, racedValues)+"{oops\n"), "--rejected", cluster.getPath("rejected"), "--checkpoint", cluster.getPath("checkpoint"),
	}
	cluster.requireRun(1, "1 rejected lines", arguments...)
	cluster.changeKeys()
	cluster.requireRun(1, "1 rejected lines", arguments...)
	cluster.requireContent(changedValues)
	cluster.writeFile("checkpoint", `{"shiftkv_job":"import of input 0123456789abcdef, part 1/1, into cluster 00","key_counts":{"1":1},"start_versions":{"1":5}}`)
	cluster.requireRun(1, "from an earlier release", arguments...)
}

func TestImportRefusesOutputOfFailedExport(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	token := cluster.writeFile("token", cluster.requireRun(0, "", "token", "create", "--role", "metrics"))
	output := formatLines(t, racedValues) + cluster.requireRun(1, "HTTP 403", "export", "--token-file", token)
	cluster.requireRun(1, "an export that failed", "import", cluster.writeFile("input", output), "--rejected", cluster.getPath("rejected"))
	cluster.requireContent(nil)
}

func TestExportThatIsKilledBeforeItsFirstKeyIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.requireRun(1, "the input is empty", "import", cluster.writeFile("input", ""))
	cluster.requireRun(0, "Stored 0 keys", "import", cluster.writeFile("input", "\n"))
}

func TestCompleteExportOfNoKeysIsImported(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	output := cluster.requireRun(0, "", "export", "--prefix", "absent/")
	importer := cluster.startCommand("import", cluster.writeFile("input", output))
	waitUntil(t, "the import exits", importer.hasExited)
	var violation error
	if message := importer.stderr.String(); strings.Contains(message, "the input is empty") {
		violation = fmt.Errorf("the import of a complete export failed: %s", message)
	} else {
		importer.requireExit(t, 0, "Stored 0 keys")
	}
	knownbug.ExpectFailure(t, "bug-empty-export-is-refused", violation)
	// The error recommends a trailing blank line.
	cluster.requireRun(0, "Stored 0 keys", "import", cluster.writeFile("input", output+"\n"))
}

// An abort removes the run of one shard, as a reset does.
func TestImportFailsIfAShardHasLostItsRun(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		action               string
		hasID, hasCheckpoint bool
	}{"plain": {publicapi.RunRenew, false, false}, "checkpoint": {publicapi.RunComplete, false, true}, "part": {publicapi.RunRenew, true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "")
			proxyURL := job.interceptRunAction(test.action, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
				if _, err := job.client.AbortImportRun(t.Context(), &client.ImportRun{ID: request.URL.Query().Get("run"), Shards: []int{1}}); err != nil {
					t.Error(err)
				}
				node.ServeHTTP(writer, request)
			})
			arguments := []string{"import", job.input}
			if test.hasID {
				arguments = append(arguments, "--id", job.id, "--part", "1/2")
			}
			if test.hasCheckpoint {
				arguments = append(arguments, "--checkpoint", job.getPath("checkpoint"))
			}
			const reason = "shard 1: it has no record"
			if job.requireRun(1, reason, append(arguments, "--endpoints", proxyURL)...); test.hasCheckpoint {
				job.requireRun(1, reason, arguments...)
			}
			if test.hasID {
				job.requireRun(1, reason, "import", "finish", job.id)
			}
		})
	}
}

func TestCheckpointCompletesAnImportWhoseEndWasInterrupted(t *testing.T) {
	t.Parallel()
	for name, intercept := range map[string]runInterceptor{"no shard": rejectRunRequest, "one shard": forwardToFirstShard, "lost response": loseRunResponse} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "")
			job.requireRun(0, "", "import", "abort", job.id)
			arguments := []string{"import", job.input, "--checkpoint", job.getPath("checkpoint")}
			job.requireRun(1, "resumes from", append(arguments, "--endpoints", job.interceptRunAction(publicapi.RunComplete, intercept))...)
			job.putLaterValues()
			job.requireRun(0, "Stored 0 keys", arguments...)
			job.requireContent(job.getValues("later"))
			job.requireNoOpenImport()
		})
	}
}

func TestLibraryImportFailsIfAShardHasLostItsRun(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	proxyURL := cluster.interceptRunAction(publicapi.RunRenew, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		abort := request.Clone(request.Context())
		abort.URL.RawQuery = strings.Replace(abort.URL.RawQuery, publicapi.RunRenew, publicapi.RunAbort, 1)
		node.ServeHTTP(httptest.NewRecorder(), abort)
		node.ServeHTTP(writer, request)
	})
	importer, err := client.New(client.Config{Endpoints: []string{proxyURL}, Token: cluster.Token})
	requireNoError(t, err)
	defer importer.Close()
	if _, err := importer.Import(t.Context(), []client.Entry{{Key: "key", Value: []byte("imported")}}, client.ImportOptions{}); !errors.Is(err, client.ErrWriteCancelled) {
		t.Errorf("Import returned %v, expected ErrWriteCancelled", err)
	}
}

func TestCheckpointOfAMissingFileIsRefusedOnceItExists(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	arguments := []string{"import", cluster.getPath("input"), "--checkpoint", cluster.getPath("checkpoint")}
	cluster.requireRun(1, "nothing was imported", arguments...)
	cluster.changeKeys()
	cluster.writeFile("input", formatLines(t, racedValues))
	cluster.requireRun(1, "created or changed since", arguments...)
	cluster.requireContent(map[string]string{"put": changedValues["put"]})
}

func TestFailedImportThatCannotBeResumedLeavesNoRun(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.requireRun(1, "no such file", "import", cluster.getPath("missing"))
	cluster.requireRun(1, "is a directory", "import", cluster.directory)
	cluster.requireRun(1, "gzip", "import", cluster.writeFile("compressed", "\x1f\x8b\x08\x00"))
	cluster.requireRun(1, "line 1", "import", cluster.writeFile("malformed", "{oops\n"), "--checkpoint", cluster.getPath("checkpoint"))
	input := cluster.writeFile("input", formatLines(t, racedValues))
	proxyURL := cluster.interceptFirstImport(func(writer http.ResponseWriter, _ func() int) { writer.WriteHeader(http.StatusRequestEntityTooLarge) })
	cluster.requireRun(1, "413", "import", input, "--endpoints", cluster.startProxyWithoutJobs(proxyURL))
	cluster.requireNoOpenImport()
	cluster.changeKeys()
	cluster.requireRun(0, "", "import", input, "--checkpoint", cluster.getPath("checkpoint"))
	cluster.requireContent(racedValues)
}

func TestCompleteCheckpointIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	lines := formatLines(t, racedValues)
	arguments := []string{"import", cluster.writeFile("input", lines+"{oops\n"), "--rejected", cluster.getPath("rejected"), "--checkpoint", cluster.getPath("checkpoint")}
	cluster.requireRun(1, "1 rejected lines", arguments...)
	cluster.requireRun(0, "", "backup", "restore", cluster.getPath("backup"), "--delete-extra-keys")
	cluster.writeFile("input", lines)
	cluster.requireRun(1, "a restore has changed keys", arguments...)
	cluster.requireContent(nil)
}
