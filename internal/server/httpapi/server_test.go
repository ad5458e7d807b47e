package httpapi

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestAdminRoutesNeedTheirRoles(t *testing.T) {
	f := startFixture(t, Config{})
	f.ConfigureBackend(func() { f.Backend.Status.Counters.PeerReadRequests = 7 })
	f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
	f.BaseURL = "http://" + f.server.GetAdminAddress()
	metricsAuthorization := "Authorization: Bearer " + fakebackend.MetricsSecret
	for _, path := range []string{"/metrics", "/v1/status", "/v1/node", "/v1/layout?shard=1"} {
		f.Send("GET", path, "").ExpectProblem(publicapi.ErrUnauthenticated, "")
		f.Send("GET", path, "", "Authorization: Bearer "+fakebackend.NewsroomSecret).ExpectProblem(publicapi.ErrForbidden, "")
		f.Send("GET", path, "", apitest.AdminAuthorization).ExpectStatus(200)
		if path != "/metrics" {
			f.Send("GET", path, "", metricsAuthorization).ExpectProblem(publicapi.ErrForbidden, "")
		}
	}
	metrics := f.Send("GET", "/metrics", "", metricsAuthorization).Body
	for _, line := range []string{
		"shiftkv_peer_read_requests_total 7\n", "shiftkv_http_requests_total 1\n", "shiftkv_ready 1\n",
		`shiftkv_http_request_duration_seconds_count{code="404",operation="read"} 1`,
	} {
		if !strings.Contains(metrics, line) {
			t.Errorf("metrics lack %q", line)
		}
	}
}

func TestAdminClientOverTLS(t *testing.T) {
	files := apitest.WriteCertificate(t, t.TempDir())
	f := startFixture(t, Config{AdminTLS: files})
	f.ConfigureBackend(func() { f.Backend.Shards[1] = nil })
	f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectStatus(200)
	f.Send("PUT", "/v1/kv/%FF+%20", "v", apitest.AdminAuthorization).ExpectStatus(200)
	admin := adminapi.NewClient("https://"+f.server.GetAdminAddress(), fakebackend.AdminSecret, adminapi.WithTLSConfig(apitest.NewClientTLSConfig(t, files)))
	defer admin.Close()

	status, err := admin.GetStatus(t.Context())
	apitest.RequireNoError(t, err)
	if len(status.Shards) != 3 || status.UnavailableShardCount != 1 || status.Shards[1].IsAvailable || math.Abs(status.ExposureAgeSeconds-3600) > 60 {
		t.Errorf("unexpected status %+v", status)
	}
	node, err := admin.GetNodeStatus(t.Context())
	apitest.RequireNoError(t, err)
	if node.ClientRequestCount != 2 || len(node.Nodes) != 3 || !node.IsReady {
		t.Errorf("unexpected node status %+v", node)
	}
	first, err := admin.ScanLayout(t.Context(), 1, "", 1)
	apitest.RequireNoError(t, err)
	second, err := admin.ScanLayout(t.Context(), 1, string(first.NextStart), 1)
	apitest.RequireNoError(t, err)
	if entry := second.Entries[0]; string(entry.Key) != "\xff+ " || !slices.Equal(entry.ValueHolders, []wire.NodeID{1, 2}) || len(second.NextStart) > 0 {
		t.Errorf("unexpected layout %+v", second)
	}
	if _, err := admin.ScanLayout(t.Context(), 3, "", 1); !errors.Is(err, publicapi.ErrMalformedRequest) {
		t.Errorf("expected a refusal of shard 3, got %v", err)
	}
}
