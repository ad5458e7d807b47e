package integration

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/cli/root"
)

// startWithBrokenPipe runs shiftkv with a standard output and a standard error that have no reader.
func startWithBrokenPipe(t *testing.T, arguments ...string) *process {
	reader, writer, err := os.Pipe()
	requireNoError(t, errors.Join(err, reader.Close()))
	defer func() { requireNoError(t, writer.Close()) }()
	return startConfiguredProcess(t, func(command *exec.Cmd) { command.Stdout, command.Stderr = writer, writer }, arguments...)
}

func TestNodeSurvivesSIGHUPAndABrokenLogPipe(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.nodes[0].stop(t)
	server := startWithBrokenPipe(t, "serve", "--config", c.getNodePath(0, "config.yaml"))
	c.waitUntilReady(0)
	requireNoError(t, server.command.Process.Signal(syscall.SIGHUP))
	requirePut(t, c.getURL(0), c.token, "key", "value")
	c.waitUntilReady(0)
	server.stop(t)
}

func TestClusterInitRemovesItsFileAfterABrokenPipe(t *testing.T) {
	t.Parallel()
	node := createSingleNode(t)
	startWithBrokenPipe(t, "cluster", "init", "--roster", node.getPath("roster.yaml"), "--output", node.getPath("other.yaml")).requireExit(t, root.ExitBrokenPipe, "")
	if _, err := os.Stat(node.getPath("other.yaml")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the cluster file of the lost token remains: %v", err)
	}
}

func TestInterruptedWriteReportsItsID(t *testing.T) {
	node := createSingleNode(t)
	t.Setenv("SHIFTKV_TOKEN", node.token)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP} {
		received := make(chan struct{})
		reportRequest := sync.OnceFunc(func() { close(received) })
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			reportRequest()
			<-request.Context().Done()
		}))
		t.Cleanup(server.Close)
		write := startProcess(t, "delete", "key", "--endpoints", server.URL, "--timeout", "1h")
		select {
		case <-received:
			requireNoError(t, write.command.Process.Signal(signal))
		case <-write.exited:
		}
		write.requireExit(t, 6, "--write-id")
	}
}
