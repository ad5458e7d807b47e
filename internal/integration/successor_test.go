package integration

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (c *testCluster) getClusterID() string { return publicapi.GetTokenClusterID(c.token) }

func (c *testCluster) runDataCommand(commandLine string) string {
	c.t.Helper()
	return strings.TrimSpace(c.startDataCommand(c.token, commandLine).requireExit(c.t, 0, ""))
}

// startRestoredCluster returns a new cluster with a backup of c.
func (c *testCluster) startRestoredCluster(flags ...string) *testCluster {
	restored, backup := createCluster(c.t, 1, flags...), c.getPath("cluster.backup")
	restored.startNode(0)
	c.runDataCommand("backup create " + backup)
	restored.waitUntilReady(0)
	restored.runDataCommand("backup restore " + backup)
	return restored
}

// succeed returns the path of c's endpoint list.
func (c *testCluster) succeed(old *testCluster) string {
	return c.writeFile("successor.json", c.runCommand("cluster succeed "+old.getClusterID()))
}

// formatList returns a list of the cluster of c that has the first URL of each of clusters.
func (c *testCluster) formatList(clusters ...*testCluster) string {
	var urls []string
	for _, cluster := range clusters {
		urls = append(urls, cluster.getURL(0))
	}
	content, err := json.Marshal(publicapi.NewEndpointList(c.getClusterID(), 1, urls, nil))
	requireNoError(c.t, err)
	return string(content)
}

