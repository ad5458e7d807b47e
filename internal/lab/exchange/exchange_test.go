package exchange

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// startExchange returns machine 0 on a free loopback port, followed by peers.
func startExchange(t *testing.T, runID string, peers ...netip.AddrPort) *Exchange {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := netip.MustParseAddrPort(listener.Addr().String())
	_ = listener.Close()
	e, err := Listen(runID, append([]netip.AddrPort{address}, peers...), 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = e.Close() })
	return e
}

func TestTruncatedDownloadIsRepeated(t *testing.T) {
	const content = "0123456789"
	var attemptCount atomic.Int64
	peer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(content)))
		_, _ = writer.Write([]byte(content[:min(len(content), 5*int(attemptCount.Add(1)))]))
	}))
	defer peer.Close()
	e, path := startExchange(t, "run", netip.MustParseAddrPort(peer.Listener.Addr().String())), filepath.Join(t.TempDir(), "new", "file")
	err := e.WaitForFile(t.Context(), 1, "file", path)
	if actual, _ := os.ReadFile(path); err != nil || string(actual) != content || attemptCount.Load() != 2 {
		t.Errorf("%d attempts gave %q and error %v, expected %q after 2", attemptCount.Load(), actual, err, content)
	}
}

func TestOnlyPublishedNamesOfTheRunAreServed(t *testing.T) {
	server, directory := startExchange(t, "run"), t.TempDir()
	for _, name := range []string{"published", "private"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte("1"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	server.PublishFile("files/published", filepath.Join(directory, "published"))
	var value int
	if err := server.GetValue(t.Context(), 0, "files/published", &value); err != nil || value != 1 {
		t.Errorf("GetValue returned %d and %v, expected 1", value, err)
	}
	for _, name := range []string{"files/private", "files/", "files/published/../private", ""} {
		if server.GetValue(t.Context(), 0, name, &value) == nil {
			t.Errorf("%q was served", name)
		}
	}
	if startExchange(t, "other", server.machines[0]).GetValue(t.Context(), 1, "files/published", &value) == nil {
		t.Error("the file was served to another run")
	}
	response, err := server.client.Post(fmt.Sprintf("http://%v/run/files/published", server.machines[0]), "", strings.NewReader("2"))
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusMethodNotAllowed {
		t.Errorf("POST returned %+v and %v, expected status 405", response, err)
	}
}
