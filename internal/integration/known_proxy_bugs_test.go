package integration

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// sendProxiedPut sends a PUT of the key "a" with headers, after a proxy has applied changeRequest to it.
func sendProxiedPut(cluster *bulkCluster, value string, headers map[string]string, changeRequest func(*http.Request)) {
	request, err := http.NewRequestWithContext(cluster.Context(), http.MethodPut, cluster.Nodes[0].URL+"/v1/kv/a", strings.NewReader(value))
	requireNoError(cluster.T, err)
	request.Header.Set("Authorization", "Bearer "+cluster.Token)
	for name, text := range headers {
		request.Header.Set(name, text)
	}
	changeRequest(request)
	response, err := http.DefaultClient.Do(request)
	requireNoError(cluster.T, err)
	requireNoError(cluster.T, response.Body.Close())
}

// checkRemovedWriteID returns an error if a write is visible and resolves as failed, after a proxy has removed its ID.
func checkRemovedWriteID(cluster *bulkCluster, headers map[string]string) error {
	id := publicapi.NewWriteID().String()
	headers[publicapi.WriteIDHeader] = id
	sendProxiedPut(cluster, "new", headers, func(request *http.Request) { request.Header.Del(publicapi.WriteIDHeader) })
	status, body := sendRequest(http.MethodPost, cluster.Nodes[0].URL+publicapi.ResolvePath, cluster.Token, `{"key":"a","write_id":"`+id+`"}`)
	readStatus, value := sendRequest(http.MethodGet, cluster.Nodes[0].URL+"/v1/kv/a", "", "")
	if status != http.StatusOK || readStatus != http.StatusOK && readStatus != http.StatusNotFound {
		cluster.Fatalf("the resolution got %d %s, and the read %d %s", status, body, readStatus, value)
	}
	if strings.Contains(body, `"failed"`) && value == "new" {
		return fmt.Errorf("the write is visible, and its resolution is %s", body)
	}
	return nil
}

func TestWriteWithAClusterIDAndARemovedWriteIDIsNotVisibleAndFailed(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	requireNoError(t, checkRemovedWriteID(cluster, map[string]string{publicapi.ClusterIDHeader: cluster.ClusterID}))
}

func TestPlainWriteWithARemovedWriteIDIsNotVisibleAndFailed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "bug-plain-write-behind-proxy", checkRemovedWriteID(startBulkCluster(t, 1), map[string]string{}))
}

func TestPlainWriteWithACorrectedLengthIsNotTruncated(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	checkTruncation := func(headers map[string]string) error {
		cluster.requireRun(0, "", "put", "a", "old")
		sendProxiedPut(cluster, "new value", headers, func(request *http.Request) {
			request.Body, request.ContentLength = io.NopCloser(io.LimitReader(request.Body, 3)), 3
		})
		status, value := sendRequest(http.MethodGet, cluster.Nodes[0].URL+"/v1/kv/a", "", "")
		if status != http.StatusOK {
			t.Fatalf("the read got %d %s", status, value)
		}
		if value != "old" {
			return fmt.Errorf("the key has the truncated value %q", value)
		}
		return nil
	}
	requireNoError(t, checkTruncation(map[string]string{publicapi.SizeHeader: "9"}))
	knownbug.ExpectFailure(t, "bug-plain-write-behind-proxy", checkTruncation(nil))
}
