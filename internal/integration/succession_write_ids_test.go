package integration

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/tokenfile"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// completeMove retires c in favor of successor, which takes over its tokens.
func (c *testCluster) completeMove(successor *testCluster) {
	c.t.Helper()
	c.runCommand("cluster retire " + successor.succeed(c))
	c.runDataCommand("token export " + c.getPath("tokens.json"))
	successor.runCommand("token import " + c.getPath("tokens.json"))
}

func (c *testCluster) requireWriteOutcome(expected client.Outcome, options ...client.WriteOption) {
	c.t.Helper()
	if result, err := c.newClientAt(c.token, 0).Put(c.t.Context(), "key", []byte("new"), options...); result.Outcome != expected {
		c.t.Fatalf("the write has the outcome %s and the error %v, expected %s", result.Outcome, err, expected)
	}
}

func TestSuccessorSavesNoWriteThatItsPredecessorHasFailed(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"retired", "unreachable"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			old := startCluster(t, 1)
			requirePut(t, old.getURL(0), old.token, "key", "old")
			old.runCommand("cluster freeze")
			successor := old.startRestoredCluster()
			writeID := client.NewWriteID()
			old.requireResolution(writeID, client.OutcomeFailed)
			if state == "retired" {
				old.completeMove(successor)
			} else {
				// A client would repeat this request until its timeout.
				request := fmt.Sprintf(`{"key":"key","write_id":%q}`, newFutureWriteID(longWriteIDLead))
				if status, body := sendRequest(http.MethodPost, old.getURL(0)+"/v1/resolve", old.token, request); !strings.Contains(body, "frozen") || !strings.Contains(body, `"outcome":"unknown"`) {
					t.Fatalf("the resolution of a future ID returned %d %s, expected the outcome unknown", status, body)
				}
				successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
			}
			successor.requireWriteOutcome(client.OutcomeUnknown, client.WithWriteID(writeID))
			requireValue(t, successor.getURL(0), "key", "old")
			successor.requireWriteOutcome(client.OutcomeSaved)
		})
	}
}

func TestConflictOfACallersIDIsUnknownWhileAPredecessorMayRun(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	requirePut(t, old.getURL(0), old.token, "key", "old")
	successor := old.startRestoredCluster()
	successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
	successor.requireWriteOutcome(client.OutcomeUnknown, client.IfAbsent(), client.WithWriteID(client.NewWriteID()))
	successor.requireWriteOutcome(client.OutcomeFailed, client.IfAbsent())
	successor.runCommand("cluster succeed --predecessor retired " + old.getClusterID())
	successor.requireWriteOutcome(client.OutcomeFailed, client.IfAbsent(), client.WithWriteID(client.NewWriteID()))
}

func TestSuccessorFailsNoWriteUntilEveryPredecessorIsRetired(t *testing.T) {
	t.Parallel()
	for state, expected := range map[string]client.Outcome{"retired": client.OutcomeFailed, "unreachable": client.OutcomeUnknown} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			first := startCluster(t, 1)
			second := first.startRestoredCluster()
			second.runCommand("cluster succeed --predecessor " + state + " " + first.getClusterID())
			second.runCommand("cluster freeze")
			third := second.startRestoredCluster()
			second.completeMove(third)
			third.requireWriteStatus(third.token, http.StatusOK)
			third.runCommand("cluster succeed --predecessor retired " + second.getClusterID())
			third.requireResolution(client.NewWriteID(), expected)
			third.runCommand("cluster succeed --predecessor retired " + second.getClusterID() + " " + first.getClusterID())
			third.requireResolution(client.NewWriteID(), client.OutcomeFailed)

			const abandonedID = "0123456789abcdef0123456789abcdef"
			third.runCommand("cluster succeed " + second.getClusterID() + " " + abandonedID)
			third.requireResolution(client.NewWriteID(), client.OutcomeUnknown)
		})
	}
}

func TestTokensOfAnIncompleteRetirementOpenNoSuccessor(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	old.runCommand("cluster freeze")
	successor := old.startRestoredCluster()
	old.runCommand("cluster retire " + successor.succeed(old))
	path := old.getPath("tokens.json")
	old.runDataCommand("token export " + path)
	snapshot, err := tokenfile.Load(path, nil)
	requireNoError(t, err)
	snapshot.IsRetirementPending = true
	requireNoError(t, tokenfile.Save(path, snapshot, nil))
	successor.runCommand("token import --skip-signature-check " + path)
	successor.requireWriteStatus(successor.token, http.StatusServiceUnavailable)

	old.runDataCommand("token export " + path)
	successor.runCommand("token import " + path)
	successor.requireWriteStatus(successor.token, http.StatusOK)
}

func TestReturnedPredecessorFailsNoWriteThatTheSuccessorHasSaved(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	successor := old.startRestoredCluster()
	successor.runCommand("cluster succeed --predecessor unreachable " + old.getClusterID())
	writeID := client.NewWriteID()
	successor.requireWriteOutcome(client.OutcomeSaved, client.WithWriteID(writeID))
	var violation error
	if result, _ := old.newClientAt(old.token, 0).Resolve(t.Context(), "key", writeID); result.Outcome == client.OutcomeFailed {
		violation = errors.New("the returned predecessor resolves a saved write as failed")
	}
	knownbug.ExpectFailure(t, "bug-returned-predecessor-serves", violation)
}
