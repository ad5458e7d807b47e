package integration

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestReadDetectsAValueThatAProxyAltered(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.requireRun(0, "", "put", "key", "original")
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		err = errors.Join(err, response.Body.Close())
		response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte("original"), []byte("modified"))))
		return err
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	read := cluster.startCommand("get", "key", "--endpoints", server.URL)
	<-read.exited
	isAltered := read.command.ProcessState.Success() && read.requireExit(t, 0, "") == "modified"
	knownbug.ExpectFailure(t, "bug-plaintext-reads", getViolation(isAltered, "get printed the altered value, and exited with 0"))
}