func newListClient(t *testing.T, content string, config client.Config) *client.Client {
	list, err := client.ParseEndpointList([]byte(content))
	requireNoError(t, err)
	config.EndpointList = list
	store, err := client.New(config)
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func requireClientValue(t *testing.T, store *client.Client, key, expected string) client.Item {
	t.Helper()
	item, err := store.Get(t.Context(), key)
	if err != nil || string(item.Value) != expected {
		t.Fatalf("got %q and the error %v for %s, expected %q", item.Value, err, key, expected)
	}
	return item
}

func (c *testCluster) requireWriteStatus(token string, expected int) {
	c.t.Helper()
	if status, body := sendRequest(http.MethodPut, c.getURL(0)+"/v1/kv/news/"+client.NewWriteID(), token, "v"); status != expected {
		c.t.Fatalf("PUT returned %d, expected %d: %s", status, expected, body)
	}
}

func TestPlannedMoveKeepsEveryWriteClientAndToken(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 3)
	kept, revoked := old.runCommand("token create --role write --prefix news/ --holder kept"), old.runCommand("token create --role write --holder revoked")
	shipped := old.runDataCommand("endpoints export")
	publisher := newListClient(t, shipped, client.Config{Token: kept})
	watch, err := newListClient(t, shipped, client.Config{}).Watch([]string{"news/a"}, nil)
	requireNoError(t, err)
	feed := old.startDataCommand(old.token, "changes --follow --cursor-file "+old.getPath("cursor"))
	first, err := publisher.Put(t.Context(), "news/a", []byte("old"))
	requireNoError(t, err)
	waitForWatchedValue(t, watch, "old")
	_, err = publisher.GetSharding(t.Context())
	requireNoError(t, err)

	var savedKeys []string
	var writer sync.WaitGroup
	writer.Go(func() {
		for status := http.StatusOK; status == http.StatusOK; {
			key := fmt.Sprint("load/", len(savedKeys))
			if status, _ = sendRequest(http.MethodPut, old.getURL(len(savedKeys)%3)+"/v1/kv/"+key, old.token, "v"); status == http.StatusOK {
				savedKeys = append(savedKeys, key)
			}
		}
	})
	old.runCommand("cluster freeze")
	old.requireWriteStatus(kept, http.StatusServiceUnavailable)
	old.startCommand(old.token, "status --check").requireExit(t, 2, "frozen")
	successor := old.startRestoredCluster("--planned-nodes", "400")
	writer.Wait()
	old.startDataCommand(old.token, "backup restore --overwrite "+old.getPath("cluster.backup")).requireExit(t, 1, "nothing was restored")
	requireClientValue(t, publisher, "news/a", "old")
	earlierID := client.NewWriteID()
	old.runCommand("token revoke --holder revoked")
	old.runCommand("cluster retire " + successor.succeed(old))
	old.startCommand(old.token, "token revoke --holder kept").requireExit(t, 1, "retired")
	old.startCommand(old.token, "cluster unfreeze").requireExit(t, 1, "retired")
	old.runDataCommand("token export " + old.getPath("tokens.json"))
	requireContains(t, successor.runCommand("token import "+old.getPath("tokens.json")), "Imported 2 tokens")

	for _, key := range savedKeys {
		requireValue(t, successor.getURL(0), key, "v")
	}
	successor.requireWriteStatus(revoked, http.StatusUnauthorized)
	if item := requireClientValue(t, publisher, "news/a", "old"); item.Version <= first.Version || publisher.GetEndpointList().GetClusterID() != successor.getClusterID() {
		t.Fatalf("got version %d after %d, from cluster %s", item.Version, first.Version, publisher.GetEndpointList().GetClusterID())
	}
	if result, err := publisher.Resolve(t.Context(), "news/b", earlierID); result.Outcome != client.OutcomeUnknown || !errors.Is(err, client.ErrClusterChanged) {
		t.Errorf("a write ID from before the move was resolved as %s with the error %v, expected unknown", result.Outcome, err)
	}
	time.Sleep(time.Millisecond) // The time of the next write ID must follow the move.
	if _, err := publisher.Put(t.Context(), "news/a", []byte("stale"), client.IfVersion(first.Version)); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a write with the predecessor's version returned %v, expected a conflict", err)
	}
	if _, err := publisher.GetSharding(t.Context()); !errors.Is(err, client.ErrClusterChanged) {
		t.Errorf("a bulk request after the move returned %v, expected ErrClusterChanged", err)
	}
	// The first call of this client is the write.
	_, err = newListClient(t, shipped, client.Config{Token: kept}).Put(t.Context(), "news/a", []byte("new"))
	requireNoError(t, err)
	feed.requireExit(t, 1, "successor")
	if sharding, err := successor.newClientAt(kept, 0).GetSharding(t.Context()); err != nil || sharding.ShardCount != 8 {
		t.Errorf("got %+v and the error %v, expected 8 shards", sharding, err)
	}
	waitForWatchedValue(t, watch, "new")

	successor.runCommand("token revoke --holder kept")
	requireContains(t, successor.runCommand("token import "+old.getPath("tokens.json")), "Left out 1")
	successor.requireWriteStatus(kept, http.StatusUnauthorized)
	old.nodes[0].stop(t)
	old.startNode(0)
	old.waitForStatus(old.getURL(0)+"/livez", http.StatusOK)
	old.requireWriteStatus(old.token, http.StatusMisdirectedRequest)
}

