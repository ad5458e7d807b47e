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
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/tokenfile"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// The library repeats the start of a killed command with the ID of a machine whose clock is ahead.
func TestRepetitionWithASlowerClockFindsTheUnreadJob(t *testing.T) {
	t.Parallel()
	source, cluster := startBulkCluster(t, 1), startBulkCluster(t, 1)
	source.killAtRequest(matchParameter("action", publicapi.RunRenew), false, "import", source.writeLargeInput("input", "value"))
	sharding, err := cluster.client.GetSharding(t.Context())
	requireNoError(t, err)
	run := &client.ImportRun{ID: publicapi.NewWriteIDAt(time.Now().Add(time.Minute)).String(), Shards: sharding.ListShards(), Job: source.listOpenImports()[0].Job}
	_, err = cluster.client.OpenImportRun(t.Context(), run)
	requireNoError(t, err)
	cluster.applyWrites(cluster.client, "a/key=later")
	input := cluster.writeLargeInput("copy", "value")
	cluster.requireRun(1, "a copy or a correction", "import", input)
	cluster.requireRun(0, "Skipped 1 keys", "import", input, "--same-input")
	requireValue(t, cluster.Nodes[0].URL, "a/key", "later")
}

func TestRollbackSeesTheChangesOfAnImportThatStartedBeforeIt(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.applyWrites(cluster.client, "a/key=backup")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	wrong := []string{"import", cluster.writeInput("wrong", "wrong", "a/extra")}
	cluster.killAtRequest(func(_ url.Values, request *http.Request) bool { return isImportRequest(request) }, false, wrong...)
	rollback := []string{"backup", "restore", cluster.getPath("backup"), "--prefix", "a/", "--delete-extra-keys"}
	cluster.requireRun(0, "Restored 1 keys", rollback...)
	cluster.requireRun(0, "already complete", rollback...)
	cluster.requireRun(0, "Stored 1 keys", wrong...)
	cluster.requireRun(1, "a later import has created keys", rollback...)
}

func TestRollbackBeforeTheFinalizationIsNoSuccessAfterACompleteImport(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	endpoints := "--endpoints=" + cluster.startProxyWithoutJobs(cluster.Nodes[0].URL)
	cluster.applyWrites(cluster.client, "a/key=backup")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	rollback := []string{"backup", "restore", cluster.getPath("backup"), "--overwrite", endpoints}
	cluster.requireRun(0, "Restored 1 keys", rollback...)
	cluster.requireRun(0, "Stored 1 keys", "import", cluster.writeInput("wrong", "wrong", "a/key"), endpoints)
	cluster.requireRun(1, "does not record whether a later import has changed keys", rollback...)
	cluster.requireRun(0, "Restored 1 keys", append(rollback, "--job", "second")...)
	requireValue(t, cluster.Nodes[0].URL, "a/key", "backup")
}

func TestImportThatAnUndoHasRevertedIsNoRepetition(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.startCommand("backup", "follow", cluster.getPath("archive"))
	since := cluster.waitForArchive()
	publisher := cluster.createArchivedToken("publisher", "--role", "write", "--prefix", "a/")
	arguments := []string{"import", cluster.writeInput("input", "value", "a/key"), publisher.fileFlag}
	cluster.requireRun(0, "Stored 1 keys", arguments...)
	cluster.requireRun(0, "deleted", "backup", "undo", cluster.getPath("archive"), "--token-id", publisher.id, "--since", since)
	cluster.requireRun(1, "an undo may have reverted", arguments...)
}

// The previous release's undo and restore of a prefix end a run without a job, announce no writes, and then send this deletion.
func TestImportThatThePreviousReleaseHasRevertedIsNoRepetition(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	for _, action := range []string{publicapi.RunAbort, publicapi.RunComplete} {
		key := "a/" + action
		input := cluster.writeInput(action, "value", key)
		cluster.requireRun(0, "Stored 1 keys", "import", input)
		// A run of this release that changes nothing is no rollback.
		_, err := cluster.client.Import(t.Context(), []client.Entry{{Key: key, Value: []byte("value")}}, client.ImportOptions{})
		requireNoError(t, err)
		cluster.requireRun(0, "already complete", "import", input)

		runURL := cluster.Nodes[0].URL + publicapi.RunPath + "?shards=1&run=" + publicapi.NewWriteID().String()
		sendRequest(http.MethodGet, runURL, cluster.Token, "")
		sendRequest(http.MethodPost, runURL+"&action="+action, cluster.Token, "")
		item, err := cluster.client.Head(t.Context(), key)
		requireNoError(t, err)
		_, err = cluster.client.Delete(t.Context(), key, client.IfVersion(item.Version), client.AllowRecreation())
		requireNoError(t, err)
		cluster.requireRun(1, "an undo may have reverted", "import", input)
	}
}

func TestSuccessorRefusesTheJobsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	secret := strings.TrimSpace(old.runCommand("token create --holder publisher --role write --prefix a/"))
	command := "import " + old.writeFile("input", formatLines(t, map[string]string{"a/key": "imported"}))
	old.startDataCommand(secret, command).requireExit(t, 0, "")
	requirePut(t, old.getURL(0), secret, "a/key", "later")
	old.runCommand("cluster freeze")
	old.startDataCommand(secret, command+" --job interrupted --timeout 1s").requireExit(t, 1, "The same command continues")
	successor := old.startRestoredCluster()
	old.completeMove(successor)
	successor.runCommand("token import " + old.getPath("tokens.json"))
	for _, flags := range []string{"", " --job interrupted"} {
		successor.startDataCommand(secret, command+flags).requireExit(t, 1, "the move to this cluster has ended it")
	}
	requireValue(t, successor.getURL(0), "a/key", "later")
	successor.startDataCommand(secret, command+" --job new").requireExit(t, 0, "")
	requireValue(t, successor.getURL(0), "a/key", "imported")
}

func TestTokenFileOfALostClusterHasItsJobs(t *testing.T) {
	t.Parallel()
	for _, tokenFile := range []string{"archive/tokens.json", "exported.json"} {
		t.Run(tokenFile, func(t *testing.T) {
			t.Parallel()
			old, successor := startCluster(t, 1), startCluster(t, 1)
			secret := strings.TrimSpace(old.runCommand("token create --holder publisher --role write --prefix a/"))
			command := "import " + old.writeFile("input", formatLines(t, map[string]string{"a/key": "imported"}))
			old.startDataCommand(secret, command).requireExit(t, 0, "")
			requirePut(t, old.getURL(0), secret, "a/key", "later")
			follower := old.startDataCommand(old.token, "backup follow "+old.getPath("archive"))
			old.runDataCommand("token export " + old.getPath("exported.json"))
			waitUntil(t, tokenFile+" has the job", func() bool {
				snapshot, _ := tokenfile.Load(old.getPath(tokenFile), nil)
				return len(snapshot.Jobs) == 1
			})
			waitForArchive(t, old.getPath("archive"))
			follower.stop(t)
			old.nodes[0].stop(t)

			successor.runDataCommand("backup restore " + old.getPath("archive"))
			successor.succeed(old)
			successor.runCommand("token import --accept-later-revocations " + old.getPath(tokenFile))
			successor.startDataCommand(secret, command).requireExit(t, 1, "the move to this cluster has ended it")
			requireValue(t, successor.getURL(0), "a/key", "later")
			successor.startDataCommand(secret, command+" --job new").requireExit(t, 0, "")
			requireValue(t, successor.getURL(0), "a/key", "imported")
		})
	}
}

func TestSuccessorRefusesTheRestoresOfItsPredecessor(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	requirePut(t, old.getURL(0), old.token, "key", "seed")
	old.runDataCommand("backup create " + old.getPath("seed.backup"))
	restore := "backup restore " + old.getPath("seed.backup") + " --overwrite --job "
	old.runDataCommand(restore + "replaced")
	old.runDataCommand(restore + "last")
	requirePut(t, old.getURL(0), old.token, "key", "later")
	old.runCommand("cluster freeze")
	successor := old.startRestoredCluster()
	old.runCommand("cluster retire " + successor.succeed(old))
	old.runDataCommand("token export " + old.getPath("tokens.json"))
	// A frozen cluster refuses a restore, but must accept the records of earlier ones.
	successor.runCommand("cluster freeze")
	successor.runCommand("token import " + old.getPath("tokens.json"))
	successor.runCommand("cluster unfreeze")
	for _, name := range []string{"replaced", "last"} {
		successor.startDataCommand(successor.token, restore+name).requireExit(t, 1, "the move to this cluster has ended it")
	}
	requireValue(t, successor.getURL(0), "key", "later")
	successor.runDataCommand(restore + "new")
	requireValue(t, successor.getURL(0), "key", "seed")
}

func TestRestoreOfAnotherCopyOfAnArchiveIsNoRepetition(t *testing.T) {
	t.Parallel()
	source := startBulkCluster(t, 1)
	for _, name := range []string{"outdated", "current"} {
		source.applyWrites(source.client, "a/key="+name)
		follower := source.startCommand("backup", "follow", source.getPath("archive"))
		waitUntil(t, "the archive has the value "+name, func() bool {
			history := startProcess(t, "backup", "history", source.getPath("archive"), "a/key")
			<-history.exited
			return strings.Contains(history.stdout.String(), name)
		})
		source.waitForArchive()
		follower.stop(t)
		for _, copyName := range []string{name, name + " copy"} {
			requireNoError(t, os.CopyFS(source.getPath(copyName), os.DirFS(source.getPath("archive"))))
		}
	}
	// The copies of "rsync --link-dest" share their unchanged files.
	requireNoError(t, os.Remove(source.getPath("current/follower.lock")))
	requireNoError(t, os.Link(source.getPath("outdated/follower.lock"), source.getPath("current/follower.lock")))
	for _, flags := range [][]string{{"--delete-extra-keys"}, {"--delete-extra-keys", "--prefix", "a/"}} {
		cluster := startBulkCluster(t, 1)
		getArguments := func(name string, extraFlags ...string) []string {
			return slices.Concat([]string{"backup", "restore", source.getPath(name)}, flags, extraFlags)
		}
		cluster.requireRun(0, "Restored", getArguments("outdated")...)
		cluster.applyWrites(cluster.client, "a/key=later")
		cluster.requireRun(0, "already complete", getArguments("outdated copy")...)
		cluster.requireRun(1, "another copy of this archive", getArguments("current")...)
		cluster.requireRun(0, "already complete", getArguments("current", "--same-input")...)
		requireValue(t, cluster.Nodes[0].URL, "a/key", "later")
		cluster.requireRun(0, "Restored", getArguments("current", "--job", "current")...)
		requireValue(t, cluster.Nodes[0].URL, "a/key", "current")
	}
}

