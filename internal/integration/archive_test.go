package integration

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/tokenfile"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

// archivedToken is a token that a test has created.
type archivedToken struct {
	id, secret, fileFlag string
	client               *client.Client
}

func (c *bulkCluster) createArchivedToken(name string, flags ...string) archivedToken {
	secret := strings.TrimSpace(c.requireRun(0, "", append([]string{"token", "create"}, flags...)...))
	writer, err := client.New(client.Config{Endpoints: c.GetEndpoints(), Token: secret})
	requireNoError(c.T, err)
	c.Cleanup(writer.Close)
	return archivedToken{id: admin.GetTokenID(auth.HashSecret(secret)), secret: secret, fileFlag: "--token-file=" + c.writeFile(name, secret), client: writer}
}

// applyWrites takes "KEY=VALUE" for a put, and "KEY" for a deletion. Any goroutine may call it.
func (c *bulkCluster) applyWrites(writer *client.Client, writes ...string) {
	for _, write := range writes {
		var err error
		if key, value, isPut := strings.Cut(write, "="); isPut {
			_, err = writer.Put(c.Context(), key, []byte(value))
		} else {
			_, err = writer.Delete(c.Context(), key)
		}
		if err != nil {
			c.Errorf("%s: %v", write, err)
		}
	}
}

func (c *bulkCluster) waitForArchive() string { return waitForArchive(c.T, c.getPath("archive")) }

// waitForArchive returns a restorable time after the call, which precedes every later write.
func waitForArchive(t *testing.T, directory string) string {
	instant := time.Now().Add(100 * time.Millisecond)
	waitUntil(t, "the archive has caught up", func() bool {
		status, err := archive.ReadStatus(directory)
		if err != nil || !status.IsRestorable {
			instant = time.Now().Add(100 * time.Millisecond)
		}
		return status.CompleteUntil.After(instant.Add(100 * time.Millisecond))
	})
	return archive.FormatTime(instant)
}

// startInterceptingProxy returns the flag for a proxy that calls intercept once, before the first request that isSelected accepts.
func (c *bulkCluster) startInterceptingProxy(isSelected func(*http.Request) bool, intercept func()) string {
	nodeURL, err := url.Parse(c.Nodes[0].URL)
	requireNoError(c.T, err)
	forwarder, interceptOnce := httputil.NewSingleHostReverseProxy(nodeURL), sync.OnceFunc(intercept)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isSelected(request) {
			interceptOnce()
		}
		forwarder.ServeHTTP(writer, request)
	}))
	c.Cleanup(proxy.Close)
	return "--endpoints=" + proxy.URL
}

func isImportRequest(request *http.Request) bool { return request.URL.Path == publicapi.ImportPath }