func TestClientsNeverGoBackWhileAllClustersRun(t *testing.T) {
	t.Parallel()
	first := startCluster(t, 1)
	requirePut(t, first.getURL(0), first.token, "name", "first")
	second := first.startRestoredCluster()
	requirePut(t, second.getURL(0), second.token, "name", "second")
	// Until it claims the succession, second is a staging cluster at an address of the shipped list.
	shipped, config := first.formatList(first, second), client.Config{EndpointCacheFile: first.getPath("cache.json"), DisableEndpointRefresh: true}
	for range 20 {
		requireClientValue(t, newListClient(t, shipped, client.Config{}), "name", "first")
	}
	first.startCommand(first.token, "cluster retire --accept-data-loss "+first.writeFile("staging.json", second.formatList(second))).requireExit(t, 1, "not that of a successor")
	second.startCommand(second.token, "cluster succeed "+strings.Repeat("0", 32)).requireExit(t, 1, "the last restore is from a backup of cluster "+first.getClusterID())
	first.startCommand(first.token, "cluster succeed "+second.getClusterID()).requireExit(t, 1, "no complete restore")
	first.startCommand(first.token, "cluster retire "+second.succeed(first)).requireExit(t, 1, "not frozen")

	var moved *client.Client
	waitUntil(t, "a client reaches the successor", func() bool {
		moved = newListClient(t, shipped, config)
		item, err := moved.Get(t.Context(), "name")
		return err == nil && string(item.Value) == "second"
	})
	listPath := first.writeFile("shipped.json", shipped)
	getByCommand := func() string {
		return startProcess(t, "get", "name", "--endpoints-file", listPath).requireExit(t, 0, "")
	}
	waitUntil(t, "a command reaches the successor", func() bool { return getByCommand() == "second" })
	for range 10 {
		requireClientValue(t, moved, "name", "second")
		requireClientValue(t, newListClient(t, shipped, config), "name", "second")
		requireContains(t, getByCommand(), "second")
	}

	third := second.startRestoredCluster()
	third.runCommand("cluster succeed --predecessor unreachable " + second.getClusterID())
	requirePut(t, third.getURL(0), third.token, "name", "third")
	requireClientValue(t, newListClient(t, first.formatList(third), client.Config{}), "name", "third")
	first.runDataCommand("backup restore --overwrite " + second.getPath("cluster.backup"))
	first.startCommand(first.token, "cluster succeed "+second.getClusterID()).requireExit(t, 1, "never go back")
}

func TestTokensOfALostClusterNeedTheLaterRevocations(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	manager := old.runCommand("token create --role admin,write --holder manager")
	child := strings.TrimSpace(old.startCommand(manager, "token create --role write --holder child").requireExit(t, 0, ""))
	kept := old.runCommand("token create --role write --holder kept --prefix a/ --prefix news/ --create-only --rate-limit 9 --expires 1h")
	operator := old.runCommand("token create --role admin,write --holder operator")
	snapshot := old.getPath("tokens.json")
	old.startDataCommand(kept, "token export "+snapshot).requireExit(t, 1, "roles")
	old.runDataCommand("token export " + snapshot)
	description := old.runCommand("token list --json --holder kept")
	successor := old.startRestoredCluster()
	old.nodes[0].stop(t)

	const accepted = "token import --accept-later-revocations --revoked-holder manager "
	successor.startCommand(successor.token, accepted+snapshot).requireExit(t, 1, "no successor")
	successor.succeed(old)
	successor.startDataCommand(successor.token, "token export "+snapshot).requireExit(t, 1, "refusing to replace")
	successor.startCommand(successor.token, "token import "+snapshot).requireExit(t, 1, "may have tokens that were revoked after")
	successor.startCommand(successor.token, accepted+"--revoked-holder misspelled "+snapshot).requireExit(t, 1, "misspelled")
	successor.startCommand(successor.runCommand("token create --role write,admin,metrics"), accepted+snapshot).requireExit(t, 1, "every role")
	successor.runCommand(accepted + "--dry-run " + snapshot)
	successor.requireWriteStatus(kept, http.StatusUnauthorized)
	requireContains(t, successor.runCommand(accepted+snapshot), "Imported 1 tokens")
	provisional := strings.Replace(description, `"rate_limit":9`, `"rate_limit":9,"provisional":true`, 1)
	provisional = strings.Replace(provisional, `"created_at"`, `"local_ancestors":["`+getTokenID(successor.token)+`"],"created_at"`, 1)
	requireContains(t, successor.runCommand("token list --json --holder kept"), provisional)
	successor.requireWriteStatus(kept, http.StatusOK)
	for _, token := range []string{manager, child, operator, old.token} {
		successor.requireWriteStatus(token, http.StatusUnauthorized)
	}
}

