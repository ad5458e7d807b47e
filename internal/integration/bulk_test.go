package integration

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/devcluster"
	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// bulkCluster is a local cluster, and a directory for the files of its commands.
type bulkCluster struct {
	*testing.T
	client.ClusterFile
	client    *client.Client
	directory string
}

func startBulkCluster(t *testing.T, nodeCount int) *bulkCluster {
	cluster := &bulkCluster{T: t, directory: t.TempDir()}
	_, cluster.ClusterFile = startDev(t, cluster.directory, client.ClusterFile{},
		"--nodes", strconv.Itoa(nodeCount), "--base-port", strconv.Itoa(findFreePorts(t, 3*nodeCount)), "--epoch", "2s")
	var err error
	cluster.client, err = client.New(client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.Token})
	requireNoError(t, err)
	t.Cleanup(cluster.client.Close)
	return cluster
}

func (c *bulkCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *bulkCluster) writeFile(name, content string) string {
	requireNoError(c.T, os.WriteFile(c.getPath(name), []byte(content), 0o600))
	return c.getPath(name)
}

func (c *bulkCluster) readFile(name string) string {
	content, err := os.ReadFile(c.getPath(name))
	requireNoError(c.T, err)
	return string(content)
}

func (c *bulkCluster) startCommand(arguments ...string) *process {
	return startProcess(c.T, append(arguments, "--cluster", c.getPath(devcluster.DescriptionFileName))...)
}

// requireRun checks the exit code, and that standard output or, after a failure, standard error has text.
func (c *bulkCluster) requireRun(exitCode int, text string, arguments ...string) string {
	c.Helper()
	if exitCode != 0 {
		return c.startCommand(arguments...).requireExit(c.T, exitCode, text)
	}
	output := c.startCommand(arguments...).requireExit(c.T, 0, "")
	if !strings.Contains(output, text) {
		c.Fatalf("%q: expected %q in the output %.500q", arguments, text, output)
	}
	return output
}

func (c *bulkCluster) requireContent(expected map[string]string) {
	c.Helper()
	exported := slices.Sorted(strings.Lines(c.requireRun(0, "", "export")))
	if !slices.Equal(exported, slices.Sorted(strings.Lines(formatLines(c.T, expected)))) {
		c.Fatalf("expected %d keys, got %d lines that start with %.200q", len(expected), len(exported), exported[:min(len(exported), 5)])
	}
}

func formatLines(t *testing.T, values map[string]string) string {
	var lines bytes.Buffer
	for key, value := range values {
		requireNoError(t, jsonlines.Write(&lines, client.Entry{Key: key, Value: []byte(value)}))
	}
	return lines.String()
}

func generateValues(count int) map[string]string {
	values := map[string]string{"\xff\x00": "\x80", "empty": "", strings.Repeat("\xff", client.MaxKeySize): strings.Repeat("v", client.MaxValueSize)}
	for index := len(values); index < count; index++ {
		values[fmt.Sprintf("https://a.example//%05d?é", index)] = strings.Repeat(strconv.Itoa(index), index%50)
	}
	return values
}

func TestImportListAndExport(t *testing.T) {
	t.Parallel()
	cluster, values := startBulkCluster(t, 3), generateValues(1500)
	lines := `{"key":"empty","value":"replaced by a later line"}` + "\r\n\r\n" + formatLines(t, values)
	malformed := cluster.writeFile("malformed", lines+"{oops\n")
	cluster.requireRun(1, "line 1503", "import", malformed)
	cluster.requireRun(1, "other than the input", "import", malformed, "--rejected", malformed)
	cluster.requireRun(1, "compressed with gzip", "import", cluster.writeFile("compressed", "\x1f\x8b\x08\x00"), "--rejected", cluster.getPath("rejected"))
	cluster.requireContent(nil)
	id := cluster.startImport()
	cluster.requireRun(1, "line 1503", "import", malformed, "--rejected", cluster.getPath("rejected"), "--id", id, "--part", "1/2", "--sort-memory", "1MiB")
	if rejected := cluster.readFile("rejected"); rejected != "{oops\n" {
		t.Fatalf("the rejected lines are %q", rejected)
	}
	if exported := cluster.requireRun(0, "", "export", "--part", "2/2"); exported != "" {
		t.Fatalf("part 1/2 imported keys of part 2/2: %.200q", exported)
	}
	cluster.requireRun(0, "Stored", "import", cluster.writeFile("valid", lines), "--id", id, "--part", "2/2")
	cluster.requireRun(0, "It stored 1500 keys", "import", "finish", id)
	cluster.requireContent(values)

	cluster.requireRun(0, `"stored_count":1,"skipped_count":1`, "import", "--if-absent", "--json",
		cluster.writeFile("update", formatLines(t, map[string]string{"empty": "ignored", "added": "v"})))
	values["added"] = "v"
	cluster.requireContent(values)

	keys := slices.Sorted(maps.Keys(values))
	if listed := cluster.requireRun(0, "", "list"); listed != strings.Join(keys[:1499], "\n")+fmt.Sprintf("\n%q\n%q\n", keys[1499], keys[1500]) {
		t.Fatalf("list printed %d lines that start with %.200q", strings.Count(listed, "\n"), listed)
	}
	if listed := cluster.requireRun(0, "", "list", "https:", "--after", keys[10], "--limit", "1001"); listed != strings.Join(keys[11:1012], "\n")+"\n" {
		t.Fatalf("list printed %d lines that start with %.200q", strings.Count(listed, "\n"), listed)
	}
	if listed := cluster.requireRun(0, "", "list", "--after", keys[1500]); listed != "" {
		t.Fatalf("list printed %q after the greatest key", listed)
	}
}

