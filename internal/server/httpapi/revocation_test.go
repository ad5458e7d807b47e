package httpapi

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/adminhandler"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/publichandler"
)

// tokenRoute is a valid request to a route that needs a token.
type tokenRoute struct {
	method, target, body string
	// source is the weakest confirmation with which the route gives its whole answer.
	source api.TokenSource
	// isHealth lets the route answer without a confirmation. That answer lacks each text in placement.
	isHealth  bool
	placement []string
}

// Writes and resolutions have no row: the backend checks their tokens again, which the simulator tests.
var publicTokenRoutes = []tokenRoute{
	{method: "GET", target: "/v1/shards", source: api.SourceAnyShard},
	{method: "GET", target: "/v1/token-snapshot", source: api.SourceAnyShard},
	{method: "GET", target: "/v1/keys", source: api.SourceAnyShard},
	{method: "GET", target: "/v1/shards/scan?shard=1", source: api.SourceAnyShard},
	{method: "GET", target: "/v1/shards/version?shard=1", source: api.SourceAnyShard},
	{method: "POST", target: "/v1/changes", source: api.SourceAnyShard},
	{method: "POST", target: "/v1/import", source: api.SourceAnyShard},
	{method: "GET", target: "/v1/shards/run?shards=1&run=" + publicapi.NewWriteID().String(), source: api.SourceAnyShard},
	{method: "POST", target: "/v1/shards/run?shards=1&action=abort&run=" + publicapi.NewWriteID().String(), source: api.SourceAnyShard},
	{method: "GET", target: "/v1/shards/runs?shards=1", source: api.SourceAnyShard},
	{method: "GET", target: "/v1/shards/generation?shard=1", source: api.SourceAnyShard},
	{method: "GET", target: "/v1/shards/salvage?shard=1"},
	{method: "POST", target: fmt.Sprint("/v1/shards/salvage?shard=1&generation=7&time=", time.Now().UnixMilli())},
	{method: "GET", target: "/v1/restore"},
	{method: "POST", target: "/v1/restore"},
	{method: "POST", target: fmt.Sprint("/v1/shards/generation?shard=1&generation=7&time=", time.Now().UnixMilli())},
}

var adminTokenRoutes = []tokenRoute{
	{method: "GET", target: "/metrics", source: api.SourceAnyShard, isHealth: true, placement: []string{"shiftkv_groups", "shiftkv_peer_requests_total"}},
	{method: "GET", target: "/v1/status", isHealth: true, placement: []string{`"members":[0`, `"active_members":[0`}},
	{method: "GET", target: "/v1/node", isHealth: true, placement: []string{`"members":[0`, `"group_count":3`}},
	{method: "GET", target: "/v1/traffic", isHealth: true, placement: []string{"busy/key"}},
	{method: "GET", target: "/v1/nodes/health", source: api.SourceAnyShard, isHealth: true},
	{method: "GET", target: "/v1/cluster-file", source: api.SourceAnyShard, isHealth: true},
	{method: "GET", target: "/v1/action-ticket", source: api.SourceAnyShard, isHealth: true},
	{method: "GET", target: "/v1/layout?shard=1", placement: []string{"value_holders"}},
	{method: "GET", target: "/v1/tokens"},
	{method: "GET", target: "/v1/nodes"},
	{method: "GET", target: "/v1/settings"},
	{method: "GET", target: "/v1/audit"},
	{method: "GET", target: "/v1/audit/cluster"},
	{method: "POST", target: "/v1/access/review", body: "{}"},
	{method: "POST", target: "/v1/explain", body: `{"key": "newsroom/a"}`, placement: []string{"value_holders", `"members":[0`}},
	{method: "POST", target: "/v1/tokens/create", body: "{}"},
	{method: "POST", target: "/v1/tokens/revoke", body: "{}"},
	{method: "POST", target: "/v1/tokens/import", body: "{}"},
	{method: "POST", target: "/v1/succession", body: "{}"},
	{method: "POST", target: "/v1/nodes/add", body: "{}"},
	{method: "POST", target: "/v1/nodes/drain", body: "{}"},
	{method: "POST", target: "/v1/nodes/undrain", body: "{}"},
	{method: "POST", target: "/v1/nodes/check-stop", body: `{"ids": [0]}`, isHealth: true, placement: []string{`"ids":[0]`}},
	{method: "POST", target: "/v1/nodes/reserve-stop", body: "{}"},
	{method: "POST", target: "/v1/nodes/remove", body: "{}"},
	{method: "POST", target: "/v1/nodes/rekey", body: "{}"},
	{method: "POST", target: "/v1/nodes/recover-without", body: "{}", source: api.SourceAllPeers},
	{method: "POST", target: "/v1/shards/acknowledge-divergence", body: "{}"},
	{method: "POST", target: "/v1/shards/scan-survivors", body: `{"scan_id": "1", "shard": 1}`, source: api.SourceAnyShard},
	{method: "POST", target: "/v1/maintenance", body: "{}"},
	{method: "POST", target: "/v1/upgrade/finalize", body: "{}"},
	{method: "POST", target: "/v1/shards/restore/start", body: "{}"},
	{method: "POST", target: "/v1/shards/restore/finish", body: "{}"},
}

