package integration

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// startProxyWithoutJobs returns a URL at which the cluster says that it records no jobs, as before the finalization of wire.SafetyFormat.
func (c *bulkCluster) startProxyWithoutJobs(nodeURL string) string {
	target, err := url.Parse(nodeURL)
	requireNoError(c.T, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != publicapi.OpenRunsPath {
			return nil
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close() // It was only read.
		response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"records_jobs":true`), []byte(`"records_jobs":null`))))
		return err
	}
	proxy := httptest.NewServer(forwarder)
	c.Cleanup(proxy.Close)
	return proxy.URL
}

// killAtRequest kills a command when it sends the first request that isLast accepts. isServed forwards that request.
func (c *bulkCluster) killAtRequest(isLast func(url.Values, *http.Request) bool, isServed bool, arguments ...string) {
	c.Helper()
	started := make(chan struct{})
	var command *process
	endpoints := c.startRestoreProxy(func(request *http.Request) bool {
		if <-started; !isLast(request.URL.Query(), request) {
			return true
		}
		if isServed {
			sendRequest(request.Method, c.Nodes[0].URL+request.URL.RequestURI(), c.Token, "")
		}
		_ = command.command.Process.Kill() // requireExit checks it.
		return false
	})
	command = c.startCommand(append(arguments, endpoints)...)
	close(started)
	command.requireExit(c.T, -1, "")
}

func matchParameter(name, value string) func(url.Values, *http.Request) bool {
	return func(query url.Values, _ *http.Request) bool { return query.Get(name) == value }
}

func (c *bulkCluster) writeInput(name, value string, keys ...string) string {
	values := map[string]string{}
	for _, key := range keys {
		values[key] = value
	}
	return c.writeFile(name, formatLines(c.T, values))
}

// The library starts and finishes the copy of a job in shard 1 alone, which is what the reset of the others leaves.
func TestJobIsCompleteOnlyIfEveryShardRemembersIt(t *testing.T) {
	t.Parallel()
	source, cluster := startBulkCluster(t, 1), startBulkCluster(t, 3)
	input := source.writeInput("input", "value", "key")
	source.requireRun(0, "", "import", input)
	list, err := source.client.ListImports(t.Context(), []int{1})
	requireNoError(t, err)
	run := client.NewImportRun([]int{1})
	run.Job = list.FinishedJobs[0].Job
	_, err = cluster.client.OpenImportRun(t.Context(), run)
	requireNoError(t, err)
	requireNoError(t, cluster.client.CloseImportRun(t.Context(), run, true))
	cluster.requireRun(1, "may have lost its keys", "import", input)
	cluster.requireRun(0, "Stored 1 keys", "import", input, "--job", "second")
}

func TestRestoreIsNotCompleteAfterAShardHasStartedAnotherGeneration(t *testing.T) {
	t.Parallel()
	cluster, _, path := startBackedUpCluster(t)
	cluster.requireRun(0, "Restored", "backup", "restore", path)
	generation, err := cluster.client.GetGeneration(t.Context(), 1)
	requireNoError(t, err)
	requireNoError(t, cluster.client.StartGeneration(t.Context(), 1, generation+1))
	cluster.requireRun(1, "reset or recovered since", "backup", "restore", path)
}

// The recovery of a shard sends the same command as "import abort".
func TestAbortedJobIsNeitherRepeatedNorIgnored(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	good, wrong := cluster.writeInput("good", "good", "first", "second"), cluster.writeInput("wrong", "wrong", "first", "second")
	cluster.requireRun(0, "", "import", good)
	cluster.killAtRequest(matchParameter("action", publicapi.RunComplete), false, "import", wrong)
	id := cluster.listOpenImports()[0].ID
	cluster.requireRun(0, "", "import", "abort", id)
	cluster.requireNoOpenImport()
	cluster.requireRun(1, "", "import", "finish", id)
	cluster.applyWrites(cluster.client, "first=later")
	cluster.requireRun(1, "cannot be continued safely", "import", wrong)
	cluster.requireRun(1, "a later import has overwritten keys", "import", good)
	cluster.requireContent(map[string]string{"first": "later", "second": "wrong"})
	cluster.requireRun(0, "Stored 2 keys", "import", good, "--job", "rollback")
}

func TestFinishRefusesAJobWithKeysLeft(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	input := cluster.writeInput("input", "value", "key")
	cluster.killAtRequest(func(_ url.Values, request *http.Request) bool { return isImportRequest(request) }, false, "import", input)
	cluster.requireRun(1, "has not processed all keys", "import", "finish", cluster.listOpenImports()[0].ID)
	cluster.requireRun(0, "Stored 1 keys", "import", input)
}

func TestFinishAcceptsAnOverlappedRestoreOnlyAfterItsDeletions(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.applyWrites(cluster.client, "a/key=genuine")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	cluster.applyWrites(cluster.client, "a/extra=forged")
	otherID := cluster.startImport()
	restore := []string{"backup", "restore", cluster.getPath("backup"), "--prefix", "a/", "--delete-extra-keys"}
	cluster.requireRun(1, "import finish", append(restore, cluster.startInterceptingProxy(isImportRequest, func() {
		cluster.applyWrites(cluster.client, "a/key=corrected")
		cluster.requireRun(0, "", "import", cluster.writeInput("other", "value", "b/key"), "--id", otherID)
	}))...)
	cluster.requireRun(1, "import finish", restore...)
	cluster.requireRun(0, "", "import", "finish", cluster.listOpenImports()[1].ID)
	cluster.requireRun(0, "already complete", restore...)
	cluster.requireContent(map[string]string{"a/key": "corrected", "b/key": "value"})
}

func TestReturnToAnEarlierStateOfAPrefixIsNoRepetition(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"smaller", "larger"}, {"larger", "smaller"}} {
		cluster := startBulkCluster(t, 1)
		for _, name := range []string{"smaller", "larger"} {
			cluster.applyWrites(cluster.client, "a/"+name+"=value")
			cluster.requireRun(0, "", "backup", "create", cluster.getPath(name))
		}
		for index, name := range append(names, names[0]) {
			cluster.requireRun(index/2, "", "backup", "restore", cluster.getPath(name), "--prefix", "a/", "--delete-extra-keys")
		}
	}
}

func TestKilledRepetitionLeavesNoRefusedCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	arguments := []string{"import", cluster.writeLargeInput("input", "value"), "--checkpoint", cluster.getPath("checkpoint")}
	cluster.requireRun(0, "Stored 3 keys", arguments...)
	// Only another copy of a large file starts a run of its own.
	cluster.writeLargeInput("input", "value")
	cluster.killAtRequest(matchParameter("action", publicapi.RunAbort), true, arguments...)
	cluster.requireRun(0, "already complete", arguments...)
}

func TestCopyOfAFileContinuesAJobWithoutADigest(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.killAtRequest(matchParameter("action", publicapi.RunRenew), false, "import", cluster.writeInput("input", "imported", "key"))
	cluster.applyWrites(cluster.client, "key=later")
	copyPath := cluster.writeInput("copy", "imported", "key")
	requireNoError(t, os.Chtimes(copyPath, time.Unix(1, 0), time.Unix(1, 0)))
	cluster.requireRun(0, "Skipped 1 keys", "import", copyPath)
	cluster.requireContent(map[string]string{"key": "later"})
}

func TestAddedOverwriteIsRefusedUntilTheRestoreHasEnded(t *testing.T) {
	t.Parallel()
	cluster, values, path := startBackedUpCluster(t)
	cluster.killAtRequest(matchParameter("phase", "4"), false, "backup", "restore", path)
	cluster.applyWrites(cluster.client, "k1=later")
	for range 2 {
		cluster.requireRun(1, "omit --overwrite", "backup", "restore", path, "--overwrite")
	}
	cluster.requireRun(0, "Completed the restore", "backup", "restore", path)
	requireValue(t, cluster.Nodes[0].URL, "k1", "later")
	cluster.requireRun(0, "Restored", "backup", "restore", path, "--overwrite")
	cluster.requireContent(values)
}

func TestAgeIsRefusedWhileAnotherRestoreKeepsTheClusterClosed(t *testing.T) {
	t.Parallel()
	cluster, _, path := startBackedUpCluster(t)
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	instant := cluster.waitForArchive()
	cluster.killAtRequest(matchParameter("phase", "2"), false, "backup", "restore", path, "--overwrite")
	cluster.requireRun(1, "give an absolute time", "backup", "restore", cluster.getPath("archive"), "--overwrite", "--time", "1s ago")
	cluster.requireRun(0, "Restored 200 keys", "backup", "restore", cluster.getPath("archive"), "--overwrite", "--time", instant)
}

func TestPrefixRestoreKeepsItsStartIfTheArchiveLags(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.applyWrites(cluster.client, "a/key=genuine")
	follower := cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	cluster.waitForArchive()
	requireNoError(t, follower.command.Process.Kill())
	<-follower.exited
	instant := time.Now().Add(time.Second)
	restore := []string{"backup", "restore", cluster.getPath("archive"), "--prefix", "a/", "--overwrite", "--time", instant.UTC().Format(time.RFC3339Nano)}
	cluster.requireRun(1, "nothing was restored", restore...)
	waitUntil(t, "the restored time has passed", func() bool { return time.Since(instant) > time.Second })
	cluster.applyWrites(cluster.client, "a/key=corrected")
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	cluster.waitForArchive()
	cluster.requireRun(0, "Skipped 1 keys", restore...)
	cluster.requireContent(map[string]string{"a/key": "corrected"})
}

func TestSelectionThatWouldSkipKeysIsRefused(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"backup", "restore", t.TempDir()}, {"backup", "undo", t.TempDir(), "--token-id", "0123456789abcdef", "--since", "1h"}} {
		startProcess(t, append(arguments, "--prefix", "a/", "--prefix", "b/")...).requireExit(t, 1, "once for each prefix")
		for _, prefix := range []string{"a/*", "a/,b/", "a/ "} {
			startProcess(t, append(arguments, "--prefix", prefix)...).requireExit(t, 1, "is no pattern or list")
		}
	}
	cluster := startBulkCluster(t, 1)
	cluster.requireRun(1, "--job is empty", "import", cluster.writeInput("input", "value", "key"), "--job", "")
}

func TestOffboardingStartsAgainAfterATemporaryAdminToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("token create --role admin --holder contractor")
	const commandLine = "offboard --keep-own-token --holder contractor"
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if strings.HasPrefix(request.target, adminapi.StatusPath) {
			return http.StatusBadRequest, nil
		}
		return request.sendTo(c, 0)
	})
	c.startCommandAt(urls, c.token, commandLine).requireExit(t, 1, "Step 4 of 4")
	first := getAdminDocument[adminapi.Settings](c, c.token, adminapi.SettingsPath)
	c.runCommand("token create --role admin --holder contractor")
	c.runCommand("token revoke --holder contractor")
	c.startCommandAt(urls, c.token, commandLine).requireExit(t, 1, "Step 4 of 4")
	if second := getAdminDocument[adminapi.Settings](c, c.token, adminapi.SettingsPath); first.RelayoutJob == "" || second.RelayoutVersion == first.RelayoutVersion {
		t.Fatalf("got the settings %+v and then %+v, expected a job and then another relayout", first, second)
	}
}

// checkValueAfterSuccess runs a command, and returns an error if that succeeds and leaves "a/key" without the expected value.
func (c *bulkCluster) checkValueAfterSuccess(expected string, arguments ...string) error {
	command := c.startCommand(arguments...)
	waitUntil(c.T, "the command exits", command.hasExited)
	item, err := c.client.Get(c.Context(), "a/key")
	requireNoError(c.T, err)
	if command.command.ProcessState.Success() && string(item.Value) != expected {
		return fmt.Errorf("the command succeeded, and left the value %q, expected %q", item.Value, expected)
	}
	return nil
}

func TestRepetitionWithAnotherTokenKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	input := cluster.writeInput("input", "imported", "a/key")
	cluster.requireRun(0, "", "import", input)
	cluster.applyWrites(cluster.client, "a/key=later")
	other := cluster.createArchivedToken("other", "--role", "write")
	cluster.requireRun(1, "another token has started this job", "import", input, other.fileFlag)
	requireValue(t, cluster.Nodes[0].URL, "a/key", "later")
	cluster.requireNoOpenImport()
}

func TestTokenSeesOnlyTheJobsThatShareItsKeysAndCannotEndThem(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	createToken := func(name string, prefixes ...string) archivedToken {
		return cluster.createArchivedToken(name, "--role", "write", "--prefix", prefixes[0], "--prefix", prefixes[1])
	}
	owner, sharing, unrelated := createToken("owner", "a/", "keys/a/"), createToken("sharing", "c/", "a/b/"), createToken("unrelated", "b/", "keys/b/")
	input := cluster.writeInput("input", "value", "a/key")
	cluster.killAtRequest(matchParameter("action", publicapi.RunComplete), false, "import", input, owner.fileFlag)
	list, err := unrelated.client.ListImports(t.Context(), []int{1})
	if requireNoError(t, err); len(list.Runs)+len(list.SharedJobs) != 0 {
		t.Errorf("a token with other prefixes sees %+v", list)
	}
	list, err = sharing.client.ListImports(t.Context(), []int{1})
	if requireNoError(t, err); len(list.SharedJobs) != 1 || list.SharedJobs[0].ID == cluster.listOpenImports()[0].ID {
		t.Fatalf("got %+v, expected one run with an alias", list)
	}
	cluster.requireRun(0, "No import is open", "import", "status", sharing.fileFlag)
	cluster.requireRun(0, "Created 0 keys", "import", input, owner.fileFlag)
	for _, value := range []string{"first", "second"} {
		cluster.requireRun(0, "", "import", cluster.writeInput("other", value, "b/key"), unrelated.fileFlag)
	}
	cluster.requireRun(0, "already complete", "import", input, owner.fileFlag)
}

// Displacement has the effect of the expiry after 72 hours.
func TestRepetitionOfADisplacedJobKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	input := cluster.writeInput("input", "imported", "a/key")
	cluster.requireRun(0, "", "import", input)
	cluster.applyWrites(cluster.client, "a/key=later")
	sharding, err := cluster.client.GetSharding(t.Context())
	requireNoError(t, err)
	for range 128 {
		run := client.NewImportRun(sharding.ListShards())
		run.Job = "other"
		_, err := cluster.client.OpenImportRun(t.Context(), run)
		requireNoError(t, err)
		requireNoError(t, cluster.client.CloseImportRun(t.Context(), run, true))
	}
	knownbug.ExpectFailure(t, "bug-forgotten-job", cluster.checkValueAfterSuccess("later", "import", input))
}

func TestRepetitionOfAnEarlierRestoreKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	for _, name := range []string{"first", "second"} {
		cluster.applyWrites(cluster.client, "a/key="+name)
		cluster.requireRun(0, "", "backup", "create", cluster.getPath(name))
		cluster.requireRun(0, "", "backup", "restore", cluster.getPath(name), "--overwrite")
	}
	cluster.applyWrites(cluster.client, "a/key=later")
	restore := []string{"backup", "restore", cluster.getPath("first"), "--overwrite"}
	cluster.requireRun(1, "another restore has followed it", restore...)
	requireValue(t, cluster.Nodes[0].URL, "a/key", "later")
	cluster.requireRun(0, "Restored", append(restore, "--job", "rollback")...)
	requireValue(t, cluster.Nodes[0].URL, "a/key", "first")
}

func TestRollbackOfAnotherTokensImportIsNoRepetition(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	good := cluster.writeInput("good", "good", "a/key")
	cluster.requireRun(0, "", "import", good)
	cluster.requireRun(0, "", "import", cluster.writeInput("wrong", "wrong", "a/key"), cluster.createArchivedToken("other", "--role", "write").fileFlag)
	cluster.requireRun(1, "a later import has overwritten keys", "import", good)
	cluster.requireRun(0, "Stored 1 keys", "import", good, "--job", "rollback")
}

func TestLiveImportDoesNotHideAKilledOne(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	killedID, liveID := cluster.startImport(), cluster.startImport()
	key, otherKey := cluster.findKeyInShard("key", 1), cluster.findKeyInShard("other", 1)
	cluster.requireRun(1, "earlier import "+killedID, "import", cluster.writeInput("new", "new", key), cluster.startInterceptingProxy(isImportRequest, func() {
		cluster.requireRun(0, "", "import", cluster.writeInput("old", "old", key), "--id", killedID)
		cluster.requireRun(0, "", "import", cluster.writeInput("other", "value", otherKey), "--id", liveID)
		cluster.requireRun(0, "", "import", "finish", liveID)
	}))
}

func TestFinishNoticesAMissingPartOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	id, input := cluster.startImport(), cluster.writeInput("input", "value", cluster.findKeyInShard("key", 1), cluster.findKeyInShard("key", 2))
	cluster.requireRun(0, "Stored 1 keys", "import", input, "--id", id, "--part", "1/2", "--endpoints", cluster.startProxyWithoutJobs(cluster.Nodes[0].URL))
	cluster.requireRun(1, "add --parts-succeeded", "import", "finish", id)
	cluster.requireRun(0, "Stored 1 keys", "import", input, "--id", id, "--part", "2/2", "--endpoints", cluster.startProxyWithoutJobs(cluster.Nodes[0].URL))
	cluster.requireRun(0, "It stored 2 keys", "import", "finish", id, "--parts-succeeded")
}

// The nodes of format 7 have no field for the success of a part.
func TestFinishNoticesAMissingPartBeforeTheFinalization(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	id, input := cluster.startImport(), cluster.writeInput("input", "value", cluster.findKeyInShard("key", 1), cluster.findKeyInShard("key", 2))
	endpoints := "--endpoints=" + cluster.startProxyWithoutJobs(cluster.Nodes[0].URL)
	cluster.requireRun(0, "Stored 1 keys", "import", input, "--id", id, "--part", "1/2", endpoints)
	finish := cluster.startCommand("import", "finish", id, endpoints)
	waitUntil(t, "the finish exits", finish.hasExited)
	var violation error
	if finish.command.ProcessState.Success() {
		violation = fmt.Errorf("the import %s was finished without part 2/2", id)
	}
	knownbug.ExpectFailure(t, "bug-finish-misses-old-parts", violation)
}

func TestFinishNoticesAMissingPartOfALargeInputBeforeTheFinalization(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 4)
	endpoints := "--endpoints=" + cluster.startProxyWithoutJobs(cluster.Nodes[0].URL)
	var keys []string
	for index := range 200 {
		keys = append(keys, fmt.Sprint("key", index))
	}
	largeInput, smallInput := cluster.writeInput("large", "value", keys...), cluster.writeInput("small", "value", keys[0])
	id := cluster.startImport()
	cluster.requireRun(0, "", "import", largeInput, "--id", id, "--part", "1/2", endpoints)
	cluster.requireRun(1, "none in 2 of 4 shards", "import", "finish", id, endpoints)
	cluster.requireRun(0, "", "import", largeInput, "--id", id, "--part", "2/2", endpoints)
	cluster.requireRun(0, "It stored 200 keys", "import", "finish", id, endpoints)

	// A small input has no key in some shards.
	id = cluster.startImport()
	cluster.requireRun(0, "", "import", smallInput, "--id", id, endpoints)
	cluster.requireRun(0, "It stored 1 keys", "import", "finish", id, endpoints)
}

func TestEveryShardRecordsTheStartOfAnAge(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	sharding, err := cluster.client.GetSharding(t.Context())
	requireNoError(t, err)
	_, err = bulk.Cluster{Client: cluster.client, Sharding: sharding, RequestTimeout: testTimeout}.RecordJob(t.Context(), bulk.NewJob(bulk.NewSource("archive", ""), "undo"))
	requireNoError(t, err)
	if runs := cluster.listOpenImports(); len(runs) != 1 || runs[0].JobShardCount != sharding.ShardCount {
		t.Errorf("got the runs %+v, expected one job in %d shards", runs, sharding.ShardCount)
	}
}
