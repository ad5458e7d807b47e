package integration

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestTopNamesBlockedAndFloodedNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	writerToken := c.runCommand("token create --role write --prefix news/ --holder cms")
	for _, flags := range []string{"--role metrics", "--role admin --prefix news/"} {
		token := c.runCommand("token create --holder limited " + flags)
		if status, body := sendRequest(http.MethodGet, c.getAdminURL(0)+adminapi.TrafficPath, token, ""); status != http.StatusForbidden {
			t.Errorf("a token with %s gets status %d and %s, expected 403", flags, status, body)
		}
	}
	requireNoError(t, c.nodes[4].command.Process.Signal(syscall.SIGSTOP))
	defer func() { requireNoError(t, c.nodes[4].command.Process.Signal(syscall.SIGCONT)) }()
	var generators sync.WaitGroup
	stopped := make(chan struct{})
	defer generators.Wait()
	defer close(stopped)
	for range 8 {
		generators.Go(func() {
			for {
				select {
				case <-stopped:
					return
				default:
					sendRequest(http.MethodGet, c.getURL(1)+"/v1/kv/news/%1B%5B2J", writerToken, "")
				}
			}
		})
	}

	var traffic adminapi.Traffic
	waitUntil(t, "top shows node 4 as blocked and node 1 as flooded", func() bool {
		requireNoError(t, json.Unmarshal([]byte(c.runCommand("top --json")), &traffic))
		return slices.Equal(traffic.BlockedNodes, []wire.NodeID{4}) && slices.Equal(traffic.FloodedNodes, []wire.NodeID{1}) && len(traffic.Keys) > 0
	})
	requireContains(t, c.runCommand("top"), "1 of 5 [4]", "unreachable", "127.0.0.1\n", `"news/\x1b[2J"`, `"news/"`, " cms")
}
