package data

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// startCluster starts one node, and names it in $SHIFTKV_CLUSTER after a node with invalid URLs.
func startCluster(t *testing.T) (*fakebackend.Backend, client.ClusterNode) {
	backend := fakebackend.New()
	server, err := httpapi.Start(httpapi.Config{Backend: backend, PublicListen: "127.0.0.1:0", AdminListen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	node := client.ClusterNode{URL: "http://" + server.GetPublicAddress(), AdminURL: "http://" + server.GetAdminAddress()}
	brokenNode := client.ClusterNode{URL: node.URL + "/wrong", AdminURL: node.AdminURL + "/wrong"}
	content, err := json.Marshal(client.ClusterFile{Token: fakebackend.AdminSecret, Nodes: []client.ClusterNode{brokenNode, node}})
	if err != nil {
		t.Fatal(err)
	}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "SHIFTKV_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("SHIFTKV_CLUSTER", writeFile(t, string(content)))
	return backend, node
}

// expectRun runs a command with "from stdin" as its input, and checks its exit code and part of its output.
func expectRun(t *testing.T, expectedCode int, expectedOutput string, arguments ...string) string {
	t.Helper()
	root := &cobra.Command{SilenceErrors: true}
	root.AddCommand(NewCommands()...)
	var output bytes.Buffer
	root.SetOut(&output)
	root.SetIn(strings.NewReader("from stdin"))
	root.SetArgs(arguments)
	code, err := 0, root.ExecuteContext(t.Context())
	if exit, hasCode := errors.AsType[exitError](err); hasCode {
		code = exit.ExitCode()
	} else if err != nil {
		code = 1
	}
	if code != expectedCode || !strings.Contains(output.String(), expectedOutput) {
		t.Errorf("%q: expected code %d and %q, got code %d, output %q and error %v", arguments, expectedCode, expectedOutput, code, &output, err)
	}
	return output.String()
}

func TestDataCommands(t *testing.T) {
	_, node := startCluster(t)
	expectRun(t, exitNotFound, "", "get", "a")
	expectRun(t, 0, "saved version 1\n", "put", "a", "text", "--if-absent")
	if output := expectRun(t, 0, "", "get", "a"); output != "text" {
		t.Errorf("expected the raw value, got %q", output)
	}
	expectRun(t, exitConflict, `"outcome":"failed"`, "put", "a", "--if-version", "9", "--json")
	expectRun(t, exitConflict, "", "put", "a", "--if-version", "0")
	expectRun(t, 0, "", "put", "a", "--if-version", "1")
	expectRun(t, 0, `{"key":"a","value":"from stdin","version":"2"}`, "get", "a", "--json")
	expectRun(t, 0, "", "put", "a", "--file", writeFile(t, "\xff"))
	expectRun(t, 0, `"value_base64":"/w=="`, "get", "a", "--json")
	expectRun(t, 0, "", "put", "a", "")
	expectRun(t, 0, `"value":""`, "get", "a", "--json")
	expectRun(t, exitFailed, "", "put", "a", "--file", writeFile(t, strings.Repeat("x", client.MaxValueSize+1)))
	expectRun(t, 1, "", "put", "a", "v", "--file", "-")

	writeID := client.NewWriteID()
	expectRun(t, 0, "saved version 5", "delete", "a", "--write-id", writeID)
	expectRun(t, 0, "saved version 5", "resolve", "a", writeID, "--endpoints", node.URL)
	expectRun(t, exitFailed, `"outcome":"failed"`, "resolve", "a", client.NewWriteID(), "--json")
}

func TestTokenPrecedenceAndUnknownOutcome(t *testing.T) {
	backend, node := startCluster(t)
	t.Setenv("SHIFTKV_ENDPOINTS", node.URL)
	t.Setenv("SHIFTKV_TOKEN", "wrong")
	expectRun(t, exitUnknown, "", "put", "a", "v")
	expectRun(t, exitUnknown, "", "put", "a", "v", "--write-id", client.NewWriteID())
	tokenFile := writeFile(t, fakebackend.AdminSecret+"\n")
	expectRun(t, 0, "saved", "put", "a", "v", "--token-file", tokenFile)
	backend.Submit(func(api.Operations) {
		backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			done(api.WriteResult{Outcome: api.OutcomeExpired}, api.ErrWriteIDExpired)
		}
	})
	expectRun(t, exitUnknown, `"outcome":"unknown"`, "put", "a", "v", "--token-file", tokenFile, "--json")
	t.Setenv("SHIFTKV_TIMEOUT", "soon")
	expectRun(t, 1, "", "get", "a")
	expectRun(t, 0, "v", "get", "a", "--timeout", "10s")
}

func TestStatus(t *testing.T) {
	backend, node := startCluster(t)
	expectRun(t, 0, "Exposure age:  1h0m", "status", "--check", "--max-exposure-age", "2h")
	expectRun(t, 0, `"exposure_age_seconds":36`, "status", "--json", "--admin-url", node.AdminURL)
	expectRun(t, checkWarning, "", "status", "--check", "--max-exposure-age", "30m")
	backend.Submit(func(api.Operations) { backend.Shards[1].ActiveMembers = backend.Shards[1].Members[:2] })
	expectRun(t, checkWarning, "2/3", "status", "--check")
	expectRun(t, 0, "At most 2 nodes are active, and a new group needs 3", "status")
	backend.Submit(func(api.Operations) { backend.Shards[2] = nil })
	expectRun(t, checkCritical, "at least 30m", "status", "--check")
	expectRun(t, 0, "1 unavailable", "status")
	t.Setenv("SHIFTKV_TOKEN", "wrong")
	expectRun(t, checkUnknown, "", "status", "--check")
}

func TestIsPlainText(t *testing.T) {
	for value, expected := range map[string]bool{"é\tb\n": true, "\x1b[2J": false, "a\rb": false, "\u009b": false, "\xff": false} {
		if isPlainText([]byte(value)) != expected {
			t.Errorf("value %q: expected %t", value, expected)
		}
	}
}
