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
	"sync"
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

func TestImportPartsShareOneStart(t *testing.T) {
	t.Parallel()
	for _, parts := range [][]string{{"1/2", "2/2"}, {"2/2", "1/2"}} {
		cluster := startBulkCluster(t, 1)
		input := cluster.writeFile("input", formatLines(t, racedValues))
		cluster.requireRun(0, "", "import", input, "--part", parts[0])
		cluster.changeKeys()
		cluster.requireRun(0, "", "import", input, "--part", parts[1])
		cluster.requireContent(changedValues)
		for _, part := range parts {
			cluster.requireRun(0, "", "import", input, "--part", part)
		}
		cluster.requireContent(racedValues)
	}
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

// A reset removes the runs of a shard and raises its generation. An eviction only removes a run.
func TestImportFailsIfAShardWithItsKeysWasReset(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		part    string
		isReset bool
	}{"reset": {"1/1", true}, "reset during a part": {"1/2", true}, "eviction": {"1/1", false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "")
			runIDs, released := make(chan string, 1), make(chan struct{})
			releaseRequest := sync.OnceFunc(func() { close(released) })
			defer releaseRequest()
			proxyURL := job.interceptRunAction(publicapi.RunSuspend, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
				select {
				case runIDs <- request.URL.Query().Get("run"):
				default:
				}
				<-released
				node.ServeHTTP(writer, request)
			})
			arguments := []string{"import", job.input, "--part", test.part, "--checkpoint", job.getPath("checkpoint")}
			importer := job.startCommand(append(arguments, "--endpoints", proxyURL)...)
			requireNoError(t, job.client.CloseImportRun(t.Context(), &client.ImportRun{ID: <-runIDs, Shards: []int{1}}, false))
			if !test.isReset {
				releaseRequest()
				importer.requireExit(t, 0, "")
				return
			}
			job.requireRun(0, "", "backup", "create", job.getPath("backup"))
			job.requireRun(0, "", "backup", "restore", job.getPath("backup"))
			releaseRequest()
			importer.requireExit(t, 1, "shard 1 has been restored")
			job.requireRun(1, "cannot be resumed safely", arguments...)
		})
	}
}

func TestLibraryImportFailsIfAShardHasLostItsRun(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	proxyURL := cluster.interceptRunAction(publicapi.RunSuspend, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		abort := request.Clone(request.Context())
		abort.URL.RawQuery = strings.Replace(abort.URL.RawQuery, publicapi.RunSuspend, publicapi.RunAbort, 1)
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

func TestImportKeepsItsStartAfterAFailureToRead(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	arguments := []string{"import", cluster.getPath("input"), "--checkpoint", cluster.getPath("checkpoint")}
	cluster.requireRun(1, "nothing was imported", arguments...)
	cluster.changeKeys()
	cluster.writeFile("input", formatLines(t, racedValues))
	cluster.requireRun(0, "Skipped 2 keys", arguments...)
	cluster.requireContent(changedValues)
}

func TestNewImportTakesNoStartFromAFailedOne(t *testing.T) {
	t.Parallel()
	for name, failImport := range map[string]func(cluster *bulkCluster, input string){
		"missing file": func(cluster *bulkCluster, _ string) {
			cluster.requireRun(1, "no such file", "import", cluster.getPath("missing"), "--part", "1/2", "--checkpoint", cluster.getPath("checkpoint"))
		},
		"directory": func(cluster *bulkCluster, _ string) {
			cluster.requireRun(1, "is a directory", "import", cluster.directory, "--part", "1/2", "--checkpoint", cluster.getPath("checkpoint"))
		},
		"compressed file": func(cluster *bulkCluster, _ string) {
			cluster.requireRun(1, "gzip", "import", cluster.writeFile("compressed", "\x1f\x8b\x08\x00"), "--part", "1/2", "--checkpoint", cluster.getPath("checkpoint"))
		},
		"restore that changes one shard": func(cluster *bulkCluster, input string) {
			cluster.requireRun(0, "", "import", input, "--part", "1/2")
			cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
			cluster.requireRun(0, "", "put", "extra", "v")
			cluster.requireRun(0, "", "backup", "restore", cluster.getPath("backup"), "--delete-extra-keys")
			cluster.requireRun(1, "nothing was imported", "import", input, "--part", "2/2")
		},
		"resumed part that one shard refuses": func(cluster *bulkCluster, input string) {
			cluster.requireRun(0, "", "import", input, "--part", "1/2")
			arguments := []string{"import", input, "--part", "2/2", "--checkpoint", cluster.getPath("checkpoint")}
			proxyURL := cluster.interceptFirstImport(func(writer http.ResponseWriter, _ func() int) { writer.WriteHeader(http.StatusRequestEntityTooLarge) })
			cluster.requireRun(1, "413", append(arguments, "--endpoints", proxyURL)...)
			cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
			cluster.requireRun(0, "", "put", "extra", "v")
			cluster.requireRun(0, "", "backup", "restore", cluster.getPath("backup"), "--delete-extra-keys")
			cluster.requireRun(1, "cannot be resumed", arguments...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, values := startBulkCluster(t, 3), map[string]string{}
			for _, key := range "abcdefghij" {
				values[string(key)] = "imported"
			}
			input := cluster.writeFile("input", formatLines(t, values))
			failImport(cluster, input)
			for key := range values {
				requirePut(t, cluster.Nodes[0].URL, cluster.Token, key, "earlier")
			}
			cluster.requireRun(0, "", "import", input, "--part", "1/2")
			cluster.requireRun(0, "", "import", input, "--part", "2/2")
			cluster.requireContent(values)
		})
	}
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
	cluster.requireRun(1, "has been restored", arguments...)
	cluster.requireContent(nil)
}
