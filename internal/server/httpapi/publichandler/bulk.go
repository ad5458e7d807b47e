package publichandler

import (
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// listRoles may enumerate the keys within their token's prefix.
const listRoles = wire.RoleWrite | wire.RoleAdmin | wire.RoleBackup

// bulkRoute is a route of the public listener that needs a token, and takes only known query parameters.
type bulkRoute struct {
	// operation labels the metrics.
	operation string
	// roles are the roles of which a token needs one.
	roles      wire.Roles
	parameters []string
	serve      func(*Handler, *listener.Request, wire.Token, *queryParameters) listener.Response
}

// bulkRoutes is indexed by path, then by method.
var bulkRoutes = map[string]map[string]bulkRoute{
	publicapi.ShardsPath:  {http.MethodGet: {"other", listRoles, nil, (*Handler).serveShards}},
	publicapi.KeysPath:    {http.MethodGet: {"list", listRoles, []string{"prefix", "after", "limit"}, (*Handler).serveKeys}},
	publicapi.ChangesPath: {http.MethodPost: {"changes", listRoles, nil, (*Handler).serveChanges}},
	publicapi.ScanPath:    {http.MethodGet: {"scan", listRoles, []string{"shard", "prefix", "start", "limit", "values", "restore"}, (*Handler).serveScan}},
	publicapi.VersionPath: {http.MethodGet: {"scan", listRoles, []string{"shard", "confirm_only"}, (*Handler).serveVersion}},
	publicapi.ImportPath:  {http.MethodPost: {"import", wire.RoleWrite, []string{"if_absent", "max_version", "id", "cancel", "key", "restore", "delete", "run", "fence"}, (*Handler).serveImport}},
	publicapi.RunPath: {
		http.MethodGet:  {"other", wire.RoleWrite, []string{"run", "shards", "fence", "job", "max_version", "transient"}, (*Handler).serveRun},
		http.MethodPost: {"other", wire.RoleWrite, []string{"run", "shards", "fence", "job", "max_version", "action", "writes"}, (*Handler).serveRun},
	},
	publicapi.OpenRunsPath:      {http.MethodGet: {"other", wire.RoleWrite | wire.RoleAdmin, []string{"shards"}, (*Handler).serveOpenRuns}},
	publicapi.TokenSnapshotPath: {http.MethodGet: {"other", wire.RoleAdmin | wire.RoleBackup, []string{"after", "omit_tokens", "jobs"}, (*Handler).serveTokenSnapshot}},
	publicapi.RestorePath: {
		http.MethodGet:  {"other", wire.RoleAdmin, nil, (*Handler).serveRestoreRun},
		http.MethodPost: {"other", wire.RoleAdmin, []string{"generation", "time", "id", "job", "phase", "previous", "delete_extra_keys", "source", "source_change_count"}, (*Handler).serveUpdateRestoreRun},
	},
	publicapi.SalvagePath: {
		http.MethodGet:  {"other", wire.RoleAdmin, []string{"shard", "start"}, (*Handler).serveLossCheck},
		http.MethodPost: {"other", wire.RoleAdmin, []string{"shard", "start", "generation", "time"}, (*Handler).serveSalvage},
	},
	publicapi.GenerationPath: {
		http.MethodGet:  {"other", wire.RoleAdmin | wire.RoleBackup, []string{"shard"}, (*Handler).serveGeneration},
		http.MethodPost: {"other", wire.RoleAdmin, []string{"shard", "generation", "time", "restore"}, (*Handler).serveStartGeneration},
	},
}

// serveBulkRoute also returns the name of the operation, for metrics.
func (handler *Handler) serveBulkRoute(routes map[string]bulkRoute, request *listener.Request, queryText []byte) (string, listener.Response) {
	route, exists := routes[request.Method]
	if !exists {
		return "other", listener.NewMethodNotAllowedResponse(strings.Join(slices.Sorted(maps.Keys(routes)), ", ") + ", OPTIONS")
	}
	token, problem := handler.authorizer.AuthorizeRequest(request, route.roles)
	if problem != nil {
		return route.operation, listener.NewProblemResponse(problem)
	}
	if err := handler.confirmBulkToken(token, route.roles); err != nil {
		return route.operation, listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	query := parseQueryParameters(string(queryText), route.parameters)
	if query.values.Has("parts") {
		return route.operation, listener.NewProblemResponse(errUnnamedImport)
	}
	if query.problem != nil {
		return route.operation, listener.NewProblemResponse(query.problem)
	}
	return route.operation, route.serve(handler, request, token, query)
}

// serveShards handles GET /v1/shards.
func (handler *Handler) serveShards(_ *listener.Request, token wire.Token, _ *queryParameters) listener.Response {
	// The cached status may be older than the confirmation of token, and so lack a predecessor.
	status, err := handler.node.GetStatus()
	if err != nil {
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	document := publicapi.ShardsResponse{ClusterID: hex.EncodeToString(status.ClusterID[:]), ShardCount: status.ShardCount, Predecessors: status.Succession.Predecessors}
	document.WriteDelayMilliseconds = int64(min(max(status.WriteIDHorizon-status.Time, 0), wire.Timestamp(wire.MaxWriteIDLead.Milliseconds())))
	if token.Prefix != "" {
		document.TokenPrefix, document.TokenPrefixes = []byte(token.Prefix), token.GetPrefixes()
	}
	return listener.NewJSONResponse(document)
}

func (handler *Handler) getShardParameter(query *queryParameters) wire.ShardID {
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		query.recordProblem(nodeaccess.GetProblem(err))
	}
	return wire.ShardID(query.getPositiveInteger("shard", int64(status.ShardCount)))
}

// confirmBulkToken confirms the token of a bulk route. A route that only administrators may use changes the cluster.
func (handler *Handler) confirmBulkToken(token wire.Token, routeRoles wire.Roles) error {
	if routeRoles == wire.RoleAdmin {
		return handler.node.ConfirmToken(token, api.SourceSystemShard)
	}
	return handler.node.ConfirmToken(token, api.SourceAnyShard)
}

// ListBulkRoutes returns the method and the path of each route that confirms its token.
func ListBulkRoutes() (routes []string) {
	for path, routesByMethod := range bulkRoutes {
		for method := range routesByMethod {
			routes = append(routes, method+" "+path)
		}
	}
	return routes
}
