package httpapi

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"github.com/jorvik-press/shiftkv/internal/adminapi"
	"github.com/jorvik-press/shiftkv/internal/api"
	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

const defaultLayoutLimit = 1000

// adminHandler serves administrators and monitoring. Every route needs a token.
type adminHandler struct {
	node       *nodeAccess
	registry   *prometheus.Registry
	metrics    *requestMetrics
	authorizer authorizer
	routes     map[string]adminRoute
}

type adminRoute struct {
	method string
	// roles are the roles of which a token needs one.
	roles wire.Roles
	serve func(request *request, token wire.Token) response
}

func newAdminHandler(node *nodeAccess, registry *prometheus.Registry, metrics *requestMetrics) *adminHandler {
	handler := &adminHandler{node: node, registry: registry, metrics: metrics, authorizer: newAuthorizer(node)}
	handler.routes = map[string]adminRoute{
		adminapi.MetricsPath: {http.MethodGet, wire.RoleMetrics | wire.RoleAdmin, handler.serveMetrics},
		adminapi.StatusPath:  {http.MethodGet, wire.RoleAdmin, handler.serveClusterStatus},
		adminapi.NodePath:    {http.MethodGet, wire.RoleAdmin, handler.serveNodeStatus},
		adminapi.LayoutPath:  {http.MethodGet, wire.RoleAdmin, handler.serveLayout},
	}
	return handler
}

func (handler *adminHandler) serveRequest(request *request) response {
	path, _ := splitTarget(request.target)
	route, exists := handler.routes[string(path)]
	if !exists {
		return newProblemResponse(protocol.ErrUnknownPath)
	}
	if request.method != route.method {
		return newMethodNotAllowedResponse(route.method)
	}
	token, problem := handler.authorizer.authorizeRequest(request, route.roles)
	if problem != nil {
		return newProblemResponse(problem)
	}
	return route.serve(request, token)
}

func (handler *adminHandler) serveMetrics(*request, wire.Token) response {
	families, err := handler.registry.Gather()
	if err != nil {
		return newProblemResponse(protocol.ErrInternal.WithDetail("gather metrics: %v", err))
	}
	var body bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&body, family); err != nil {
			return newProblemResponse(protocol.ErrInternal.WithDetail("encode metrics: %v", err))
		}
	}
	return response{status: http.StatusOK, contentType: string(expfmt.NewFormat(expfmt.TypeTextPlain)), body: body.Bytes()}
}

func (handler *adminHandler) serveLayout(request *request, token wire.Token) response {
	status, err := handler.node.getCachedStatus()
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	_, query := splitTarget(request.target)
	scan, problem := parseLayoutQuery(string(query), status.ShardCount)
	if problem != nil {
		return newProblemResponse(problem)
	}
	scan.Prefix = token.Prefix
	result, err := callWithTimeout(handler.node, func(operations api.Operations, done func(api.ScanResult, error)) {
		operations.Scan(scan, done)
	})
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	layout := adminapi.Layout{Entries: make([]adminapi.LayoutEntry, len(result.Entries)), NextStart: []byte(result.NextStart)}
	for index, entry := range result.Entries {
		layout.Entries[index] = adminapi.LayoutEntry{
			Key: []byte(entry.Key), Version: entry.Version, Size: entry.Size,
			ValueHolders: entry.ValueHolders, PageHolders: entry.PageHolders, PlacedAt: convertTimestamp(entry.PlacedAt),
		}
	}
	return newJSONResponse(layout)
}

func parseLayoutQuery(query string, shardCount int) (api.ScanRequest, *protocol.Problem) {
	parameters, err := url.ParseQuery(query)
	if err != nil {
		return api.ScanRequest{}, protocol.ErrMalformedRequest.WithDetail("the query is not valid form encoding")
	}
	shard, err := strconv.ParseUint(parameters.Get("shard"), 10, 16)
	if err != nil || shard < 1 || int(shard) > shardCount {
		return api.ScanRequest{}, protocol.ErrMalformedRequest.WithDetail("shard must be an integer from 1 to %d", shardCount)
	}
	limit := defaultLayoutLimit
	if text := parameters.Get("limit"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 {
			return api.ScanRequest{}, protocol.ErrMalformedRequest.WithDetail("limit must be a positive integer")
		}
	}
	return api.ScanRequest{Shard: wire.ShardID(shard), Start: parameters.Get("start"), Limit: min(limit, adminapi.MaxLayoutLimit)}, nil
}
