package integration

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/cli/devcluster"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

// mirror applies the output of "shiftkv changes".
type mirror struct {
	values   map[string]string
	versions map[string]uint64
	// changes has each line once.
	changes []publicapi.Change
}

func newMirror() *mirror { return &mirror{values: map[string]string{}, versions: map[string]uint64{}} }

// applyLines ignores an unterminated line. It returns the number of lines that repeat an earlier version.
func (m *mirror) applyLines(t *testing.T, output string) (repeatedCount int) {
	for line := range strings.Lines(output) {
		if !strings.HasSuffix(line, "\n") {
			break
		}
		var change publicapi.Change
		requireNoError(t, json.Unmarshal([]byte(line), &change))
		key := change.GetKey()
		if change.Version <= m.versions[key] {
			repeatedCount++
			continue
		}
		if m.versions[key], m.values[key], m.changes = change.Version, string(change.GetValue()), append(m.changes, change); change.IsDeleted {
			delete(m.values, key)
		}
	}
	return repeatedCount
}

// requireChanges runs the command with the cursor file "cursor", and returns the new changes.
func (c *bulkCluster) requireChanges(m *mirror, expectedCount int, arguments ...string) []publicapi.Change {
	c.Helper()
	previousCount := len(m.changes)
	repeatedCount := m.applyLines(c.T, c.requireRun(0, "", append([]string{"changes", "--cursor-file", c.getPath("cursor")}, arguments...)...))
	if repeatedCount > 0 || len(m.changes)-previousCount != expectedCount {
		c.Fatalf("got %d new and %d repeated changes, expected %d and 0", len(m.changes)-previousCount, repeatedCount, expectedCount)
	}
	return m.changes[previousCount:]
}

func (c *bulkCluster) startFollowingChanges(outputName string, arguments ...string) *process {
	output, err := os.Create(c.getPath(outputName))
	requireNoError(c.T, err)
	defer func() { requireNoError(c.T, output.Close()) }()
	arguments = append([]string{"changes", "--follow", "--cursor-file", c.getPath("cursor"), "--cluster", c.getPath(devcluster.DescriptionFileName)}, arguments...)
	return startConfiguredProcess(c.T, func(command *exec.Cmd) { command.Stdout = output }, arguments...)
}

func TestSecondProcessCannotUseACursorFile(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	first := cluster.startFollowingChanges("output")
	waitUntil(t, "the first cursor", func() bool {
		_, err := os.Stat(cluster.getPath("cursor"))
		return err == nil
	})
	requireNoError(t, os.Symlink(cluster.getPath("cursor"), cluster.getPath("link")))
	for _, name := range []string{"cursor", "link"} {
		cluster.requireRun(1, `another "shiftkv changes" is using`, "changes", "--cursor-file", cluster.getPath(name))
	}
	requireNoError(t, first.command.Process.Kill())
	<-first.exited
	cluster.requireChanges(newMirror(), 0)
}

func TestChangesFollowWritesImportsAndRestores(t *testing.T) {
	t.Parallel()
	cluster, values, m := startBulkCluster(t, 3), generateValues(1500), newMirror()
	cluster.requireRun(0, "", "import", cluster.writeFile("input", formatLines(t, values)))
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	cluster.requireChanges(m, len(values))
	cluster.requireContent(m.values)
	cluster.requireChanges(m, 0)

	startedAt := time.Now().Add(-time.Second)
	cluster.requireRun(0, "", "put", "added", strings.Repeat("first", 100))
	cluster.requireRun(0, "", "put", "added", "second")
	cluster.requireRun(0, "", "delete", "empty")
	cluster.requireRun(0, "", "import", cluster.writeFile("input", formatLines(t, map[string]string{"\xff\x00": "imported"})))
	for _, change := range cluster.requireChanges(m, 4) {
		if change.TokenID != wire.GetTokenID(auth.HashSecret(cluster.Token)) || change.Time.Before(startedAt) || change.Time.After(time.Now().Add(time.Second)) {
			t.Errorf("the change of %q has the token ID %q and the time %v", change.GetKey(), change.TokenID, change.Time)
		}
	}
	cluster.requireContent(m.values)

	cluster.requireRun(0, "", "backup", "restore", cluster.getPath("backup"), "--overwrite", "--delete-extra-keys")
	cluster.requireChanges(m, len(values)+1)
	if !maps.Equal(m.values, values) {
		t.Errorf("the mirror has %d keys after the restore, and differs from the %d of the backup", len(m.values), len(values))
	}
}

