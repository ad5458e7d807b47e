package integration

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// testWriteIDLead exceeds the duration of a move that does not wait for it.
const testWriteIDLead = 12 * time.Second

func newFutureWriteID(lead time.Duration) string {
	return uuid.UUID(wire.WriteID(publicapi.NewWriteID()).WithTimestamp(wire.NewTimestamp(time.Now().Add(lead)))).String()
}

func TestSuccessorSavesNoFutureWriteIDThatItsPredecessorHasFailed(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"before the freeze", "after the backup", "before a disaster"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			old := startCluster(t, 1)
			var writeID string
			failWriteID := func() {
				writeID = newFutureWriteID(testWriteIDLead)
				old.requireResolution(writeID, client.OutcomeFailed)
			}
			if step != "after the backup" {
				failWriteID()
			}
			old.runCommand("cluster freeze")
			successor := old.startRestoredCluster()
			if step == "after the backup" {
				failWriteID()
			}
			if step == "before a disaster" {
				successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
			} else {
				old.completeMove(successor)
			}
			successor.requireWriteOutcome(client.OutcomeUnknown, client.WithWriteID(writeID))
			successor.requireWriteOutcome(client.OutcomeSaved)
		})
	}
}

func TestSuccessorFailsNoFutureWriteIDThatAReturnedPredecessorHasSaved(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	successor := old.startRestoredCluster()
	successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
	writeID := newFutureWriteID(testWriteIDLead)
	old.requireWriteOutcome(client.OutcomeSaved, client.WithWriteID(writeID))
	old.runCommand("cluster freeze")
	old.runCommand("cluster retire --accept-data-loss " + successor.succeed(old))
	old.runDataCommand("token export " + old.getPath("tokens.json"))
	successor.runCommand("token import " + old.getPath("tokens.json"))
	successor.requireResolution(writeID, client.OutcomeUnknown)
	successor.requireResolution(client.NewWriteID(), client.OutcomeFailed)
}

// The operator has interrupted "cluster retire".
func TestTokensOpenNoSuccessorBeforeTheLastWriteIDOfItsPredecessor(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	old.runCommand("cluster freeze")
	successor := old.startRestoredCluster()
	old.requireResolution(newFutureWriteID(4*time.Minute), client.OutcomeFailed)
	retirement := old.startCommand(old.token, "cluster retire "+successor.succeed(old))
	waitUntil(t, "the retirement to report a pending shard", func() bool { return strings.Contains(retirement.stderr.String(), "have not confirmed") })
	old.runDataCommand("token export " + old.getPath("tokens.json"))
	successor.runCommand("token import " + old.getPath("tokens.json"))
	successor.requireWriteStatus(successor.token, http.StatusServiceUnavailable)
}

func TestSuccessorSavesNoFutureWriteIDThatFailedBetweenTheBackupAndADisaster(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	successor := old.startRestoredCluster()
	writeID, oldID := newFutureWriteID(4*time.Minute), old.getClusterID()
	old.requireResolution(writeID, client.OutcomeFailed)
	old.nodes[0].stop(t)
	successor.runCommand("cluster succeed --predecessor unreachable " + oldID)
	var violation error
	if result, _ := successor.newClientAt(successor.token, 0).Put(t.Context(), "key", []byte("new"), client.WithWriteID(writeID)); result.Outcome == client.OutcomeSaved {
		violation = errors.New("the successor saves a write that its predecessor has resolved as failed")
	}
	knownbug.ExpectFailure(t, "bug-succession-ignores-write-id-lead", violation)
}