func TestImportResumesAfterInterruptAndNodeCrash(t *testing.T) {
	t.Parallel()
	cluster, values := startBulkCluster(t, 3), generateValues(1500)
	arguments := []string{"import", cluster.writeFile("input", formatLines(t, values)), "--checkpoint", cluster.getPath("checkpoint")}
	interrupted := cluster.startCommand(append(arguments, "--rate", "100")...)
	cluster.waitForCheckpointProgress()
	requireNoError(t, interrupted.command.Process.Signal(syscall.SIGINT))
	interrupted.requireExit(t, 1, "resumes from")
	cluster.requireRun(1, "remove it to start again", append(arguments, "--if-absent")...)

	resumed := cluster.startCommand(append(arguments, "--rate", "1000")...)
	requireNoError(t, syscall.Kill(cluster.Nodes[0].PID, syscall.SIGKILL))
	if output := resumed.requireExit(t, 0, ""); !strings.Contains(output, "the checkpoint lists as complete") {
		t.Fatalf("the import did not resume: %q", output)
	}
	cluster.requireContent(values)
	if _, err := os.Stat(cluster.getPath("checkpoint")); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("expected no checkpoint after a success, got %v", err)
	}
}

func TestResumedImportKeepsLaterWritesAndIsRefusedAfterRestore(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	for key := range values {
		values[key] = "imported"
	}
	input := cluster.writeFile("input", formatLines(t, values))
	cluster.interruptCommand("import", input)
	cluster.requireRun(0, "", "backup", "restore", path, "--overwrite")
	cluster.requireRun(1, "a restore has changed keys", "import", input, "--checkpoint", cluster.getPath("checkpoint"))
	requireNoError(t, os.Remove(cluster.getPath("checkpoint")))
	cluster.requireRun(1, "add --job with a new name", "import", input)
	cluster.interruptCommand("import", input, "--job", "second")
	cluster.requireRun(0, "", "put", "k99", "revoked")
	cluster.requireRun(0, "Skipped 1 keys that were written", "import", input, "--job", "second", "--checkpoint", cluster.getPath("checkpoint"))
	values["k99"] = "revoked"
	cluster.requireContent(values)
}

func TestDelayedImportAttemptCannotOverwriteLaterWrite(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	forwarder, delayed := httputil.NewSingleHostReverseProxy(nodeURL), make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if len(delayed) > 0 || request.URL.Path != publicapi.ImportPath {
			forwarder.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body) // An incomplete body fails the last check.
		retained := request.Clone(t.Context())
		retained.Body = io.NopCloser(bytes.NewReader(body))
		delayed <- retained
		writer.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	importer, err := client.New(client.Config{Endpoints: []string{proxy.URL}, Token: cluster.Token})
	requireNoError(t, err)
	defer importer.Close()
	_, err = importer.Import(t.Context(), []client.Entry{{Key: "key", Value: []byte("imported")}}, client.ImportOptions{})
	requireNoError(t, err)
	requirePut(t, nodeURL.String(), cluster.Token, "key", "newer")

	response := httptest.NewRecorder()
	forwarder.ServeHTTP(response, <-delayed)
	requireValue(t, nodeURL.String(), "key", "newer")
	if response.Header().Get(publicapi.ProblemHeader) != publicapi.ErrWriteCancelled.Type {
		t.Fatalf("expected the delayed attempt to be cancelled, got %d: %s", response.Code, response.Body)
	}
}