func TestFinalImportOmitsACreatorThatTheSuccessorHasRevoked(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	createToken := func(creator, flags string) string {
		return strings.TrimSpace(old.startCommand(creator, "token create "+flags).requireExit(t, 0, ""))
	}
	parent, kept := createToken(old.token, "--role admin,write --holder parent"), createToken(old.token, "--role admin,write --holder kept")
	createToken(kept, "--role write --holder confirmed")
	child, snapshot := createToken(parent, "--role write --holder child"), old.getPath("tokens.json")
	old.runDataCommand("token export " + snapshot)
	laterChild, successor := createToken(parent, "--role write --holder later"), old.startRestoredCluster()
	list := successor.succeed(old)
	successor.runCommand("token import --accept-later-revocations " + snapshot)
	for range 2 {
		successor.runCommand("token revoke " + wire.GetTokenID(sha256.Sum256([]byte(parent))))
	}
	old.runCommand("cluster retire --accept-data-loss " + list)
	old.runDataCommand("token export " + snapshot)
	successor.runCommand("token import " + snapshot)
	successor.requireWriteStatus(kept, http.StatusOK)
	if listed := successor.runCommand("token list --json"); strings.Contains(listed, "provisional") {
		t.Errorf("a token is still provisional after the final import:\n%s", listed)
	}
	for _, token := range []string{parent, child, laterChild} {
		successor.requireWriteStatus(token, http.StatusUnauthorized)
	}
}

func TestArchiveKeepsThePredecessorsAndTheLatestRevocation(t *testing.T) {
	t.Parallel()
	first := startCluster(t, 1)
	requirePut(t, first.getURL(0), first.token, "name", "first")
	second, third := first.startRestoredCluster(), startCluster(t, 1)
	second.succeed(first)
	// These tokens fill several pages of a snapshot.
	rows := "holder,prefix\n"
	for index := range 1500 {
		rows += fmt.Sprintf("newsroom-%d,%01000d/\n", index, index)
	}
	second.runCommand("token create --role write --file " + second.writeFile("tokens.csv", rows))
	kept, revoked := second.runCommand("token create --role write --holder kept"), second.runCommand("token create --role write --holder stolen")
	archive, snapshot := second.getPath("archive"), second.getPath("archive/tokens.json")
	follower := second.startDataCommand(second.runCommand("token create --role backup"), "backup follow "+archive)
	isListed := func(holder string) bool {
		content, _ := os.ReadFile(snapshot)
		return strings.Contains(string(content), holder)
	}
	waitUntil(t, "the archive has a base and the tokens", func() bool {
		verification := startProcess(t, "backup", "history", archive, "name")
		<-verification.exited
		return strings.Contains(verification.stdout.String(), "first") && isListed("stolen")
	})
	second.runCommand("token revoke --holder stolen")
	waitUntil(t, "the archive has the revocation", func() bool { return !isListed("stolen") })
	follower.stop(t)
	second.nodes[0].stop(t)

	third.runDataCommand("backup restore " + archive)
	requireContains(t, third.readFile(third.succeed(second)), first.getClusterID())
	requireContains(t, third.runCommand("token import --accept-later-revocations "+snapshot), "Imported 1501 tokens")
	third.requireWriteStatus(kept, http.StatusOK)
	third.requireWriteStatus(revoked, http.StatusUnauthorized)
}

func TestClusterInitChecksThePlannedSize(t *testing.T) {
	t.Parallel()
	c := &testCluster{t: t, directory: t.TempDir(), basePort: findFreePorts(t, 6)}
	command := "cluster init --roster " + c.writeFile("roster.yaml", c.initializeNode(0)+c.initializeNode(1)) + " --output " + c.getPath("cluster.yaml")
	startProcess(t, strings.Fields(command+" --planned-nodes 1")...).requireExit(t, 1, "expected from the roster's 2")
	startProcess(t, strings.Fields(command+" --planned-nodes 4096")...).requireExit(t, 0, "shards: 128")
	requireNoError(t, os.Remove(c.getPath("cluster.yaml")))
	startProcess(t, strings.Fields(command)...).requireExit(t, 0, "shards: 2")
}

func waitForWatchedValue(t *testing.T, watch *client.Watch, expected string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for value := ""; value != expected || watch.GetStatus() != client.StatusCurrent; {
		update, err := watch.Next(ctx)
		requireNoError(t, err)
		for _, change := range update.Changes {
			value = string(change.Value)
		}
	}
}
