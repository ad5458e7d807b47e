package httpapi

import (
	"net/http"
	"regexp"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestRedactedResponsesDoNotRevealWhichNewDiskIsAMember(t *testing.T) {
	f := startFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}})
	f.baseURL = "http://" + f.server.GetAdminAddress()
	timeField := regexp.MustCompile(`"\w+_(seconds|at)":[^,]+`)
	for secret, errs := range map[string]map[api.TokenSource]error{
		fakebackend.EditorSecret: nil, fakebackend.AdminSecret: {api.SourceSystemShard: api.ErrUnavailable, api.SourceAnyShard: api.ErrUnavailable},
	} {
		for _, path := range []string{adminapi.StatusPath, adminapi.HealthPath} {
			var bodies []string
			for _, member := range []wire.NodeID{1, 2} {
				f.configureBackend(func() {
					f.backend.Status.Nodes, f.backend.Shards[1], f.backend.ConfirmationErrors = []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}}, nil, errs
					f.backend.NewDiskNodes, f.backend.AwaitedNodes = []wire.NodeID{1, 2}, []wire.NodeID{member}
				})
				response := f.send("GET", path, "", "Authorization: Bearer "+secret)
				response.expectStatus(http.StatusOK)
				bodies = append(bodies, timeField.ReplaceAllString(response.body, ""))
			}
			if bodies[0] != bodies[1] {
				t.Errorf("%s returned %s for one group, and %s for another", path, bodies[0], bodies[1])
			}
		}
	}
}