func (route tokenRoute) getName() string {
	path, _, _ := strings.Cut(route.target, "?")
	return route.method + " " + path
}

func TestEveryTokenRouteHasARow(t *testing.T) {
	requireRow := func(rows []tokenRoute, name string) {
		if !slices.ContainsFunc(rows, func(row tokenRoute) bool { return row.getName() == name }) {
			t.Errorf("the route %s has no row in revocation_test.go", name)
		}
	}
	for _, name := range adminhandler.New(nodeaccess.New(t.Context(), nil, wire.Genesis{}, false), adminhandler.Config{}, nil).ListRoutes() {
		requireRow(adminTokenRoutes, name)
	}
	for _, name := range publichandler.ListBulkRoutes() {
		requireRow(publicTokenRoutes, name)
	}
}

// A route outside the two route tables would escape TestEveryTokenRouteHasARow.
func TestOnlyWritesAndResolutionsAuthorizeOutsideTheRouteTables(t *testing.T) {
	const expectedCount = 5 // A write, a resolution, one call for each table, and that in AuthorizeRequest.
	paths, err := filepath.Glob("*/*.go")
	apitest.RequireNoError(t, err)
	callCount := 0
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		source, err := os.ReadFile(path)
		apitest.RequireNoError(t, err)
		callCount += strings.Count(string(source), ".AuthorizeRequest(") + strings.Count(string(source), ".FindRequestToken(")
	}
	if callCount != expectedCount {
		t.Errorf("found %d calls of AuthorizeRequest and FindRequestToken, expected %d: add a new route to bulkRoutes, which confirms its token", callCount, expectedCount)
	}
}

// visitTokenRoutes runs check for each route, on a server with one key whose confirmations fail with errs.
func visitTokenRoutes(t *testing.T, secret string, errs map[api.TokenSource]error, check func(tokenRoute, apitest.Response)) {
	f := startFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}})
	f.Send("PUT", "/v1/kv/newsroom/a", "v", apitest.AdminAuthorization).ExpectStatus(http.StatusOK)
	f.ConfigureBackend(func() {
		f.Backend.Status.Directory, f.Backend.Status.GroupCount = []api.GroupSummary{{Members: f.Backend.Shards[0].Members}}, 3
		f.Backend.ConfirmationErrors = errs
	})
	for address, routes := range map[string][]tokenRoute{f.server.GetPublicAddress(): publicTokenRoutes, f.server.GetAdminAddress(): adminTokenRoutes} {
		f.BaseURL = "http://" + address
		for _, route := range routes {
			check(route, f.Send(route.method, route.target, route.body, "Authorization: Bearer "+secret, "Content-Type: "+publicapi.EntriesContentType))
		}
	}
}

func (route tokenRoute) expectPlacement(response apitest.Response, isExpected bool) {
	response.Helper()
	for _, text := range route.placement {
		if strings.Contains(response.Body, text) != isExpected {
			response.Errorf("%s: the presence of %q is not %t in %.300q", route.getName(), text, isExpected, response.Body)
		}
	}
}

func TestNoRouteAcceptsRevokedTokenFromStaleCatalog(t *testing.T) {
	errs := map[api.TokenSource]error{
		api.SourceSystemShard: api.ErrUnauthenticated, api.SourceAnyShard: api.ErrUnauthenticated,
		api.SourceAllPeers: api.ErrUnauthenticated, api.SourcePeerSample: api.ErrUnauthenticated,
	}
	visitTokenRoutes(t, fakebackend.AdminSecret, errs, func(route tokenRoute, response apitest.Response) {
		if response.Status != http.StatusUnauthorized {
			t.Errorf("%s returned %d, expected 401", route.getName(), response.Status)
		}
	})
}

func TestUnconfirmedTokenGetsOnlyHealth(t *testing.T) {
	errs := map[api.TokenSource]error{}
	check := func(route tokenRoute, response apitest.Response) {
		isConfirmed := errs[route.source] == nil
		if (response.Status != http.StatusServiceUnavailable) != (isConfirmed || route.isHealth && errs[api.SourcePeerSample] == nil) {
			t.Errorf("with %d unavailable sources, %s returned %d: %.200q", len(errs), route.getName(), response.Status, response.Body)
		}
		route.expectPlacement(response, isConfirmed)
	}
	visitTokenRoutes(t, fakebackend.AdminSecret, errs, check)
	for _, source := range []api.TokenSource{api.SourceSystemShard, api.SourceAnyShard, api.SourcePeerSample, api.SourceAllPeers} {
		errs = maps.Clone(errs)
		errs[source] = api.ErrUnavailable
		visitTokenRoutes(t, fakebackend.AdminSecret, errs, check)
	}
}

