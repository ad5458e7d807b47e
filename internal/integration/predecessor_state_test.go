package integration

import (
	"errors"
	"net/http"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func (c *testCluster) requireResolution(writeID string, expected client.Outcome) {
	c.t.Helper()
	if result, err := c.newClientAt(c.token, 0).Resolve(c.t.Context(), "key", writeID); result.Outcome != expected {
		c.t.Fatalf("the write was resolved as %s with the error %v, expected %s", result.Outcome, err, expected)
	}
}

func TestSuccessorRefusesWritesUntilTheRetirement(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	requirePut(t, old.getURL(0), old.token, "key", "old")
	old.runCommand("cluster freeze")
	successor := old.startRestoredCluster()
	listPath := successor.succeed(old)
	successor.requireWriteStatus(successor.token, http.StatusServiceUnavailable)
	successor.startCommand(successor.token, "status --check").requireExit(t, 2, "refuses writes")
	successor.startCommand(successor.token, "cluster unfreeze").requireExit(t, 2, "refuses writes")
	successor.startCommand(successor.token, "cluster succeed --predecessor gone "+old.getClusterID()).requireExit(t, 1, "expected unreachable or retired")
	successor.runDataCommand("backup restore --delete-extra-keys " + old.getPath("cluster.backup"))
	successor.requireWriteStatus(successor.token, http.StatusServiceUnavailable)

	old.runCommand("cluster retire " + listPath)
	old.runDataCommand("token export " + old.getPath("tokens.json"))
	successor.runCommand("token import " + old.getPath("tokens.json"))
	successor.succeed(old)
	successor.requireWriteStatus(successor.token, http.StatusOK)
	successor.requireResolution(client.NewWriteID(), client.OutcomeFailed)
}

func TestSuccessorFailsNoWriteThatAReturnedPredecessorMayHaveSaved(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	token := old.runCommand("token create --role write")
	old.runDataCommand("token export " + old.getPath("tokens.json"))
	successor := old.startRestoredCluster()
	listPath := successor.succeed(old)
	successor.runCommand("token import --accept-later-revocations " + old.getPath("tokens.json"))
	requirePut(t, successor.getURL(0), successor.token, "key", "new")
	saved, err := old.newClientAt(token, 0).Put(t.Context(), "key", []byte("old"))
	requireNoError(t, err)
	successor.requireResolution(saved.WriteID, client.OutcomeUnknown)

	// The first attempt gets 421, as one does that a proxy has resent after the old cluster has saved it.
	requireConflictOutcome := func(expected client.Outcome) {
		t.Helper()
		moving, err := client.New(client.Config{Endpoints: []string{successor.getURL(0)}, Token: token})
		requireNoError(t, err)
		defer moving.Close()
		if result, err := moving.Put(t.Context(), "key", nil, client.IfAbsent()); result.Outcome != expected {
			t.Fatalf("the conflict has the outcome %s and the error %v, expected %s", result.Outcome, err, expected)
		}
	}
	requireConflictOutcome(client.OutcomeUnknown)

	old.runCommand("cluster retire --accept-data-loss " + listPath)
	successor.runCommand("cluster succeed --predecessor retired " + old.getClusterID())
	successor.requireResolution(saved.WriteID, client.OutcomeUnknown)
	requireConflictOutcome(client.OutcomeFailed)
	requireContains(t, old.runCommand("backup salvage --survivors 0 "+old.getPath("salvaged.backup")), "Salvaged 1 keys")
}

func TestReturnedPredecessorServesNoOldValue(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	requirePut(t, old.getURL(0), old.token, "key", "old")
	successor := old.startRestoredCluster()
	old.nodes[0].stop(t)
	successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
	requirePut(t, successor.getURL(0), successor.token, "key", "new")
	old.startNode(0)
	old.waitUntilReady(0)
	var violation error
	if _, body := sendRequest(http.MethodGet, old.getURL(0)+"/v1/kv/key", "", ""); body == "old" {
		violation = errors.New("the returned predecessor serves an overwritten value")
	}
	knownbug.ExpectFailure(t, "bug-returned-predecessor-serves", violation)
}
