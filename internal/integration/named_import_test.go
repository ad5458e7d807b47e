package integration

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
)

// The padding exceeds the buffer of a pipe, so writing it ends only after the command has read its first bytes.
var paddingValues = map[string]string{"padding": strings.Repeat("p", 200_000)}

func (c *bulkCluster) findKeyInShard(prefix string, shard int) (key string) {
	sharding, err := c.client.GetSharding(c.Context())
	requireNoError(c.T, err)
	for key = prefix; sharding.GetShard(key) != shard; {
		key += "k"
	}
	return key
}

type runInterceptor func(writer http.ResponseWriter, request *http.Request, node http.Handler)

// interceptRunAction returns the URL of a proxy that passes each request with action to intercept. A start has no action.
func (c *bulkCluster) interceptRunAction(action string, intercept runInterceptor) string {
	nodeURL, err := url.Parse(c.Nodes[0].URL)
	requireNoError(c.T, err)
	node := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == publicapi.RunPath && request.URL.Query().Get("action") == action {
			intercept(writer, request, node)
		} else {
			node.ServeHTTP(writer, request)
		}
	}))
	c.Cleanup(proxy.Close)
	return proxy.URL
}

// rejectRunRequest makes the node send an error that the client does not retry.
func rejectRunRequest(writer http.ResponseWriter, request *http.Request, node http.Handler) {
	request.URL.RawQuery = "run=malformed"
	node.ServeHTTP(writer, request)
}

func loseRunResponse(writer http.ResponseWriter, request *http.Request, node http.Handler) {
	response := httptest.NewRecorder()
	if node.ServeHTTP(response, request); response.Code == http.StatusOK {
		rejectRunRequest(writer, request, node)
	} else {
		writer.WriteHeader(http.StatusBadGateway)
	}
}

func forwardToFirstShard(writer http.ResponseWriter, request *http.Request, node http.Handler) {
	query := request.URL.Query()
	query.Set("shards", "1")
	request.URL.RawQuery = query.Encode()
	loseRunResponse(writer, request, node)
}

func (c *bulkCluster) startImport(flags ...string) (id string) {
	c.Helper()
	output := c.requireRun(0, "", append([]string{"import", "start"}, flags...)...)
	id, _ = strings.CutSuffix(output, "\n")
	if _, err := publicapi.ParseWriteID(id); err != nil {
		c.Fatalf("import start printed %q, expected an ID alone", output)
	}
	return id
}

func (c *bulkCluster) listOpenImports(flags ...string) []client.OpenImport {
	c.Helper()
	var document struct{ Imports []client.OpenImport }
	requireNoError(c.T, json.Unmarshal([]byte(c.requireRun(0, `"imports":[`, append([]string{"import", "status", "--json"}, flags...)...)), &document))
	return document.Imports
}

func (c *bulkCluster) requireNoOpenImport() {
	c.Helper()
	if imports := c.listOpenImports(); len(imports) > 0 {
		c.Fatalf("expected no open import, got %+v", imports)
	}
}

// dividedImport has one key for each of two parts.
type dividedImport struct {
	*bulkCluster
	id, input string
}

func startDividedImport(t *testing.T, lastLine string) *dividedImport {
	job := &dividedImport{bulkCluster: startBulkCluster(t, 3)}
	job.id, job.input = job.startImport(), job.writeFile("input", formatLines(t, job.getValues("imported"))+lastLine)
	return job
}

func (job *dividedImport) getValues(value string) map[string]string {
	return map[string]string{job.findKeyInShard("k", 1): value, job.findKeyInShard("k", 2): value}
}

func (job *dividedImport) requirePart(exitCode int, output, part string, flags ...string) {
	job.Helper()
	job.requireRun(exitCode, output, append([]string{"import", job.input, "--id", job.id, "--part", part}, flags...)...)
}

func (job *dividedImport) putLaterValues() {
	for key, value := range job.getValues("later") {
		job.requireRun(0, "", "put", key, value)
	}
}

func (job *dividedImport) requireValues(expected string) {
	job.Helper()
	for key := range job.getValues(expected) {
		requireValue(job.T, job.Nodes[0].URL, key, expected)
	}
}

