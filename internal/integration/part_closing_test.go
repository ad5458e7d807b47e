package integration

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func (c *bulkCluster) findKeyInShard(prefix string, shard int) (key string) {
	sharding, err := c.client.GetSharding(c.Context())
	requireNoError(c.T, err)
	for key = prefix; sharding.GetShard(key) != shard; {
		key += "k"
	}
	return key
}

type runInterceptor func(writer http.ResponseWriter, request *http.Request, node http.Handler)

// interceptRunAction returns the URL of a proxy that passes each request with action to intercept.
func (c *bulkCluster) interceptRunAction(action string, intercept runInterceptor) string {
	nodeURL, err := url.Parse(c.Nodes[0].URL)
	requireNoError(c.T, err)
	node := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("action") == action {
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

// dividedImport has one key for each of two parts.
type dividedImport struct {
	*bulkCluster
	input string
}

func startDividedImport(t *testing.T, lastLine string) dividedImport {
	job := dividedImport{bulkCluster: startBulkCluster(t, 3)}
	job.input = job.writeFile("input", formatLines(t, job.getValues("imported"))+lastLine)
	return job
}

func (job dividedImport) getValues(value string) map[string]string {
	return map[string]string{job.findKeyInShard("k", 1): value, job.findKeyInShard("k", 2): value}
}

func (job dividedImport) requirePart(exitCode int, output, part string, flags ...string) {
	job.Helper()
	job.requireRun(exitCode, output, append([]string{"import", job.input, "--part", part}, flags...)...)
}

func (job dividedImport) putLaterValues() {
	for key, value := range job.getValues("later") {
		job.requireRun(0, "", "put", key, value)
	}
}

func (job dividedImport) requireNewImport(flags ...string) {
	job.Helper()
	job.putLaterValues()
	job.requirePart(0, "", "2/2", flags...)
	job.requirePart(0, "", "1/2", flags...)
	job.requireContent(job.getValues("imported"))
}

// getReimportFlag takes the ID from the refusal of a part.
func (job dividedImport) getReimportFlag(flags ...string) string {
	job.Helper()
	command := job.startCommand(append([]string{"import", job.input, "--part", "1/2"}, flags...)...)
	command.requireExit(job.T, 1, "import ID ")
	return "--reimport=" + regexp.MustCompile(`import ID (\d+)`).FindStringSubmatch(command.stderr.String())[1]
}

func TestRepeatedReimportKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	job.requirePart(0, "", "2/2")
	job.requirePart(0, "", "1/2", "--endpoints", job.interceptRunAction(publicapi.RunComplete, rejectRunRequest))
	reimportFlag := job.getReimportFlag()
	job.requirePart(0, "", "2/2", reimportFlag)
	job.putLaterValues()
	job.requirePart(1, "", "1/2", reimportFlag, "--endpoints", job.interceptRunAction(publicapi.RunPrepare, loseRunResponse))
	job.requirePart(1, "--reimport", "1/2", reimportFlag)
	job.requireContent(job.getValues("later"))
	job.requireNewImport(job.getReimportFlag())
}

func TestRefusedFileWithoutFinalNewlineLeavesNoStart(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	job.requireRun(1, "no enclosing array", "import", job.writeFile("array", `[{"key":"a","value":"b"}]`), "--part", "1/2")
	job.requireNewImport()
}

func TestPartWithEmptyInputKeepsItsStart(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	job.requireRun(1, "empty", "import", job.writeFile("input", ""), "--part", "1/2", "--checkpoint", job.getPath("checkpoint"))
	job.putLaterValues()
	job.writeFile("input", formatLines(t, job.getValues("imported")))
	job.requirePart(0, "", "1/2", "--checkpoint", job.getPath("checkpoint"))
	job.requirePart(0, "", "2/2")
	job.requireContent(job.getValues("later"))
}

func TestLastPartWhoseFinalResponseIsLostSucceeds(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	job.requirePart(0, "", "2/2")
	job.requirePart(0, "", "1/2", "--endpoints", job.interceptRunAction(publicapi.RunComplete, loseRunResponse))
	job.requireContent(job.getValues("imported"))
	job.requireNewImport()
}

func TestPartsAreRefusedWhileTheEndOfTheirImportIsUnknown(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		action    string
		intercept runInterceptor
		exitCode  int
	}{
		"lost response to prepare": {publicapi.RunPrepare, loseRunResponse, 1},
		"complete in no shard":     {publicapi.RunComplete, rejectRunRequest, 0},
		"complete in one shard":    {publicapi.RunComplete, forwardToFirstShard, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "")
			job.requirePart(0, "", "2/2")
			job.requirePart(test.exitCode, "", "1/2", "--endpoints", job.interceptRunAction(test.action, test.intercept))
			job.putLaterValues()
			for _, part := range []string{"1/2", "2/2", "1/2"} {
				job.requirePart(1, "--reimport", part)
			}
			job.requireContent(job.getValues("later"))
			job.requireNewImport(job.getReimportFlag())
			job.requireNewImport()
		})
	}
}