func TestChangesRefuseACursorThatCannotBeContinued(t *testing.T) {
	t.Parallel()
	cluster, other := startBulkCluster(t, 1), startBulkCluster(t, 1)
	cluster.requireRun(0, "", "put", "a", "1")
	cluster.requireChanges(newMirror(), 0, "--skip-current-keys")
	cursor := cluster.readFile("cursor")
	requireRefusal := func(c *bulkCluster, exitCode int, message, content string, arguments ...string) {
		t.Helper()
		c.requireRun(exitCode, message, append([]string{"changes", "--cursor-file", c.writeFile("refused", content)}, arguments...)...)
		if c.readFile("refused") != content {
			t.Errorf("the refusal %q has changed the cursor file", message)
		}
	}
	requireRefusal(cluster, 1, "damaged", cursor[:len(cursor)-9])
	requireRefusal(cluster, 1, "damaged", cursor[:30]+cursor[34:38]+cursor[30:34]+cursor[38:])
	requireRefusal(cluster, 1, "is empty", "")
	requireRefusal(cluster, 1, "another prefix", cursor, "--prefix", "a")
	requireRefusal(other, 1, "belongs to the cluster", cursor)
	cluster.requireRun(1, "directory of --cursor-file", "changes", "--cursor-file", cluster.getPath("absent/cursor"))
	cluster.requireRun(0, "", "changes", "--cursor-file", cluster.writeFile("edited", "\ufeff"+strings.ReplaceAll(cursor, "\n", "\r\n")))
	requireNoError(t, os.Symlink("target", cluster.getPath("link")))
	cluster.requireRun(1, "without a target", "changes", "--cursor-file", cluster.getPath("link"))
	cluster.writeFile("target", cursor)
	if cluster.requireRun(0, "", "changes", "--cursor-file", cluster.getPath("link")); cluster.readFile("target") == cursor {
		t.Error("the target of the symbolic link still has the old cursor")
	}

	cluster.requireRun(1, "expected 1s to 24h", "cluster", "feed-retention", "0s")
	cluster.requireRun(0, "1h0m0s", "cluster", "feed-retention")
	cluster.requireRun(0, "1s", "cluster", "feed-retention", "1s")
	cluster.requireRun(0, "", "put", "a", "2")
	waitUntil(t, "the cursor expires", func() bool {
		_, body := sendRequest("POST", cluster.Nodes[0].URL+publicapi.ChangesPath, cluster.Token, fmt.Sprintf(`{"cursor": %q}`, strings.TrimSpace(cursor)))
		return strings.Contains(body, publicapi.ErrCursorExpired.Type)
	})
	requireRefusal(cluster, 7, "older than the retention", cursor)
}

func TestChangesKeepToTheTokenAndEndAtItsRevocation(t *testing.T) {
	t.Parallel()
	cluster, m := startBulkCluster(t, 3), newMirror()
	secret := strings.TrimSpace(cluster.requireRun(0, "", "token", "create", "--role", "write", "--prefix", "a/", "--prefix", "c/"))
	tokenPath := cluster.writeFile("token", secret)
	cluster.requireRun(0, "", "import", cluster.writeFile("input", formatLines(t, map[string]string{"a": "", "a/1": "", "b/1": "", "c/1": "", "d": ""})))
	cluster.requireRun(1, "403", "changes", "--cursor-file", cluster.getPath("cursor"), "--token-file", tokenPath, "--prefix", "b/")
	cluster.requireChanges(m, 2, "--token-file", tokenPath)
	follower := cluster.startFollowingChanges("output", "--token-file", tokenPath)
	cluster.requireRun(0, "", "put", "b/2", "")
	cluster.requireRun(0, "", "put", "c/2", "")
	waitUntil(t, "the follower prints c/2", func() bool { return strings.Contains(cluster.readFile("output"), "c/2") })
	cluster.requireRun(0, "", "token", "revoke", wire.GetTokenID(auth.HashSecret(secret)))
	cluster.requireRun(0, "", "put", "c/3", "")
	follower.requireExit(t, 1, "revoked")
	if m.applyLines(t, cluster.readFile("output")); !maps.Equal(m.values, map[string]string{"a/1": "", "c/1": "", "c/2": ""}) {
		t.Errorf("the mirror has %v", m.values)
	}
}

// The follower is killed after 0 to 350 ms, also during its scan, while one node is paused and the groups rotate.
func TestKilledMirrorMissesNoChange(t *testing.T) {
	t.Parallel()
	cluster, m := startBulkCluster(t, 3), newMirror()
	values := map[string]string{}
	for index := range 5000 {
		values[fmt.Sprint("k", index)] = strings.Repeat("v", 200)
	}
	cluster.requireRun(0, "", "import", cluster.writeFile("input", formatLines(t, values)))
	saved, writeCount := map[string]bool{}, 0
	writeKey := func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		writeCount++
		key := fmt.Sprint("k", writeCount*7919%50*100)
		result, err := cluster.client.Put(ctx, key, []byte(strings.Repeat(fmt.Sprint(writeCount), 100)))
		if writeCount%3 == 0 && err == nil {
			result, err = cluster.client.Delete(ctx, key)
		}
		requireNoError(t, err)
		if _, err := os.Stat(cluster.getPath("cursor")); err == nil {
			saved[fmt.Sprint(key, "@", result.Version)] = false
		}
	}
	for round := range 8 {
		if round == 6 {
			requireNoError(t, syscall.Kill(cluster.Nodes[2].PID, syscall.SIGSTOP))
			defer func() { requireNoError(t, syscall.Kill(cluster.Nodes[2].PID, syscall.SIGCONT)) }()
		}
		follower := cluster.startFollowingChanges("output")
		for deadline := time.Now().Add(time.Duration(round) * 50 * time.Millisecond); time.Now().Before(deadline); {
			writeKey()
		}
		requireNoError(t, follower.command.Process.Kill())
		waitUntil(t, "the follower has exited", follower.hasExited)
		m.applyLines(t, cluster.readFile("output"))
	}
	m.applyLines(t, cluster.requireRun(0, "", "changes", "--cursor-file", cluster.getPath("cursor")))
	cluster.requireContent(m.values)
	for _, change := range m.changes {
		delete(saved, fmt.Sprint(change.GetKey(), "@", change.Version))
	}
	if len(saved) > 0 {
		t.Errorf("the mirror lacks %d of %d writes: %v", len(saved), writeCount, saved)
	}
}
