package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func formatList(version int, patterns ...string) []byte {
	content, _ := json.Marshal(publicapi.EndpointList{Format: 1, ClusterID: testClusterID, Version: uint64(version), Digest: uint64(version), Patterns: patterns})
	return content
}

func (network *fakeNetwork) newListClient(t *testing.T, content []byte, cacheFile string) *Client {
	list, err := ParseEndpointList(content)
	if err != nil {
		t.Fatal(err)
	}
	client, err := New(Config{EndpointList: list, EndpointCacheFile: cacheFile, DialContext: network.dial})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestOldListWorksAndIsRefreshedAndSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shipped, current := formatList(1, "http://node{0..19}"), formatList(5, "http://node{10..39}")
		network := startFakeNetwork(t, 1, func(request receivedRequest) behaviour {
			return func(writer http.ResponseWriter, httpRequest *http.Request) {
				switch {
				case request.node < 10:
					dropRequest(writer, httpRequest)
				case httpRequest.URL.Path != publicapi.EndpointsPath:
					sendValue(writer, httpRequest)
				case httpRequest.Header.Get("If-None-Match") == `"5"`:
					_, _ = writer.Write(formatList(4, "http://node0"))
				default:
					_, _ = writer.Write(current)
				}
			}
		})
		cacheFile := filepath.Join(t.TempDir(), "endpoints.json")
		client := network.newListClient(t, shipped, cacheFile)
		// The first and the third call cause a refresh. The second refresh meets a node with an older list.
		for _, delay := range []time.Duration{10 * time.Minute, 24 * time.Hour, time.Minute} {
			if _, err := client.Get(t.Context(), "key"); err != nil {
				t.Fatal(err)
			}
			time.Sleep(delay)
		}
		if readCount, urlCount := client.GetCounters().Reads, len(client.GetEndpoints()); readCount != 5 || urlCount != 30 {
			t.Errorf("the client has %d URLs after %d reads, expected 30 after 5", urlCount, readCount)
		}
		if urls := network.newListClient(t, shipped, cacheFile).GetEndpoints(); !slices.Equal(urls, client.GetEndpoints()) {
			t.Errorf("the next start has the URLs %v, expected the saved ones", urls)
		}
		for _, content := range []string{"{", strings.Replace(string(current), "0123", "ffff", 1), string(formatList(0, "http://node0"))} {
			if err := os.WriteFile(cacheFile, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
			if urlCount := len(network.newListClient(t, shipped, cacheFile).GetEndpoints()); urlCount != 20 {
				t.Errorf("with the saved list %s, the client has %d URLs, expected 20", content, urlCount)
			}
		}
	})
}

func TestEndpointListRoundTripsAndIsCompact(t *testing.T) {
	urls := []string{"http://[::1]:9/a%7Bb", "https://a999999999.test", "https://a1000000000.test", "https://b08.test", "https://b9.test", "https://b10.test"}
	for index := range 4096 {
		urls = append(urls, fmt.Sprintf("https://kv%d.zone2.test:7000", index), fmt.Sprintf("https://n%04d.test", index))
	}
	content, _ := json.Marshal(publicapi.NewEndpointList(testClusterID, 1, urls, nil))
	list, err := ParseEndpointList(append([]byte("\ufeff"), content...))
	if slices.Sort(urls); err != nil || !slices.Equal(list.GetURLs(), urls) || len(content) > 400 {
		t.Fatalf("the list %s is too long or has other URLs; error: %v", content, err)
	}
	if count := testing.AllocsPerRun(10, func() { _, _ = New(Config{EndpointList: list}) }); count > 20 {
		t.Errorf("New makes %v allocations for %d URLs, expected at most 20", count, len(urls))
	}
}

func TestParseEndpointListRejectsInvalidLists(t *testing.T) {
	for _, content := range [][]byte{
		nil, []byte(`{"endpoints":["http://a"]}`), []byte(`{"format":1,"urls":["http://a"]}`), formatList(1), formatList(1, "a:7000"),
		formatList(1, "http://a{9..1}"), formatList(1, "http://a{1..999999999}"), formatList(1, "http://a{1..2}{1..2}"),
	} {
		if _, err := ParseEndpointList(content); err == nil {
			t.Errorf("the list %s was accepted", content)
		}
	}
}