func TestRestoreOfAPrefixFailsIfItKeepsTheExtraKeysOfAnUnfinishedImport(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.applyWrites(cluster.client, "a/key=backup")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	id := cluster.startImport()
	endpoints := cluster.startInterceptingProxy(isImportRequest, func() {
		cluster.requireRun(0, "", "import", cluster.writeInput("wrong", "wrong", "a/extra"), "--id", id)
	})
	cluster.requireRun(1, "earlier import "+id, "backup", "restore", cluster.getPath("backup"), "--prefix", "a/", "--delete-extra-keys", endpoints)
}

func TestAgeOfAnEndedJobIsNotContinued(t *testing.T) {
	t.Parallel()
	c := startJobCluster(t)
	archive := c.startUnchangingArchive()
	for name, endJob := range map[string]func(){
		"abort":   func() { c.requireRun(0, "", "import", "abort", c.listOpenImports()[0].ID) },
		"restore": func() { c.requireRun(0, "Restored", "backup", "restore", c.getPath("backup"), "--overwrite") },
	} {
		restore := []string{"backup", "restore", archive, "--time", "1s ago", "--delete-extra-keys", "--job", name}
		c.killAtRequest(matchParameter("phase", "1"), false, restore...)
		endJob()
		c.applyWrites(c.client, "a/key=later")
		c.requireRun(1, "from which the age would count", restore...)
		requireValue(t, c.Nodes[0].URL, "a/key", "later")
		for _, open := range c.listOpenImports() {
			c.requireRun(0, "", "import", "abort", open.ID)
		}
	}
}

func TestAgeIsContinuedAfterManyDeletions(t *testing.T) {
	t.Parallel()
	c := startJobCluster(t)
	restore := []string{"backup", "restore", c.startUnchangingArchive(), "--time", "1s ago", "--delete-extra-keys"}
	c.killAtRequest(matchParameter("phase", "1"), false, restore...)
	for round := 0; c.listOpenImports()[0].Refusal == ""; round++ {
		var deletions errgroup.Group
		deletions.SetLimit(64)
		for index := range 1000 {
			deletions.Go(func() error {
				_, err := c.client.Delete(t.Context(), c.findKeyInShard(fmt.Sprintf("%d/%0900d", round, index), 1))
				return err
			})
		}
		if requireNoError(t, deletions.Wait()); round > 20 {
			t.Fatal("the run has no refusal after 18 MB of deletions")
		}
	}
	c.requireRun(0, "Restored", restore...)
}

// The proxy reports a cluster time that is an hour behind this machine's.
func TestAgeOfARestoreCountsFromTheClusterTime(t *testing.T) {
	t.Parallel()
	c := startJobCluster(t)
	clusterTime := time.Now().Add(-time.Hour).Truncate(time.Second)
	nodeURL, err := url.Parse(c.Nodes[0].URL)
	requireNoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(nodeURL) },
		ModifyResponse: func(response *http.Response) error {
			if response.Request.URL.Path != publicapi.RestorePath {
				return nil
			}
			body, err := io.ReadAll(response.Body)
			_ = response.Body.Close() // It was only read.
			response.Body = io.NopCloser(bytes.NewReader(regexp.MustCompile(`"time":\d+`).ReplaceAll(body, fmt.Appendf(nil, `"time":%d`, clusterTime.UnixMilli()))))
			return err
		},
	})
	defer proxy.Close()
	c.requireRun(1, "lacks the state at "+clusterTime.Add(-time.Second).UTC().Format("2006-01-02T15:04:05"),
		"backup", "restore", c.startUnchangingArchive(), "--time", "1s ago", "--overwrite", "--endpoints", proxy.URL)
}

func TestRepetitionAfterADisasterKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	lost, successor := startBulkCluster(t, 1), startBulkCluster(t, 1)
	input := lost.writeInput("input", "imported", "a/key")
	lost.requireRun(0, "", "import", input)
	lost.applyWrites(lost.client, "a/key=later")
	lost.requireRun(0, "", "backup", "create", lost.getPath("backup"))
	successor.requireRun(0, "Restored", "backup", "restore", lost.getPath("backup"))
	knownbug.ExpectFailure(t, "bug-forgotten-job", successor.checkValueAfterSuccess("later", "import", input))
}