// requireNewImport checks that nothing of the earlier import affects the next of the same keys.
func (job *dividedImport) requireNewImport() {
	job.Helper()
	job.putLaterValues()
	job.id, job.input = job.startImport(), job.writeFile("input", formatLines(job.T, job.getValues("imported")))
	job.requirePart(0, "", "2/2")
	job.requirePart(0, "", "1/2")
	job.requireRun(0, "It stored 2 keys", "import", "finish", job.id)
	job.requireValues("imported")
}

// startReadingPart starts part 1/2, and returns its input after paddingValues.
func (job *dividedImport) startReadingPart() (*process, *os.File) {
	requireNoError(job.T, syscall.Mkfifo(job.getPath("pipe"), 0o600))
	importer := job.startCommand("import", job.getPath("pipe"), "--id", job.id, "--part", "1/2")
	pipe, err := os.OpenFile(job.getPath("pipe"), os.O_WRONLY, 0)
	requireNoError(job.T, err)
	_, err = pipe.WriteString(formatLines(job.T, paddingValues))
	requireNoError(job.T, err)
	return importer, pipe
}

func (job *dividedImport) endInput(pipe *os.File) {
	_, err := pipe.WriteString(formatLines(job.T, job.getValues("imported")))
	requireNoError(job.T, errors.Join(err, pipe.Close()))
}

func TestImportPartsShareOneStart(t *testing.T) {
	t.Parallel()
	for _, parts := range [][]string{{"1/2", "2/2"}, {"2/2", "1/2"}} {
		job := startDividedImport(t, "")
		job.requirePart(0, "Stored 1 keys", parts[0])
		job.putLaterValues()
		for _, part := range []string{parts[1], parts[0], parts[1]} {
			job.requirePart(0, "Skipped 1 keys", part)
		}
		job.requireRun(0, `{"stored_count":1,"created_count":1,"overwritten_count":0}`, "import", "finish", job.id, "--json")
		job.requireContent(job.getValues("later"))
		job.requireNewImport()
		job.requireNoOpenImport()
	}
}

func TestPartNeedsTheIDOfAnOpenImport(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	job.requireRun(1, "shiftkv import finish", "import", job.input, "--part", "1/2")
	job.requireRun(1, "shiftkv import start", "import", job.input, "--id=")
	job.requireRun(1, "shiftkv import start", "import", "finish", "7")
	job.requirePart(0, "", "1/2", "--checkpoint", job.getPath("other"))
	job.id = client.NewWriteID()
	job.requirePart(1, "no record of the import", "2/2")
	job.requireRun(1, "no record of the import", "import", "finish", job.id)
	job.requireContent(map[string]string{job.findKeyInShard("k", 1): "imported"})
}

func TestPartsOfDifferentImportsShareNoStart(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	slow, pipe := job.startReadingPart()
	job.requireNewImport()
	job.putLaterValues()
	job.endInput(pipe)
	slow.requireExit(t, 0, "")
	job.requireValues("later")
}

func TestStoppedPartKeepsItsStart(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "")
			slow, pipe := job.startReadingPart()
			requireNoError(t, slow.command.Process.Signal(signal))
			waitUntil(t, "the reading part exits", slow.hasExited)
			requireNoError(t, pipe.Close())
			job.putLaterValues()
			job.requirePart(0, "", "2/2")
			job.requirePart(0, "", "1/2")
			job.requireContent(job.getValues("later"))
			job.requireNewImport()
		})
	}
}

func TestPartWithAnIncompleteInputKeepsItsStart(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	lines := formatLines(t, paddingValues) + formatLines(t, job.getValues("imported"))
	for _, input := range []string{"", lines[:100], lines[:8192], "!" + lines[1:], "shiftkv: the export is incomplete\n", `{"key":"a","value":"{}`, `[{"key":"a","value":"b"}]`} {
		for _, checkpointFlag := range []string{"--checkpoint=", "--checkpoint=" + job.getPath("checkpoint")} {
			job.id, job.input = job.startImport(), job.writeFile("input", input)
			job.requirePart(1, "nothing was imported", "1/2", checkpointFlag)
			job.putLaterValues()
			job.writeFile("input", lines)
			job.requirePart(0, "", "1/2", checkpointFlag)
			job.requirePart(0, "", "2/2")
			job.requireValues("later")
		}
	}
}

func TestRepeatedPartWithRejectedLinesKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "{oops\n")
	for range 2 {
		job.requirePart(1, "1 rejected lines", "1/2", "--rejected", job.getPath("rejected"))
		job.requirePart(1, "1 rejected lines", "2/2", "--rejected", job.getPath("rejected"), "--checkpoint", job.getPath("checkpoint"))
		job.putLaterValues()
	}
	job.requireRun(0, "It stored 2 keys", "import", "finish", job.id)
	job.requirePart(1, "was finished", "1/2", "--rejected", job.getPath("rejected"))
	job.requireContent(job.getValues("later"))
	job.id = job.startImport()
	job.requirePart(1, "remove it to start again", "2/2", "--rejected", job.getPath("rejected"), "--checkpoint", job.getPath("checkpoint"))
}

func TestInterruptedEndOfAnImportCanBeRepeated(t *testing.T) {
	t.Parallel()
	for name, intercept := range map[string]runInterceptor{"no shard": rejectRunRequest, "one shard": forwardToFirstShard, "lost response": loseRunResponse} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "")
			for command, action := range map[string]string{"finish": publicapi.RunComplete, "abort": publicapi.RunAbort} {
				job.id = job.startImport()
				if job.requirePart(0, "", "2/2"); command == "finish" {
					job.requireRun(1, "cover only 1 of 2 shards", "import", command, job.id)
					job.requirePart(0, "", "1/2")
				}
				job.requireRun(1, "HTTP 400", "import", command, job.id, "--endpoints", job.interceptRunAction(action, intercept))
				for range 2 {
					job.requireRun(0, "", "import", command, job.id)
				}
				job.putLaterValues()
				job.requirePart(1, "could undo a later write", "1/2")
				job.requirePart(1, "could undo a later write", "2/2")
				job.requireContent(job.getValues("later"))
			}
			job.requireNewImport()
		})
	}
}

func TestLatePartStoresNothingAfterTheEnd(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"finish", "abort"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			job, delayed := startDividedImport(t, ""), make(chan func() int, 1)
			proxyURL := job.interceptFirstImport(func(writer http.ResponseWriter, forward func() int) {
				delayed <- forward
				writer.WriteHeader(http.StatusRequestEntityTooLarge)
			})
			job.requirePart(1, "shiftkv import abort "+job.id, "2/2", "--checkpoint", job.getPath("checkpoint"), "--endpoints", proxyURL)
			slow, pipe := job.startReadingPart()
			job.requireRun(1, "no part has succeeded", "import", "finish", job.id)
			if command == "abort" {
				job.requireRun(0, "", "import", command, job.id)
			} else {
				requireNoError(t, job.client.CloseImportRun(t.Context(), &client.ImportRun{ID: job.id, Shards: []int{1, 2}}, true))
			}
			job.endInput(pipe)
			slow.requireExit(t, 1, "could undo a later write")
			job.requirePart(1, "could undo a later write", "2/2", "--checkpoint", job.getPath("checkpoint"))
			if status := (<-delayed)(); status != http.StatusConflict {
				t.Errorf("the delayed request got status %d, expected 409", status)
			}
			job.requireContent(nil)
			job.requireNewImport()
		})
	}
}

func TestFailedStartPrintsNoIDAndIsNotReopenedByItsDelayedRequest(t *testing.T) {
	t.Parallel()
	cluster, delayed := startBulkCluster(t, 3), make(chan func() int, 4)
	proxyURL := cluster.interceptRunAction("", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		retained := request.Clone(t.Context())
		delayed <- func() int {
			response := httptest.NewRecorder()
			node.ServeHTTP(response, retained)
			return response.Code
		}
		forwardToFirstShard(writer, request, node)
	})
	if output := cluster.requireRun(1, "HTTP 400", "import", "start", "--endpoints", proxyURL); output != "" {
		t.Errorf("the failed start printed %q", output)
	}
	if status := (<-delayed)(); status != http.StatusConflict {
		t.Errorf("the delayed start got status %d, expected 409", status)
	}
	cluster.requireNoOpenImport()
}

