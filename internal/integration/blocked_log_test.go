package integration

import (
	"net/http"
	"os"
	"os/exec"
	"testing"
)

func TestNodeServesAndStopsWithBlockedStandardError(t *testing.T) {
	t.Parallel()
	node := createSingleNode(t)
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	// This write exceeds the capacity of the pipe, and fails when reader is closed.
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }()
	_, err = reader.Read(make([]byte, 1))
	requireNoError(t, err)
	server := startConfiguredProcess(t, func(command *exec.Cmd) { command.Stderr = writer }, "serve", "--config", node.getPath("config.yaml"))
	waitUntil(t, "the node is ready", func() bool {
		status, _ := sendRequest(http.MethodGet, node.url+"/readyz", "", "")
		return status == http.StatusOK
	})
	requirePut(t, node.url, node.token, "key", "value")
	server.stop(t)
}
