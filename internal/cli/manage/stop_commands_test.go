package manage

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// newStatusWithZones has one node in the zone of each letter of zones. Only the first reachableCount are reachable.
func newStatusWithZones(zones string, reachableCount int) adminapi.ClusterStatus {
	status := adminapi.ClusterStatus{NodeCount: len(zones)}
	for id, zone := range zones {
		status.NodeHealth = append(status.NodeHealth, adminapi.NodeHealth{ID: wire.NodeID(id), Zone: string(zone), IsReachable: id < reachableCount, IsReady: id < reachableCount})
	}
	return status
}

func runOKToStop(t *testing.T, status adminapi.ClusterStatus, staleRosterCount int64, arguments ...string) error {
	return runWithStatus(t, newOKToStopCommand(), status, staleRosterCount, arguments...)
}

// runWithStatus runs command against a server that reports status. The first staleRosterCount rosters give node 0
// a public URL that does not answer.
func runWithStatus(t *testing.T, command *cobra.Command, status adminapi.ClusterStatus, staleRosterCount int64, arguments ...string) error {
	return runWithStatusSource(t, command, func(string) adminapi.ClusterStatus { return status }, staleRosterCount, arguments...)
}

// runWithStatusSource is runWithStatus with the result of getStatus, which receives the path of each request.
func runWithStatusSource(t *testing.T, command *cobra.Command, getStatus func(path string) adminapi.ClusterStatus, staleRosterCount int64, arguments ...string) error {
	var rosterCount atomic.Int64
	return runWithHandler(t, command, arguments, func(writer http.ResponseWriter, request *http.Request) {
		var document any
		switch status := getStatus(request.URL.Path); request.URL.Path {
		case publicapi.ReadinessPath:
		case adminapi.TicketPath:
			document = adminapi.Ticket{}
		case adminapi.SettingsPath, adminapi.RequestMaintenance.Path:
			document = adminapi.Settings{}
		case adminapi.ReserveStops.Path:
			document = adminapi.NodeSelection{}
		case adminapi.StopCheckPath:
			var check adminapi.StopCheck
			if err := json.NewDecoder(request.Body).Decode(&check); err != nil {
				t.Error(err)
			}
			document = safety.EvaluateStop(status, check)
		case adminapi.StatusPath:
			document = status
		case adminapi.HealthPath:
			document = adminapi.ClusterHealth{Nodes: status.NodeHealth}
		case adminapi.RosterPath:
			var roster adminapi.Roster
			for _, node := range status.NodeHealth {
				roster.Nodes = append(roster.Nodes, adminapi.Node{ID: node.ID, PublicURL: "http://" + request.Host})
			}
			if rosterCount.Add(1) <= staleRosterCount {
				roster.Nodes[0].PublicURL += "/stale"
			}
			document = roster
		default:
			writer.WriteHeader(http.StatusNotFound)
		}
		if err := json.NewEncoder(writer).Encode(document); err != nil {
			t.Error(err)
		}
	})
}

// runWithHandler runs command with handler as its administration listener.
func runWithHandler(t *testing.T, command *cobra.Command, arguments []string, handler http.HandlerFunc) error {
	server := httptest.NewServer(handler)
	defer server.Close()
	tokenPath := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(tokenPath, []byte(auth.NewSecret(strings.Repeat("0", 32))), 0o600); err != nil {
		t.Fatal(err)
	}
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs(append(arguments, "--admin-url", server.URL, "--token-file", tokenPath))
	return command.ExecuteContext(t.Context())
}

func TestWaitForAStopFollowsTheRoster(t *testing.T) {
	if err := runOKToStop(t, newStatusWithZones("aaa", 3), 2, "1", "--wait", "--wait-timeout", "15s"); err != nil {
		t.Fatal(err)
	}
}

func TestNodeWhosePublicURLDoesNotAnswerCountsAsDown(t *testing.T) {
	if err := runOKToStop(t, newStatusWithZones("aaa", 3), 2, "1"); err == nil || !strings.Contains(err.Error(), "2 of 3 nodes would be down") {
		t.Errorf("got %v, expected the limit on nodes that are down", err)
	}
}

func TestNodeWithBlockedPeerTCPCountsAsDown(t *testing.T) {
	status := newStatusWithZones("aaa", 3)
	status.NodeHealth[0].AreStreamsBlocked = true
	if err := runOKToStop(t, status, 0, "1"); err == nil || !strings.Contains(err.Error(), "2 of 3 nodes would be down") {
		t.Errorf("got %v, expected the limit on nodes that are down", err)
	}
	status.Shards = []adminapi.ShardStatus{{IsAvailable: true, Members: []wire.NodeID{0, 1, 2}, ActiveMembers: []wire.NodeID{0, 1, 2}}}
	if err := runOKToStop(t, status, 0, "1"); err == nil || !strings.Contains(err.Error(), "1 of 3 members active") {
		t.Errorf("got %v, expected the missing quorum", err)
	}
	if err := runOKToStop(t, status, 0, "0"); err != nil {
		t.Errorf("the stop of the blocked node was refused: %v", err)
	}
}

func TestRemovalNeedsAGroupOfNodesWithPeerTCP(t *testing.T) {
	status := newStatusWithZones("aaaa", 4)
	status.NodeHealth[0].AreStreamsBlocked = true
	if err := runWithStatus(t, newNodeRemoveCommand(), status, 0, "1"); err == nil || !strings.Contains(err.Error(), "nodes [0] cannot reach their peers over TCP") {
		t.Errorf("got %v, expected a refusal that names the blocked node", err)
	}
}

// Node 5 is the only member outside zone a, until a rotation that follows a reservation.
func TestWaitingStopOfTheOnlyOutsideMemberIsReservedBeforeARotation(t *testing.T) {
	t.Parallel()
	var tests sync.WaitGroup
	for _, test := range []struct {
		flags          string
		reachableCount int
		isApproved     bool
	}{{"--wait-timeout 50s", 8, true}, {"--wait-timeout 50s --reserve 0", 8, true}, {"--wait-timeout 20s", 7, false}} {
		tests.Go(func() {
			var isReserved, isRotated atomic.Bool
			getStatus := func(path string) adminapi.ClusterStatus {
				switch path {
				case adminapi.ReserveStops.Path:
					isReserved.Store(true)
				case adminapi.RequestMaintenance.Path:
					isRotated.Store(isReserved.Load())
				}
				status, members := newStatusWithZones("aaaaabba", test.reachableCount), []wire.NodeID{0, 1, 2, 3, 5}
				if isRotated.Load() {
					members[0] = 6
				}
				status.Shards = []adminapi.ShardStatus{{Shard: 1, IsAvailable: true, Members: members, ActiveMembers: members}}
				return status
			}
			err := runWithStatusSource(t, newOKToStopCommand(), getStatus, 0, strings.Fields("5 --wait "+test.flags)...)
			if (err == nil) != test.isApproved || isReserved.Load() != test.isApproved {
				t.Errorf("%+v: got %v, and isReserved is %t", test, err, isReserved.Load())
			}
		})
	}
	tests.Wait()
}