func TestUndoKeepsEveryLaterWriteOfOthers(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	directory, thief := cluster.getPath("archive"), cluster.createArchivedToken("thief", "--role", "write,admin")
	archivist := cluster.createArchivedToken("archivist", "--role", "backup")
	values := generateValues(50)
	for _, key := range []string{"overwritten", "deleted", "between", "unseen", "racing put", "racing delete", "by child"} {
		values[key] = "original"
	}
	cluster.requireRun(0, "Stored", "import", cluster.writeFile("input", formatLines(t, values)))
	cluster.requireRun(1, "needs the role backup or admin", "backup", "follow", directory, cluster.createArchivedToken("writer", "--role", "write").fileFlag)
	follower := cluster.startCommand("backup", "follow", directory, archivist.fileFlag)
	since := cluster.waitForArchive()
	cluster.requireRun(1, `another "backup follow"`, "backup", "follow", directory)

	child := cluster.createArchivedToken("child", "--role", "write", thief.fileFlag)
	cluster.applyWrites(child.client, "by child=forged")
	cluster.applyWrites(thief.client, "overwritten=forged", "deleted", "created=forged", "between=forged", "unseen", "racing put=forged", "racing delete")
	cluster.applyWrites(cluster.client, "between=correction")
	cluster.requireRun(0, "Stored 50 keys", "import", cluster.writeFile("forged", strings.ReplaceAll(formatLines(t, generateValues(50)), `"value":"v`, `"value":"f`)), thief.fileFlag)
	cluster.waitForArchive()
	requireNoError(t, follower.command.Process.Kill())
	cluster.applyWrites(thief.client, "between=forged again")
	cluster.applyWrites(cluster.client, "unseen")
	cluster.requireRun(0, child.id, "token", "revoke", thief.id)
	// The undo must also delete a key that a create-only token covers.
	cluster.createArchivedToken("publisher", "--role", "write", "--create-only", "--prefix", "created", "--literal-prefix")

	undo := []string{"backup", "undo", directory, "--token-id", thief.id, "--since", since}
	cluster.requireRun(1, "is ambiguous", append(undo, "--since", strings.TrimSuffix(since, "Z"))...)
	cluster.requireRun(1, "HTTP 403", append(undo, archivist.fileFlag)...)
	cluster.requireRun(0, `"key_counts":{"recreated":1,"restored":1}`, append(undo, "--dry-run", "--json", "--prefix", "racing ", "--literal-prefix", archivist.fileFlag)...)
	requireValue(t, cluster.Nodes[0].URL, "racing put", "forged")
	proxy := cluster.startInterceptingProxy(isImportRequest, func() { cluster.applyWrites(cluster.client, "racing put=correction", "racing delete") })
	requireContains(t, cluster.requireRun(2, "may remain", append(undo, "--json", proxy)...),
		`"key_counts":{"conflict":2,"deleted":1,"later_write":1,"recreated":1,"restored":3,"superseded":1,"unchanged":49}`)
	values["between"], values["racing put"] = "correction", "correction"
	delete(values, "unseen")
	delete(values, "racing delete")
	cluster.requireContent(values)
	requireContains(t, cluster.requireRun(2, "may remain", append(undo, "--json")...), `"key_counts":{"later_write":2,"superseded":2,"unchanged":54}`)
	cluster.requireContent(values)

	cluster.startCommand("backup", "follow", directory)
	cluster.waitForArchive()
	var history []string
	for line := range strings.Lines(cluster.requireRun(0, "", "backup", "history", directory, "between", "--json")) {
		var document struct {
			Value   string
			TokenID string `json:"token_id"`
		}
		requireNoError(t, json.Unmarshal([]byte(line), &document))
		history = append(history, fmt.Sprint(document.Value, ":", document.TokenID == thief.id))
	}
	if actual := strings.Join(history, ","); actual != "original:false,forged:true,correction:false,forged again:true,correction:false" {
		t.Errorf("got the history %s", actual)
	}
	cluster.requireRun(3, "no value or change", "backup", "history", directory, "never written")
	cluster.requireRun(0, "The archive is intact", "backup", "verify", directory)
	cluster.requireRun(0, "can be restored", "backup", "status", directory)
}

func TestKilledUndoIsCompletedByItsRepetition(t *testing.T) {
	t.Parallel()
	cluster, values := startBulkCluster(t, 1), generateValues(300)
	thief := cluster.createArchivedToken("thief", "--role", "write")
	cluster.requireRun(0, "Stored", "import", cluster.writeFile("input", formatLines(t, values)))
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	undo := []string{"backup", "undo", cluster.getPath("archive"), "--token-id", thief.id, "--since", cluster.waitForArchive()}
	forged := maps.Clone(values)
	for key := range forged {
		forged[key] = "forged"
	}
	cluster.requireRun(0, "Stored 300 keys", "import", cluster.writeFile("forged", formatLines(t, forged)), thief.fileFlag)
	cluster.applyWrites(thief.client, "empty", "created=forged")
	var putCount atomic.Int64
	started := make(chan *process, 1)
	proxy := cluster.startInterceptingProxy(func(request *http.Request) bool { return request.Method == http.MethodPut && putCount.Add(1) > 150 }, func() {
		_ = (<-started).command.Process.Kill() // requireExit checks it.
	})
	killed := cluster.startCommand(append(undo, proxy)...)
	started <- killed
	killed.requireExit(t, -1, "")
	cluster.requireRun(0, "restored", undo...)
	cluster.requireContent(values)
}

