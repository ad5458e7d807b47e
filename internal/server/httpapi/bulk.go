package httpapi

import (
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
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
	serve      func(*publicHandler, *request, wire.Token, *queryParameters) response
}

// bulkRoutes is indexed by path, then by method.
var bulkRoutes = map[string]map[string]bulkRoute{
	publicapi.ShardsPath:  {http.MethodGet: {"other", listRoles, nil, (*publicHandler).serveShards}},
	publicapi.KeysPath:    {http.MethodGet: {"list", listRoles, []string{"prefix", "after", "limit"}, (*publicHandler).serveKeys}},
	publicapi.ScanPath:    {http.MethodGet: {"scan", listRoles, []string{"shard", "prefix", "start", "limit", "values", "restore"}, (*publicHandler).serveScan}},
	publicapi.VersionPath: {http.MethodGet: {"scan", listRoles, []string{"shard"}, (*publicHandler).serveVersion}},
	publicapi.ImportPath:  {http.MethodPost: {"import", wire.RoleWrite, []string{"if_absent", "max_version", "id", "cancel", "key", "restore", "delete", "run", "fence"}, (*publicHandler).serveImport}},
	publicapi.RunPath: {
		http.MethodGet:  {"other", wire.RoleWrite, runParameters, (*publicHandler).serveRun},
		http.MethodPost: {"other", wire.RoleWrite, append([]string{"action"}, runParameters...), (*publicHandler).serveRun},
	},
	publicapi.RestorePath: {
		http.MethodGet:  {"other", wire.RoleAdmin, nil, (*publicHandler).serveRestoreRun},
		http.MethodPost: {"other", wire.RoleAdmin, []string{"generation", "time", "id", "job", "phase", "previous", "delete_extra_keys"}, (*publicHandler).serveUpdateRestoreRun},
	},
	publicapi.SalvagePath: {
		http.MethodGet:  {"other", wire.RoleAdmin, []string{"shard", "start"}, (*publicHandler).serveLossCheck},
		http.MethodPost: {"other", wire.RoleAdmin, []string{"shard", "start", "generation", "time"}, (*publicHandler).serveSalvage},
	},
	publicapi.GenerationPath: {
		http.MethodGet:  {"other", wire.RoleAdmin | wire.RoleBackup, []string{"shard"}, (*publicHandler).serveGeneration},
		http.MethodPost: {"other", wire.RoleAdmin, []string{"shard", "generation", "time", "restore"}, (*publicHandler).serveStartGeneration},
	},
}

// serveBulkRoute also returns the name of the operation, for metrics.
func (handler *publicHandler) serveBulkRoute(routes map[string]bulkRoute, request *request, queryText []byte) (string, response) {
	route, exists := routes[request.method]
	if !exists {
		return "other", newMethodNotAllowedResponse(strings.Join(slices.Sorted(maps.Keys(routes)), ", ") + ", OPTIONS")
	}
	token, problem := handler.authorizer.authorizeRequest(request, route.roles)
	if problem != nil {
		return route.operation, newProblemResponse(problem)
	}
	if err := handler.node.confirmBulkToken(token, route.roles); err != nil {
		return route.operation, newProblemResponse(getProblem(err))
	}
	query := parseQueryParameters(string(queryText), route.parameters)
	if query.problem != nil {
		return route.operation, newProblemResponse(query.problem)
	}
	return route.operation, route.serve(handler, request, token, query)
}

// serveShards handles GET /v1/shards.
func (handler *publicHandler) serveShards(_ *request, token wire.Token, _ *queryParameters) response {
	status, err := handler.node.getCachedStatus()
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	return newJSONResponse(publicapi.ShardsResponse{
		ClusterID: hex.EncodeToString(status.ClusterID[:]), ShardCount: status.ShardCount, TokenPrefix: []byte(token.Prefix),
	})
}

func (handler *publicHandler) getShardParameter(query *queryParameters) wire.ShardID {
	status, err := handler.node.getCachedStatus()
	if err != nil {
		query.recordProblem(getProblem(err))
	}
	return wire.ShardID(query.getPositiveInteger("shard", int64(status.ShardCount)))
}
