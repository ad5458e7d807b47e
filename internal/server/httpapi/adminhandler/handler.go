// Package adminhandler serves the administration API and the metrics, and audits each action.
package adminhandler

import (
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

const defaultLayoutLimit = 1000

// Handler serves administrators and monitoring. Every route needs a token.
type Handler struct {
	node       *nodeaccess.Node
	registry   *prometheus.Registry
	metrics    *listener.RequestMetrics
	authorizer nodeaccess.Authorizer
	routes     map[string]adminRoute
	service    *admin.Service
	logger     *slog.Logger
	auditLog   *audit.Log
	// layoutReaders holds the time of the last entry of each series of auditRequestSeries.
	layoutReaders *lru.Cache[wire.Digest, time.Time]
	auditedSeries singleflight.Group
	// pendingOutcomeCount counts the audit entries that wait for the system shard.
	pendingOutcomeCount atomic.Int32
	accessProof         accessProof
	salvageSessions     *lru.Cache[wire.Digest, *salvageSession]
	stalls              stallMonitor
	// delegations is indexed by wire.Token.GetDelegationID.
	delegations *lru.Cache[string, *delegation]
	memory      *requestMemory
}

type adminRoute struct {
	method string
	// roles are the roles of which a token needs one.
	roles wire.Roles
	// serve must confirm the token, which a stale catalog may have admitted.
	serve adminRouteFunc
}

type adminRouteFunc func(request *listener.Request, token wire.Token) listener.Response

// Config configures a Handler.
type Config struct {
	// AuditLog records administrative actions. If it is nil, only Logger does.
	AuditLog *audit.Log
	// DataDirectory is where an administrator proves access to the node, if no shard can confirm their token.
	DataDirectory string
	// Registry is served as /metrics.
	Registry *prometheus.Registry
	Logger   *slog.Logger
	// MemoryLimit is that of the process, or zero for the default.
	MemoryLimit int64
}

// New returns a Handler that reports metrics as the node's client requests.
func New(node *nodeaccess.Node, config Config, metrics *listener.RequestMetrics) *Handler {
	handler := &Handler{
		node: node, registry: config.Registry, metrics: metrics, authorizer: nodeaccess.NewAuthorizer(node), logger: config.Logger,
		service: &admin.Service{Backend: node.Backend, Genesis: *node.Genesis}, auditLog: config.AuditLog,
		accessProof: accessProof{directory: config.DataDirectory}, memory: newRequestMemory(config.MemoryLimit),
	}
	handler.layoutReaders, _ = lru.New[wire.Digest, time.Time](maxLayoutReaders) // It fails only for a size that is not positive.
	handler.salvageSessions, _ = lru.New[wire.Digest, *salvageSession](maxLayoutReaders)
	handler.delegations, _ = lru.New[string, *delegation](maxDelegationCount)
	handler.routes = map[string]adminRoute{
		adminapi.MetricsPath: {http.MethodGet, wire.RoleMetrics | wire.RoleAdmin, handler.serveMetrics},
		adminapi.AuditPath:   {http.MethodGet, wire.RoleAdmin, handler.confirmAfter(handler.serveAuditLog)},
		adminapi.NodePath:    {http.MethodGet, wire.RoleAdmin, handler.requireReader(handler.serveNodeStatus)},
		adminapi.LayoutPath:  {http.MethodGet, wire.RoleAdmin, handler.confirmAfter(handler.serveLayout)},
		adminapi.TrafficPath: {http.MethodGet, wire.RoleAdmin, handler.requireReader(handler.serveTraffic)},
		adminapi.StatusPath:  {http.MethodGet, wire.RoleAdmin, handler.requireReader(handler.serveClusterStatus)},
	}
	handler.addOperationRoutes()
	return handler
}

// MonitorStalls detects pauses of the process, which date the actions without a ticket. It returns when the server stops.
func (handler *Handler) MonitorStalls() { handler.stalls.run(handler.node) }

// ListRoutes returns the method and the path of each route.
func (handler *Handler) ListRoutes() (routes []string) {
	for path, route := range handler.routes {
		routes = append(routes, route.method+" "+path)
	}
	return routes
}

// ServeRequest implements listener.Handler.
func (handler *Handler) ServeRequest(request *listener.Request) listener.Response {
	path, _ := listener.SplitTarget(request.Target)
	route, exists := handler.routes[string(path)]
	if !exists {
		return listener.NewProblemResponse(publicapi.ErrUnknownPath)
	}
	if request.Method != route.method {
		return listener.NewMethodNotAllowedResponse(route.method)
	}
	token, err := handler.authorizer.FindRequestToken(request, route.roles)
	if unverified, isUnverified := errors.AsType[*api.UnverifiedExpiryError](err); isUnverified && slices.Contains(salvagePaths, string(path)) &&
		time.Now().Before(unverified.Token.ExpiresAt.ToTime()) {
		token, err = unverified.Token, nil
	}
	if err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	serve := handler.limitMemory(string(path), route.serve)
	if token.Prefix != "" && (route.method == http.MethodPost || string(path) == adminapi.TokensPath) {
		return handler.serveDelegation(request, token, serve)
	}
	return serve(request, token)
}

// confirmAfter withholds the response of serve unless the system shard then confirms the token. A confirmation
// before serve would not do: a revocation and a rotation can both pass while a node is paused.
func (handler *Handler) confirmAfter(serve adminRouteFunc) adminRouteFunc {
	return func(request *listener.Request, token wire.Token) listener.Response {
		result := serve(request, token)
		if result.Status == http.StatusServiceUnavailable {
			return result
		}
		if err := handler.node.ConfirmToken(token, api.SourceSystemShard); err != nil {
			return listener.NewProblemResponse(nodeaccess.GetProblem(err))
		}
		return result
	}
}

func (handler *Handler) serveLayout(request *listener.Request, token wire.Token) listener.Response {
	if err := admin.CheckClusterScope(token); err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	_, query := listener.SplitTarget(request.Target)
	scan, problem := parseLayoutQuery(string(query), status.ShardCount)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	ctx, cancel := handler.newContext()
	defer cancel()
	if err := handler.auditLayoutRead(ctx, request, token); err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	return nodeaccess.NewResultResponse(handler.service.ScanLayout(ctx, scan))
}

func parseLayoutQuery(query string, shardCount int) (api.ScanRequest, *publicapi.Problem) {
	parameters, err := url.ParseQuery(query)
	if err != nil {
		return api.ScanRequest{}, publicapi.ErrMalformedRequest.WithDetail("the query is not valid form encoding")
	}
	shard, err := strconv.ParseUint(parameters.Get("shard"), 10, 16)
	if err != nil || shard < 1 || int(shard) > shardCount {
		return api.ScanRequest{}, publicapi.ErrMalformedRequest.WithDetail("shard must be an integer from 1 to %d", shardCount)
	}
	limit := defaultLayoutLimit
	if text := parameters.Get("limit"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 {
			return api.ScanRequest{}, publicapi.ErrMalformedRequest.WithDetail("limit must be a positive integer")
		}
	}
	return api.ScanRequest{Shard: wire.ShardID(shard), Start: parameters.Get("start"), Limit: min(limit, adminapi.MaxLayoutLimit)}, nil
}