func TestArchiveRestoresPointInTime(t *testing.T) {
	t.Parallel()
	source, target, values := startBulkCluster(t, 1), startBulkCluster(t, 3), generateValues(200)
	directory := source.getPath("archive")
	source.requireRun(0, "Stored", "import", source.writeFile("input", formatLines(t, values)))
	follower := source.startCommand("backup", "follow", directory)
	source.waitForArchive()
	source.applyWrites(source.client, "added=early", "empty")
	values["added"] = "early"
	delete(values, "empty")
	instant := source.waitForArchive()
	source.applyWrites(source.client, "added=late", "extra=late")
	source.waitForArchive()
	waitUntil(t, "the follower has checked the write IDs", func() bool { return !strings.Contains(source.readFile("archive/archive.json"), "unchecked_since") })

	target.requireRun(1, "this is cluster", "backup", "follow", directory)
	target.requireRun(1, "lacks the state", "backup", "restore", directory, "--time", "1h ago")
	target.requireRun(1, "--time needs the directory", "backup", "restore", source.getPath("input"), "--time", instant)
	target.requireRun(0, "Restored 201 keys", "backup", "restore", directory)
	requireValue(t, target.Nodes[0].URL, "added", "late")

	source.requireRun(0, "Deleted 1 of 1", "backup", "restore", directory, "--time", instant, "--delete-extra-keys")
	source.requireContent(values)
	source.waitForArchive()
	follower.stop(t)
	target.requireRun(0, "Deleted 1 of 1", "backup", "restore", directory, "--delete-extra-keys")
	target.requireContent(values)
}

func TestRestoreOfPrefixLeavesClusterServing(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	newsroom, file := cluster.createArchivedToken("newsroom", "--role", "write", "--prefix", "a/"), cluster.getPath("backup")
	saved := map[string]string{"a/changed": "saved", "a/deleted": "saved", "a/racing put": "saved", "a/racing delete": "saved", "b/changed": "saved", "b/deleted": "saved"}
	cluster.requireRun(0, "Stored", "import", cluster.writeFile("input", formatLines(t, saved)))
	cluster.requireRun(0, "Saved", "backup", "create", file)
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	instant := cluster.waitForArchive()
	for _, input := range [][]string{{file}, {cluster.getPath("archive"), "--time", instant}} {
		cluster.applyWrites(cluster.client, "a/changed=later", "a/deleted", "a/extra=later", "a/racing extra=later", "b/changed=later", "b/deleted", "b/extra=later")
		restore := append([]string{"backup", "restore", newsroom.fileFlag}, input...)
		cluster.requireRun(1, "--prefix is empty", append(restore, "--overwrite", "--prefix", "")...)
		cluster.requireRun(1, "outside the token's prefixes", append(restore, "--overwrite", "--prefix", "b/")...)
		cluster.requireRun(1, "has no key that starts with", append(restore, "--overwrite", "--prefix", "a/typo/")...)
		cluster.requireRun(1, "other data than the backup", append(restore, "--prefix", "a/")...)
		racing := map[string]string{"a/racing put": "during", "a/racing extra": "during", "b/racing": "during"}
		proxy := cluster.startInterceptingProxy(isImportRequest, func() {
			cluster.applyWrites(cluster.client, "a/racing put=during", "a/racing extra=during", "b/racing=during", "a/racing delete")
		})
		cluster.requireRun(0, "Deleted 1 of 2", append(restore, "--prefix", "a/", "--delete-extra-keys", proxy)...)
		maps.Copy(racing, map[string]string{"a/changed": "saved", "a/deleted": "saved", "b/changed": "later", "b/extra": "later"})
		cluster.requireContent(racing)
	}
}