func TestBackupRestoresIntoClusterOfAnotherSize(t *testing.T) {
	t.Parallel()
	source, target, values := startBulkCluster(t, 1), startBulkCluster(t, 4), generateValues(300)
	input, file := source.writeFile("input", formatLines(t, values)), source.getPath("backup")
	source.requireRun(0, "Stored 300 keys", "import", input)
	source.requireRun(1, "refusing to replace", "backup", "create", input)
	source.requireRun(0, "Saved 300 keys", "backup", "create", file)
	source.requireRun(0, "intact", "backup", "verify", file)
	content := source.readFile("backup")
	if strings.Contains(content, source.Token) {
		t.Fatal("the backup contains the token")
	}

	earlierID := publicapi.NewWriteID()
	extra, err := target.client.Put(t.Context(), "extra", []byte("kept"))
	requireNoError(t, err)
	truncated := target.writeFile("truncated", content[:len(content)-1])
	target.requireRun(1, "truncated", "backup", "verify", truncated)
	target.requireRun(1, "nothing was restored", "backup", "restore", truncated, "--delete-extra-keys")
	target.requireContent(map[string]string{"extra": "kept"})

	clockGeneration := publicapi.GetClockGeneration(time.Now())
	target.requireRun(0, "Kept 1 keys", "backup", "restore", file, "--overwrite")
	requireValue(t, target.Nodes[0].URL, "extra", "kept")
	first, err := target.client.Head(t.Context(), "empty")
	if err != nil || first.Version>>40 < clockGeneration || first.Version <= extra.Version {
		t.Fatalf("expected a version of generation %d or later, got %d and error %v", clockGeneration, first.Version, err)
	}
	if _, err := target.client.Put(t.Context(), "empty", []byte("delayed"), client.WithWriteID(earlierID.String())); !errors.Is(err, client.ErrWriteIDExpired) {
		t.Fatalf("expected a write ID from before the restore to be expired, got %v", err)
	}

	requirePut(t, target.Nodes[0].URL, target.Token, "empty", "changed")
	target.requireRun(0, "Deleted 1 of 1", "backup", "restore", file, "--delete-extra-keys")
	target.requireContent(values)
	second, err := target.client.Head(t.Context(), "empty")
	if err != nil || second.Version>>40 <= first.Version>>40 {
		t.Fatalf("expected a later generation than that of version %d, got version %d and error %v", first.Version, second.Version, err)
	}

	target.requireRun(0, "Saved 300 keys", "backup", "create", file, "--overwrite")
	source.requireRun(0, "Restored 300 keys", "backup", "restore", file)
	if third, err := source.client.Head(t.Context(), "empty"); err != nil || third.Version>>40 <= second.Version>>40 {
		t.Fatalf("expected a later generation than the backup's version %d, got version %d and error %v", second.Version, third.Version, err)
	}
}

func TestBulkCommandsKeepToRolesAndPrefix(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	createToken := func(name string, flags ...string) string {
		return "--token-file=" + cluster.writeFile(name, cluster.requireRun(0, "", append([]string{"token", "create"}, flags...)...))
	}
	newsroom := createToken("newsroom", "--role", "write,backup", "--prefix", "news/")
	archivist, administrator := createToken("archivist", "--role", "backup"), createToken("administrator", "--role", "admin")
	input, file := cluster.writeFile("input", `{"key":"news/a","value":"1"}`+"\n"+`{"key":"other","value":"2"}`), cluster.getPath("backup")
	cluster.requireRun(1, `line 2: the key "other" is outside`, "import", input, newsroom)
	cluster.requireRun(1, "HTTP 403", "import", input, archivist)
	cluster.requireRun(0, "Stored 2 keys", "import", input)
	if output := cluster.requireRun(0, "", "list", newsroom) + cluster.requireRun(0, "", "export", newsroom); output != "news/a\n"+`{"key":"news/a","value":"1"}`+"\n" {
		t.Fatalf("a token with a prefix got %q", output)
	}
	cluster.requireRun(1, "limited to the prefix", "backup", "create", file, newsroom)
	cluster.requireRun(0, "Saved 2 keys", "backup", "create", file, archivist)
	initialGeneration, err := cluster.client.GetGeneration(t.Context(), 1)
	requireNoError(t, err)
	for _, token := range []string{archivist, administrator} {
		cluster.requireRun(1, "needs the roles admin and write", "backup", "restore", file, token)
	}
	if generation, err := cluster.client.GetGeneration(t.Context(), 1); err != nil || generation != initialGeneration {
		t.Fatalf("after refused restores, got generation %d and error %v", generation, err)
	}
}
