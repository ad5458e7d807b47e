package integration

import (
	"errors"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// newFutureWriteID returns an ID that is 4 minutes ahead, which is within wire.MaxWriteIDLead.
func newFutureWriteID() string {
	return uuid.UUID(wire.WriteID(publicapi.NewWriteID()).WithTimestamp(wire.NewTimestamp(time.Now().Add(4 * time.Minute)))).String()
}

func TestSuccessorSavesNoFutureWriteIDThatFailedBeforeTheFreeze(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	writeID := newFutureWriteID()
	old.requireResolution(writeID, client.OutcomeFailed)
	old.runCommand("cluster freeze")
	successor := old.startRestoredCluster()
	old.completeMove(successor)
	var violation error
	if result, _ := successor.newClientAt(successor.token, 0).Put(t.Context(), "key", []byte("new"), client.WithWriteID(writeID)); result.Outcome == client.OutcomeSaved {
		violation = errors.New("the successor saves a write that its predecessor has resolved as failed")
	}
	knownbug.ExpectFailure(t, "bug-succession-ignores-write-id-lead", violation)
}

func TestSuccessorFailsNoFutureWriteIDThatAReturnedPredecessorHasSaved(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	successor := old.startRestoredCluster()
	successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
	writeID := newFutureWriteID()
	old.requireWriteOutcome(client.OutcomeSaved, client.WithWriteID(writeID))
	old.runCommand("cluster freeze")
	old.runCommand("cluster retire --accept-data-loss " + successor.succeed(old))
	old.runDataCommand("token export " + old.getPath("tokens.json"))
	successor.runCommand("token import " + old.getPath("tokens.json"))
	var violation error
	if result, _ := successor.newClientAt(successor.token, 0).Resolve(t.Context(), "key", writeID); result.Outcome == client.OutcomeFailed {
		violation = errors.New("the successor resolves a write that its predecessor has saved as failed")
	}
	knownbug.ExpectFailure(t, "bug-succession-ignores-write-id-lead", violation)
}