func TestEveryPartIsRefusedAfterARestoreThatChangesOneShard(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	job.requireRun(0, "", "backup", "create", job.getPath("backup"))
	slow, pipe := job.startReadingPart()
	job.requirePart(0, "", "2/2")
	job.requireRun(0, "", "backup", "restore", job.getPath("backup"), "--delete-extra-keys")
	job.endInput(pipe)
	slow.requireExit(t, 1, "a restore has stopped the import")
	for _, part := range []string{"2/2", "1/2"} {
		job.requirePart(1, "a restore has changed keys", part)
	}
	job.requireRun(0, "refused", "import", "status")
	for range 2 {
		job.requireRun(1, "a restore has changed keys", "import", "finish", job.id)
	}
	job.requireContent(nil)
	job.requireNoOpenImport()
	job.requireNewImport()
}

func TestImportStatusListsTheImportsOfItsToken(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	tokenFlag := "--token-file=" + job.writeFile("token", job.requireRun(0, "", "token", "create", "--role", "write"))
	job.requireRun(0, "No import is open", "import", "status", tokenFlag)
	ownID := job.startImport(tokenFlag)
	job.requirePart(0, "", "1/2")
	if imports := job.listOpenImports(tokenFlag); len(imports) != 1 || imports[0].ID != ownID || !imports[0].IsOwn {
		t.Errorf("the writer got %+v, expected only its import %s", imports, ownID)
	}
	sharding, err := job.client.GetSharding(t.Context())
	requireNoError(t, err)
	imports := job.listOpenImports()
	if len(imports) != 2 || imports[0].ID != job.id || imports[0].StoredCount != 1 || imports[0].ShardCount != sharding.ShardCount || imports[1].IsOwn {
		t.Errorf("the administrator got %+v, expected both imports in all shards", imports)
	}
	job.requireRun(0, ownID, "import", "status")
}

func TestTokenAtItsImportQuotaCannotStartAnother(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	var last *client.ImportRun
	for range index.MaxOpenImportCount/2 - 1 {
		last = client.NewImportRun([]int{1})
		_, err := job.client.OpenImportRun(t.Context(), last)
		requireNoError(t, err)
	}
	job.requireRun(1, "too many open imports", "import", "start")
	job.putLaterValues()
	job.requirePart(0, "", "1/2")
	job.requireContent(job.getValues("later"))
	job.requireRun(0, "open in 1 of", "import", "abort", last.ID)
	job.requireNewImport()
}

func TestRequestsOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	job, id := startDividedImport(t, ""), client.NewWriteID()
	for _, test := range []struct {
		method, query string
		expected      int
	}{
		{http.MethodGet, "fence=0&part=1&parts=2&input=0&head=0", http.StatusConflict},
		{http.MethodGet, "fence=1", http.StatusConflict},
		// These are the requests of Client.Import, and of a checkpoint.
		{http.MethodGet, "fence=0", http.StatusOK},
		{http.MethodPost, "fence=0&action=suspend", http.StatusOK},
		{http.MethodPost, "action=resume", http.StatusConflict},
		{http.MethodGet, "fence=1", http.StatusOK},
		{http.MethodPost, "fence=0&action=complete", http.StatusOK},
		{http.MethodGet, "fence=2", http.StatusConflict},
		{http.MethodGet, "fence=4294967295", http.StatusBadRequest},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, job.Nodes[0].URL+publicapi.RunPath+"?shards=1&run="+id+"&"+test.query, nil)
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+job.Token)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != test.expected {
			t.Errorf("%s %s got status %d, expected %d", test.method, test.query, response.StatusCode, test.expected)
		}
	}
	checkpoint := job.writeFile("checkpoint", `{"shiftkv_job":"import, part 1/2, into cluster 00","key_counts":{},"run":{"id":"`+job.id+`","fence":0,"input_digest":"7"}}`)
	job.requirePart(1, "the upgrade has ended its import", "1/2", "--checkpoint", checkpoint)
	job.requireRun(1, "the upgrade has ended its import", "import", job.input, "--checkpoint", checkpoint)
	job.requireContent(nil)
}
