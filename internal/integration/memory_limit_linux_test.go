//go:build !race

package integration

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
)

func TestNodeWithTheLargestCacheStaysWithinItsMemoryLimit(t *testing.T) {
	t.Parallel()
	const limitKiB, keyCount = 128 << 10, 80
	node := createSingleNode(t)
	configuration, err := os.ReadFile(node.getPath("config.yaml"))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(node.getPath("config.yaml"), append(configuration, "\nmemory_limit: 128 MiB\ncache_size: 64 MiB\n"...), 0o600))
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
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", server.command.Process.Pid))
	requireNoError(t, err)
	var peakKiB int
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(field, &peakKiB)
	requireNoError(t, err)
	t.Logf("the peak resident size is %d MiB", peakKiB>>10)
	if peakKiB > limitKiB {
		t.Errorf("the node exceeded its memory_limit of %d MiB", limitKiB>>10)
	}
}
