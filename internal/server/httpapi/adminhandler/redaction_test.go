package adminhandler

import (
	"encoding/json"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestRedactedResponsesDoNotRevealWhichNewDiskIsAMember(t *testing.T) {
	f := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ShardCount: 2}})
	timeField := regexp.MustCompile(`"\w+_(seconds|at)":[^,]+`)
	for secret, errs := range map[string]map[api.TokenSource]error{
		fakebackend.EditorSecret: nil, fakebackend.AdminSecret: {api.SourceSystemShard: api.ErrUnavailable, api.SourceAnyShard: api.ErrUnavailable},
	} {
		for _, path := range []string{adminapi.StatusPath, adminapi.HealthPath} {
			var bodies []string
			for _, member := range []wire.NodeID{1, 2} {
				f.ConfigureBackend(func() {
					f.Backend.Status.Nodes, f.Backend.Shards[1], f.Backend.ConfirmationErrors = []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}}, nil, errs
					f.Backend.NewDiskNodes, f.Backend.AwaitedNodes = []wire.NodeID{1, 2}, []wire.NodeID{member}
				})
				response := f.Send("GET", path, "", "Authorization: Bearer "+secret)
				response.ExpectStatus(http.StatusOK)
				bodies = append(bodies, timeField.ReplaceAllString(response.Body, ""))
			}
			if bodies[0] != bodies[1] {
				t.Errorf("%s returned %s for one group, and %s for another", path, bodies[0], bodies[1])
			}
		}
	}
}

// A node that has restarted after its refill is reachable, and reports no new disk.
func TestRedactedStatusDoesNotRevealARestartedAwaitedMember(t *testing.T) {
	f := startFixture(t, fixtureConfig{DataDirectory: t.TempDir(), Genesis: wire.Genesis{ShardCount: 2}})
	var statuses [2]adminapi.ClusterStatus
	for index, member := range []wire.NodeID{1, 2} {
		f.ConfigureBackend(func() {
			f.Backend.Status.Nodes, f.Backend.Shards[1] = []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}}, nil
			f.Backend.ConfirmationErrors = map[api.TokenSource]error{api.SourceSystemShard: api.ErrUnavailable, api.SourceAnyShard: api.ErrUnavailable}
			f.Backend.AwaitedNodes = []wire.NodeID{member}
		})
		response := f.Send("GET", adminapi.StatusPath, "", "Authorization: Bearer "+fakebackend.AdminSecret)
		response.ExpectStatus(http.StatusOK)
		if err := json.Unmarshal([]byte(response.Body), &statuses[index]); err != nil {
			t.Fatal(err)
		}
	}
	if first, second := statuses[0].AwaitedNodes, statuses[1].AwaitedNodes; !slices.Equal(first, second) {
		t.Fatalf("an unconfirmed token gets the awaited nodes %v for one group, and %v for another", first, second)
	}
	if err := os.WriteFile(regexp.MustCompile(`/\S+`).FindString(statuses[1].AwaitedNodesHint), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Log(statuses[1].AwaitedNodesHint)
	if body := f.Send("GET", adminapi.StatusPath, "", apitest.AdminAuthorization).Body; !strings.Contains(body, `"awaited_nodes":[2]`) {
		t.Errorf("the status with the proof of access is %s, expected the awaited node 2", body)
	}
}
