package integration

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"
)

const staleSuccessorMessage = "the successor may lack changes"

func (c *testCluster) requireMetrics(samples ...string) {
	c.t.Helper()
	_, body := sendRequest(http.MethodGet, c.getAdminURL(0)+"/metrics", c.token, "")
	for _, sample := range samples {
		requireContains(c.t, body, "\n"+sample+"\n")
	}
}

func TestRetirementRefusesASuccessorThatLacksChanges(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	requirePut(t, old.getURL(0), old.token, "withdrawn", "v")
	old.runCommand("cluster freeze")
	successor, backup := old.startRestoredCluster(), old.getPath("cluster.backup")
	old.runCommand("cluster unfreeze")
	requirePut(t, old.getURL(0), old.token, "late", "v")
	old.runDataCommand("delete withdrawn")
	old.runCommand("cluster freeze")
	old.startCommand(old.token, "cluster retire "+successor.succeed(old)).requireExit(t, 1, staleSuccessorMessage)
	requireValue(t, old.getURL(0), "late", "v")
	old.requireMetrics("shiftkv_frozen 1", "shiftkv_retired 0")

	// An import's versions are from its start, and so lower than those of the writes since then.
	old.runCommand("cluster unfreeze")
	importID := old.runDataCommand("import start")
	old.runDataCommand("put late v")
	old.runDataCommand("backup create " + backup)
	successor.runDataCommand("backup restore --delete-extra-keys " + backup)
	old.runDataCommand("import --id " + importID + " " + old.writeFile("input.jsonl", `{"key":"imported","value":"v"}`))
	old.runCommand("cluster freeze")
	old.startCommand(old.token, "cluster retire "+successor.succeed(old)).requireExit(t, 1, "keys have changed")

	// This restore keeps a key that the old cluster lacks.
	successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
	requirePut(t, successor.getURL(0), successor.token, "withdrawn", "v")
	old.runDataCommand("backup create " + backup)
	successor.runDataCommand("backup restore --overwrite " + backup)
	old.startCommand(old.token, "cluster retire "+successor.succeed(old)).requireExit(t, 1, staleSuccessorMessage)

	successor.runDataCommand("backup restore --delete-extra-keys " + backup)
	shippedPath := old.writeFile("shipped.json", old.formatList(old))
	for range 2 {
		old.runCommand("cluster retire " + successor.succeed(old))
	}
	startProcess(t, "get", "late", "--endpoints-file", shippedPath).requireExit(t, 0, "Moved to the successor")
	startProcess(t, "token", "export", old.getPath("tokens.json"), "--endpoints-file", shippedPath, "--token-file", old.writeFile("token", old.token)).requireExit(t, 0, "The file is final")
	old.requireMetrics("shiftkv_frozen 0", "shiftkv_retired 1")
	requireValue(t, successor.getURL(0), "late", "v")
	requireStatus(t, http.StatusNotFound, http.MethodGet, successor.getURL(0)+"/v1/kv/withdrawn", "")
}

func TestRetirementNeedsAnArchiveThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	old, successor := startCluster(t, 1), startCluster(t, 1)
	archive := old.getPath("archive")
	archiveValue := func(value string) {
		follower := old.startDataCommand(old.token, "backup follow "+archive)
		waitUntil(t, "the archive has the value "+value, func() bool {
			history := startProcess(t, "backup", "history", archive, "key")
			<-history.exited
			return strings.Contains(history.stdout.String(), value)
		})
		waitForArchive(t, archive)
		follower.stop(t)
	}
	requirePut(t, old.getURL(0), old.token, "key", "first")
	archiveValue("first")
	requirePut(t, old.getURL(0), old.token, "key", "second")
	// The second import swaps several pages from one view, which raises the version counter beyond the version of any key.
	values := map[string]string{}
	for index := range 600 {
		values[fmt.Sprint("imported/", index)] = strings.Repeat("v", 100)
	}
	for range 2 {
		old.runDataCommand("import " + old.writeFile("input.jsonl", formatLines(t, values)))
	}
	old.runCommand("cluster freeze")
	successor.runDataCommand("backup restore " + archive)
	old.startCommand(old.token, "cluster retire "+successor.succeed(old)).requireExit(t, 1, staleSuccessorMessage)

	archiveValue("second")
	successor.runDataCommand("backup restore --overwrite " + archive)
	old.runCommand("cluster retire " + successor.succeed(old))
	requireValue(t, successor.getURL(0), "key", "second")
}

// sendToPausedNode returns a function that waits for the whole response to a GET.
func (c *testCluster) sendToPausedNode(slot int, target string) (readBody func() string) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(c.getURL(slot), "http://"))
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", target, c.token)
	requireNoError(c.t, errors.Join(err, connection.SetDeadline(time.Now().Add(testTimeout))))
	return func() string {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(c.t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(c.t, errors.Join(err, response.Body.Close()))
		return string(body)
	}
}

func TestNodeThatMissedTheRetirementServesNoKey(t *testing.T) {
	t.Parallel()
	const pausedSlot, key = 4, "withdrawn"
	old := startCluster(t, pausedSlot+1)
	requirePut(t, old.getURL(0), old.token, key, key)
	requireValue(t, old.getURL(pausedSlot), key, key)
	old.runCommand("cluster freeze")
	successor := old.startRestoredCluster()
	listPath := successor.succeed(old)
	pausedProcess := old.nodes[pausedSlot].command.Process
	requireNoError(t, pausedProcess.Signal(syscall.SIGSTOP))
	old.runCommand("cluster retire " + listPath)
	successor.runCommand("cluster succeed --predecessor retired " + old.getClusterID())
	successor.runDataCommand("delete " + key)

	bodyReaders := map[string]func() string{}
	for _, target := range []string{"/v1/kv/" + key, "/v1/keys", "/v1/watch?key=" + key, "/v1/changes"} {
		bodyReaders[target] = old.sendToPausedNode(pausedSlot, target)
	}
	requireNoError(t, pausedProcess.Signal(syscall.SIGCONT))
	for target, readBody := range bodyReaders {
		if body := readBody(); strings.Contains(body, key) {
			t.Errorf("GET %s returned a key that the successor has deleted: %s", target, body)
		}
	}
}

func TestFinalTokenImportRevokesWhatAnEarlierOneRevived(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	kept, stolen := old.runCommand("token create --role write --holder kept"), old.runCommand("token create --role write --holder stolen")
	snapshot := old.getPath("tokens.json")
	old.runDataCommand("token export " + snapshot)
	old.runCommand("token revoke --holder stolen")
	successor := old.startRestoredCluster()
	listPath := successor.succeed(old)
	successor.runCommand("token import --accept-later-revocations " + snapshot)
	created := successor.runCommand("token create --role write --holder created")

	old.runCommand("cluster retire --accept-data-loss " + listPath)
	old.runDataCommand("token export " + snapshot)
	requireContains(t, successor.runCommand("token import --dry-run "+snapshot), getTokenID(stolen))
	successor.requireWriteStatus(stolen, http.StatusOK)
	for range 2 {
		successor.runCommand("token import " + snapshot)
		successor.requireWriteStatus(stolen, http.StatusUnauthorized)
		successor.requireWriteStatus(kept, http.StatusOK)
		successor.requireWriteStatus(created, http.StatusOK)
	}
}