func TestArchiveOfLostClusterRestoresSuccessorWithItsTokens(t *testing.T) {
	t.Parallel()
	old, successor := startCluster(t, 1), startCluster(t, 1)
	directory, tokenPath := old.getPath("archive"), old.getPath("archive/tokens.json")
	kept, revoked := old.runCommand("token create --role write --holder kept"), old.runCommand("token create --role write --holder revoked")
	follower := old.startDataCommand(old.token, "backup follow "+directory)
	waitForArchive(t, directory)
	old.runCommand("token revoke --holder revoked")
	requirePut(t, old.getURL(0), kept, "key", "after the base")
	waitUntil(t, "the archive has the revocation", func() bool {
		snapshot, err := tokenfile.Load(tokenPath, nil)
		return err == nil && len(snapshot.Tokens) == 2
	})
	waitForArchive(t, directory)
	follower.stop(t)
	old.nodes[0].stop(t)

	successor.runDataCommand("backup restore " + directory)
	successor.succeed(old)
	requireContains(t, successor.runCommand("token import --accept-later-revocations "+tokenPath), "Imported 1 tokens")
	requireValue(t, successor.getURL(0), "key", "after the base")
	successor.requireWriteStatus(kept, http.StatusOK)
	successor.requireWriteStatus(revoked, http.StatusUnauthorized)

	content, err := os.ReadFile(tokenPath)
	requireNoError(t, err)
	old.writeFile("archive/tokens.json", strings.Replace(string(content), "kept", "kepT", 1))
	startProcess(t, "backup", "verify", directory).requireExit(t, 1, `tokens.json" is damaged`)
}

// A request without a write ID may be a proxy's copy, but not of another token's request.
func TestUndoKeepsAWriteWithoutAnIDThatIsIdenticalToTheThiefs(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	thief, keyURL := cluster.createArchivedToken("thief", "--role", "write"), cluster.Nodes[0].URL+"/v1/kv/"
	cluster.applyWrites(cluster.client, "deleted=original", "overwritten=original")
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	since := cluster.waitForArchive()
	for _, request := range []struct {
		method, key, secret, value string
		expectedStatus             int
	}{
		{http.MethodDelete, "deleted", thief.secret, "", http.StatusOK},
		{http.MethodDelete, "deleted", cluster.Token, "", http.StatusOK},
		{http.MethodPut, "overwritten", thief.secret, "new", http.StatusOK},
		{http.MethodPut, "overwritten", thief.secret, "new", http.StatusOK},
		{http.MethodPut, "overwritten", cluster.Token, "new", http.StatusPreconditionRequired},
	} {
		if status, body := sendRequest(request.method, keyURL+request.key, request.secret, request.value); status != request.expectedStatus {
			t.Errorf("%s %s returned %d and %q, expected %d", request.method, request.key, status, body, request.expectedStatus)
		}
	}
	cluster.requireRun(0, `"key_counts":{"restored":1,"superseded":1}`, "backup", "undo", cluster.getPath("archive"), "--token-id", thief.id, "--since", since, "--json")
	cluster.requireContent(map[string]string{"overwritten": "original"})
}

func TestUndoIsIncompleteIfTheThiefWritesDuringIt(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	thief := cluster.createArchivedToken("thief", "--role", "write")
	cluster.applyWrites(cluster.client, "a=original", "b=original")
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	undo := []string{"backup", "undo", cluster.getPath("archive"), "--token-id", thief.id, "--since", cluster.waitForArchive()}
	cluster.applyWrites(thief.client, "a=forged", "b")
	proxy := cluster.startInterceptingProxy(isImportRequest, func() { cluster.applyWrites(thief.client, "a=forged again") })
	requireContains(t, cluster.requireRun(2, "may remain", append(undo, proxy)...), "made 1 more changes during the undo")
	cluster.requireRun(0, "restored", undo...)
	cluster.requireContent(map[string]string{"a": "original", "b": "original"})
}
