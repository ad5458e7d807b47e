package integration

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

// singleNode is a cluster of one node that "node init" and "cluster init" have created.
type singleNode struct {
	directory, url, adminURL, token string
}

func createSingleNode(t *testing.T) singleNode {
	t.Helper()
	directory, basePort := t.TempDir(), findFreePorts(t, 3)
	created := singleNode{directory: directory, url: "http://" + getLoopbackAddress(basePort), adminURL: "http://" + getLoopbackAddress(basePort+2)}
	entry := startProcess(t, "node", "init", "--dir", directory, "--address", getLoopbackAddress(basePort+1),
		"--public-listen", getLoopbackAddress(basePort), "--admin-listen", getLoopbackAddress(basePort+2)).requireExit(t, 0, "")
	requireNoError(t, os.WriteFile(created.getPath("roster.yaml"), []byte(entry), 0o600))
	created.token = strings.TrimSpace(created.startClusterInit(t).requireExit(t, 0, ""))
	return created
}

func (n singleNode) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n singleNode) startClusterInit(t *testing.T) *process {
	return startProcess(t, "cluster", "init", "--roster", n.getPath("roster.yaml"), "--output", n.getPath("cluster.yaml"))
}

func (n singleNode) startServe(t *testing.T, flags ...string) *process {
	return startProcess(t, append([]string{"serve", "--config", n.getPath("config.yaml")}, flags...)...)
}

func (n singleNode) startServeAndWait(t *testing.T, flags ...string) *process {
	t.Helper()
	server := n.startServe(t, flags...)
	waitUntil(t, "the node is ready", func() bool {
		if server.hasExited() {
			t.Fatalf("serve ended: %v", server.command.ProcessState)
		}
		status, _ := sendRequest(http.MethodGet, n.url+"/readyz", "", "")
		return status == http.StatusOK
	})
	return server
}

func TestNodeKeepsAWriteThroughSIGKILL(t *testing.T) {
	t.Parallel()
	node := createSingleNode(t)
	node.startClusterInit(t).requireExit(t, 1, "refusing to overwrite")
	server := node.startServeAndWait(t)
	requirePut(t, node.url, node.token, "key", "value")
	_, metrics := sendRequest(http.MethodGet, node.adminURL+"/metrics", node.token, "")
	for _, name := range []string{"shiftkv_storage_syncs_total", "shiftkv_transport_drops_total", "go_goroutines", "process_open_fds"} {
		if !strings.Contains(metrics, name) {
			t.Errorf("/metrics has no %s", name)
		}
	}
	node.startServe(t).requireExit(t, 1, "holds its lock")

	requireNoError(t, server.command.Process.Kill())
	waitUntil(t, "the node exits", server.hasExited)
	server = node.startServeAndWait(t)
	requireValue(t, node.url, "key", "value")
	server.stop(t)
}

func TestServeExitsWith78WhenARestartCannotHelp(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ file, content, message string }{
		{"config.yaml", "log_level: info\ncache: 1\n", `config.yaml:2: unknown field "cache"`},
		{"cluster.yaml", "format_version: 2\n", "upgrade shiftkv"},
		{"data/IDENTITY", "damaged", "Move the directory aside"},
	} {
		node := createSingleNode(t)
		requireNoError(t, os.WriteFile(node.getPath(test.file), []byte(test.content), 0o600))
		node.startServe(t).requireExit(t, storage.ExitCodePermanent, test.message)
	}
	node, other := createSingleNode(t), createSingleNode(t)
	requireNoError(t, os.Rename(other.getPath("node.key"), node.getPath("node.key")))
	node.startServe(t).requireExit(t, storage.ExitCodePermanent, "has the public key")
}

func TestUsageErrorsFail(t *testing.T) {
	t.Parallel()
	startProcess(t, "node", "unknown").requireExit(t, 1, "unknown command")
	startProcess(t, "serve").requireExit(t, 1, `"config" not set`)
	startProcess(t, "dev", "--data-dir", t.TempDir(), "--nodes", "0").requireExit(t, 1, "greater than 0")
	if output := startProcess(t, "--version").requireExit(t, 0, ""); !strings.HasPrefix(output, "shiftkv version ") {
		t.Errorf("--version printed %q", output)
	}
}
