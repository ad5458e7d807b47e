//go:build !race

package integration

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

var revocationAttemptCount = flag.Int("revocation.attempts", 0, "run TestRevocationOfAFullCatalogFitsInTheMemoryLimit on up to this many nodes in turn")

func TestNodeWithTheLargestCacheStaysWithinItsMemoryLimit(t *testing.T) {
	t.Parallel()
	const keyCount = 80
	node := createNodeWithLeastMemory(t, "cache_size: 64 MiB\n")
	server, value := node.startServeAndWait(t), strings.Repeat("v", 1_000_000)
	for index := range 2 * keyCount {
		url := fmt.Sprint(node.url, "/v1/kv/key-", index%keyCount)
		waitUntil(t, "the value is saved", func() bool {
			status, _ := sendRequest(http.MethodPut, url, node.token, value+fmt.Sprint(index))
			return status == http.StatusOK
		})
		waitUntil(t, "the value is read", func() bool {
			_, body := sendRequest(http.MethodGet, url, "", "")
			return body == value+fmt.Sprint(index)
		})
	}
	requireNoError(t, checkPeakMemory(t, server))
}

// Each stream declares 1,000 trailers in one byte, and has a field for which the HTTP/2 server itself sends an error. The window of zero blocks that.
func TestHTTP2StreamsBeforeTheirAdmissionFitInTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const connectionCount, streamCount = 500, 32
	files := apitest.WriteCertificate(t, t.TempDir())
	node := createNodeWithLeastMemory(t, fmt.Sprintf("public_tls: {certificate_file: %q, key_file: %q}\n", files.CertificateFile, files.KeyFile))
	server, address := node.startServe(t), strings.TrimPrefix(node.url, "http://")
	client := apitest.NewClient(t, nil, address, files, func(context.Context) error { return nil })
	isReady := func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, client.BaseURL+"/readyz", nil)
		requireNoError(t, err)
		response, err := client.Transport.RoundTrip(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	waitUntil(t, "the node is ready", isReady)
	var trailers []string
	for index := range 1000 {
		trailers = append(trailers, strconv.FormatInt(int64(index), 36))
	}
	var block bytes.Buffer
	var blocks [streamCount][]byte
	encoder := hpack.NewEncoder(&block)
	for index := range blocks {
		for field := range slices.Chunk([]string{":method", "GET", ":scheme", "https", ":path", "/", "connection", "x", "trailer", strings.Join(trailers, ",")}, 2) {
			requireNoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		blocks[index] = bytes.Clone(block.Next(block.Len()))
	}
	var flood sync.WaitGroup
	start := make(chan struct{})
	for range connectionCount {
		connection := client.DialRawHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		flood.Go(func() {
			<-start
			// Each error is an eviction.
			for index, block := range blocks {
				_ = connection.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block, EndHeaders: true, EndStream: true})
			}
			for err := connection.WritePing(false, [8]byte{}); err == nil; {
				var frame http2.Frame
				if frame, err = connection.ReadFrame(); err == nil && frame.Header().Type == http2.FramePing {
					return
				}
			}
		})
	}
	close(start)
	flood.Wait()
	waitUntil(t, "the node serves HTTP/2", isReady)
	requireNoError(t, checkPeakMemory(t, server))
}

// The peak depends on the timing of the garbage collector, so only some attempts exceed the limit.
func TestRevocationOfAFullCatalogFitsInTheMemoryLimit(t *testing.T) {
	if *revocationAttemptCount == 0 {
		t.Skip("needs -revocation.attempts")
	}
	const tokenCount = 46_000
	var violation error
	for attempt := 0; attempt < *revocationAttemptCount && violation == nil; attempt++ {
		node := createNodeWithLeastMemory(t, "")
		server := node.startServeAndWait(t)
		requireNoError(t, os.WriteFile(node.getPath("token"), []byte(node.token), 0o600))
		requireNoError(t, os.WriteFile(node.getPath("rows.csv"), []byte("holder,prefix\n"+strings.Repeat("room,room/\n", tokenCount)), 0o600))
		access := []string{"--admin-url", node.adminURL, "--token-file", node.getPath("token")}
		for _, arguments := range [][]string{
			{"token", "create", "--role", "write", "--file", node.getPath("rows.csv"), "--output", node.getPath("tokens.jsonl")},
			{"token", "revoke", "--holder", "room"},
		} {
			startProcess(t, append(arguments, access...)...).requireExit(t, 0, "")
		}
		violation = checkPeakMemory(t, server)
	}
	knownbug.ExpectFailure(t, "bug-token-catalog-exceeds-memory-limit", violation)
}

func createNodeWithLeastMemory(t *testing.T, settings string) singleNode {
	node := createSingleNode(t)
	configuration, err := os.ReadFile(node.getPath("config.yaml"))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(node.getPath("config.yaml"), append(configuration, "\nmemory_limit: 128 MiB\n"+settings...), 0o600))
	return node
}

func checkPeakMemory(t *testing.T, server *process) error {
	const limitKiB = 128 << 10
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", server.command.Process.Pid))
	requireNoError(t, err)
	var peakKiB int
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(field, &peakKiB)
	requireNoError(t, err)
	t.Logf("the peak resident size is %d MiB", peakKiB>>10)
	if peakKiB > limitKiB {
		return fmt.Errorf("the node exceeded its memory_limit of %d MiB", limitKiB>>10)
	}
	return nil
}