func TestLastPartThatWasNotPreparedKeepsItsStart(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	job.requirePart(0, "", "2/2")
	job.requirePart(1, "", "1/2", "--endpoints", job.interceptRunAction(publicapi.RunPrepare, rejectRunRequest))
	job.putLaterValues()
	job.requirePart(0, "", "1/2")
	job.requireContent(job.getValues("later"))
	job.requireNewImport()
}

func TestRepeatedPartWithRejectedLinesKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "{oops\n")
	for _, part := range []string{"1/2", "2/2"} {
		job.requirePart(1, "1 rejected lines", part, "--rejected", job.getPath("rejected"))
	}
	job.putLaterValues()
	job.requirePart(1, "every write and restore since", "1/2", "--rejected", job.getPath("rejected"))
	job.requireContent(job.getValues("later"))
	reimportFlag := job.getReimportFlag("--rejected", job.getPath("rejected"))
	for _, part := range []string{"1/2", "2/2"} {
		job.requirePart(1, "1 rejected lines", part, "--rejected", job.getPath("rejected"), reimportFlag)
	}
	job.requireContent(job.getValues("imported"))
	job.putLaterValues()
	job.requirePart(1, "--reimport", "1/2", "--rejected", job.getPath("rejected"), reimportFlag)
	job.requireContent(job.getValues("later"))
}

func TestPartThatResumesAfterItsImportSharesNoStartWithTheNext(t *testing.T) {
	t.Parallel()
	job := startDividedImport(t, "")
	proxyURL := job.interceptFirstImport(func(writer http.ResponseWriter, _ func() int) { writer.WriteHeader(http.StatusRequestEntityTooLarge) })
	job.requirePart(1, "413", "1/2", "--checkpoint", job.getPath("checkpoint"), "--endpoints", proxyURL)
	job.requirePart(0, "", "1/2")
	job.requirePart(0, "", "2/2")
	job.putLaterValues()
	job.requirePart(0, "", "1/2", "--checkpoint", job.getPath("checkpoint"))
	job.requireContent(job.getValues("later"))
	job.requireNewImport()
}

func TestPartThatStartsBetweenTheLastResultAndItsCompletionIsRefused(t *testing.T) {
	t.Parallel()
	job := dividedImport{bulkCluster: startBulkCluster(t, 3)}
	lines := formatLines(t, job.getValues("imported"))
	job.input = job.writeFile("input", formatLines(t, paddingValues)+lines)
	job.requirePart(0, "", "2/2")
	held, released := make(chan struct{}), make(chan struct{})
	reportHeld, releaseRequest := sync.OnceFunc(func() { close(held) }), sync.OnceFunc(func() { close(released) })
	defer releaseRequest()
	proxyURL := job.interceptRunAction(publicapi.RunComplete, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		reportHeld()
		<-released
		node.ServeHTTP(writer, request)
	})
	last := job.startCommand("import", job.input, "--part", "1/2", "--endpoints", proxyURL)
	<-held
	job.putLaterValues()
	late, pipe := job.startReadingPart()
	releaseRequest()
	last.requireExit(t, 0, "")
	_, err := pipe.WriteString(lines)
	requireNoError(t, err)
	requireNoError(t, pipe.Close())
	late.requireExit(t, 1, "--reimport")
	job.requirePart(1, "--reimport", "2/2")
	for _, flags := range [][]string{{job.getReimportFlag()}, nil, nil} {
		job.putLaterValues()
		job.requirePart(0, "", "1/2", flags...)
		job.requirePart(0, "", "2/2", flags...)
		for key, expected := range job.getValues("imported") {
			requireValue(t, job.Nodes[0].URL, key, expected)
		}
	}
}
