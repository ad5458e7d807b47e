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

// A move completes after shortWriteIDLead, which a slow machine may take without any wait. So each test also
// requires that the move stops at an ID with longWriteIDLead, which exceeds the timeouts of all its steps.
const (
	shortWriteIDLead = 12 * time.Second
	longWriteIDLead  = 4 * time.Minute
)

func newFutureWriteID(lead time.Duration) string {
	return uuid.UUID(wire.WriteID(publicapi.NewWriteID()).WithTimestamp(wire.NewTimestamp(time.Now().Add(lead)))).String()
}

// requireWait requires that command has reported message, and still runs.
func requireWait(t *testing.T, command *process, message string) {
	t.Helper()
	waitUntil(t, "the command to wait or exit", func() bool { return command.hasExited() || strings.Contains(command.stderr.String(), message) })
	if command.hasExited() {
		t.Fatalf("the command has exited, expected it to wait for a write ID: %s", command.stderr.String())
	}
}

// requirePendingRetirement starts the retirement of c, and imports its tokens as after an interruption of that command.
func (c *testCluster) requirePendingRetirement(successor *testCluster, flags string) {
	c.t.Helper()
	requireWait(c.t, c.startCommand(c.token, "cluster retire "+flags+" "+successor.succeed(c)), "have not confirmed")
	c.runDataCommand("token export " + c.getPath("tokens.json"))
	successor.runCommand("token import " + c.getPath("tokens.json"))
}

func TestSuccessorSavesNoFutureWriteIDThatItsPredecessorHasFailed(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"before the backup", "after the backup", "before a disaster"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			old := startCluster(t, 1)
			var successor *testCluster
			if step == "after the backup" {
				successor = old.startRestoredCluster()
			}
			writeID := newFutureWriteID(shortWriteIDLead)
			old.requireResolution(writeID, client.OutcomeFailed)
			old.runCommand("cluster freeze")
			if successor == nil {
				successor = old.startRestoredCluster()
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
	t.Run("long lead before the backup", func(t *testing.T) {
		t.Parallel()
		old, successor := startCluster(t, 1), startCluster(t, 1)
		old.requireResolution(newFutureWriteID(longWriteIDLead), client.OutcomeFailed)
		old.runCommand("cluster freeze")
		old.runDataCommand("backup create " + old.getPath("cluster.backup"))
		requireWait(t, successor.startDataCommand(successor.token, "backup restore "+old.getPath("cluster.backup")), "whose IDs are ahead")
	})
}

func TestSuccessorFailsNoFutureWriteIDThatAReturnedPredecessorHasSaved(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{shortWriteIDLead, longWriteIDLead} {
		t.Run(lead.String(), func(t *testing.T) {
			t.Parallel()
			old := startCluster(t, 1)
			successor := old.startRestoredCluster()
			successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
			writeID := newFutureWriteID(lead)
			old.requireWriteOutcome(client.OutcomeSaved, client.WithWriteID(writeID))
			old.runCommand("cluster freeze")
			if lead == longWriteIDLead {
				old.requirePendingRetirement(successor, "--accept-data-loss")
			} else {
				old.runCommand("cluster retire --accept-data-loss " + successor.succeed(old))
				old.runDataCommand("token export " + old.getPath("tokens.json"))
				successor.runCommand("token import " + old.getPath("tokens.json"))
				successor.requireResolution(client.NewWriteID(), client.OutcomeFailed)
			}
			successor.requireResolution(writeID, client.OutcomeUnknown)
		})
	}
}

func TestTokensOpenNoSuccessorBeforeTheLastWriteIDOfItsPredecessor(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	successor := old.startRestoredCluster()
	old.requireResolution(newFutureWriteID(longWriteIDLead), client.OutcomeFailed)
	old.runCommand("cluster freeze")
	old.requirePendingRetirement(successor, "")
	successor.requireWriteStatus(successor.token, http.StatusServiceUnavailable)
}

func TestSuccessorSavesNoFutureWriteIDThatFailedBetweenTheBackupAndADisaster(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	successor := old.startRestoredCluster()
	writeID, oldID := newFutureWriteID(longWriteIDLead), old.getClusterID()
	old.requireResolution(writeID, client.OutcomeFailed)
	old.nodes[0].stop(t)
	successor.runCommand("cluster succeed --predecessor unreachable " + oldID)
	var violation error
	if result, _ := successor.newClientAt(successor.token, 0).Put(t.Context(), "key", []byte("new"), client.WithWriteID(writeID)); result.Outcome == client.OutcomeSaved {
		violation = errors.New("the successor saves a write that its predecessor has resolved as failed")
	}
	knownbug.ExpectFailure(t, "bug-succession-ignores-write-id-lead", violation)
}