// The keys of any prefix hash to every shard, so their placement is that of the whole cluster.
func TestTokenWithPrefixSeesNoPlacement(t *testing.T) {
	visitTokenRoutes(t, fakebackend.EditorSecret, nil, func(route tokenRoute, response apitest.Response) { route.expectPlacement(response, false) })
}

func TestTokenWithPrefixSeesNoResourceUse(t *testing.T) {
	registry, route := prometheus.NewRegistry(), tokenRoute{placement: []string{"go_memstats_heap_alloc_bytes", "shiftkv_storage_disk_bytes"}}
	for _, name := range route.placement {
		registry.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: name}))
	}
	f := startFixture(t, Config{Registry: registry})
	f.BaseURL = "http://" + f.server.GetAdminAddress()
	for secret, isExpected := range map[string]bool{fakebackend.AdminSecret: true, fakebackend.EditorSecret: false} {
		response := f.Send("GET", "/metrics", "", "Authorization: Bearer "+secret)
		response.ExpectStatus(http.StatusOK)
		route.expectPlacement(response, isExpected)
	}
}

func TestAwaitedNodesDoNotRevealWhichUnreachableNodesAreMembers(t *testing.T) {
	f := startFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}})
	f.ConfigureBackend(func() {
		f.Backend.Status.Nodes, f.Backend.Shards[1] = []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}, nil
		f.Backend.AwaitedNodes, f.Backend.UnreachableNodes = []wire.NodeID{2}, []wire.NodeID{1, 2}
	})
	expectAwaitedNodes := func(secret string, expected ...wire.NodeID) {
		t.Helper()
		client := adminapi.NewClient("http://"+f.server.GetAdminAddress(), secret)
		defer client.Close()
		if status, err := client.GetStatus(t.Context()); err != nil || !slices.Equal(status.AwaitedNodes, expected) {
			t.Errorf("got the awaited nodes %v and error %v, expected %v", status.AwaitedNodes, err, expected)
		}
	}
	expectAwaitedNodes(fakebackend.AdminSecret, 2)
	expectAwaitedNodes(fakebackend.EditorSecret)
	f.ConfigureBackend(func() {
		f.Backend.ConfirmationErrors = map[api.TokenSource]error{api.SourceSystemShard: api.ErrUnavailable}
	})
	expectAwaitedNodes(fakebackend.AdminSecret, 1, 2)
}

// readerFunc adapts a function to io.Reader.
type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

// revokingHandler revokes every token when a route starts to read the body, and not before.
type revokingHandler struct {
	listener.Handler
	setConfirmationError func(error)
}

func (h revokingHandler) ServeRequest(request *listener.Request) listener.Response {
	h.setConfirmationError(nil)
	body := request.Body
	request.Body = readerFunc(func(buffer []byte) (int, error) {
		h.setConfirmationError(api.ErrUnauthenticated)
		return body.Read(buffer)
	})
	return h.Handler.ServeRequest(request)
}

// An import is exempt, because each shard compares its token floor when it commits.
func TestNoRouteAcceptsATokenThatIsRevokedDuringTheUpload(t *testing.T) {
	fixtures := make(chan *fixture, 1)
	getFixture := sync.OnceValue(func() *fixture { return <-fixtures })
	setConfirmationError := func(err error) {
		f := getFixture()
		f.ConfigureBackend(func() {
			f.Backend.ConfirmationErrors = map[api.TokenSource]error{api.SourceSystemShard: err, api.SourceAnyShard: err, api.SourceAllPeers: err}
		})
	}
	certificate := apitest.WriteCertificate(t, t.TempDir())
	f := startWrappedFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}, PublicTLS: certificate, AdminTLS: certificate}, func(handler listener.Handler) listener.Handler {
		return revokingHandler{handler, setConfirmationError}
	})
	fixtures <- f
	f.Transport.ForceAttemptHTTP2 = true
	for address, routes := range map[string][]tokenRoute{f.server.GetPublicAddress(): publicTokenRoutes, f.server.GetAdminAddress(): adminTokenRoutes} {
		f.BaseURL = "https://" + address
		for _, route := range routes {
			if route.method == http.MethodPost && route.target != publicapi.ImportPath {
				f.Send(route.method, route.target, cmp.Or(route.body, "ignored"), apitest.AdminAuthorization).ExpectStatus(http.StatusUnauthorized)
			}
		}
	}
}
