package httpapi

import (
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

// listRoles may enumerate the keys within their token's prefix.
const listRoles = wire.RoleWrite | wire.RoleAdmin | wire.RoleBackup

// bulkRoute is a route of the public listener that needs a token, and takes only known query parameters.
type bulkRoute struct {
	method string
	// operation labels the metrics.
	operation string
	// roles are the roles of which a token needs one.
	roles      wire.Roles
	parameters []string
	serve      func(*publicHandler, *request, wire.Token, queryParameters) response
}

var bulkRoutes = map[string]bulkRoute{
	protocol.ShardsPath: {http.MethodGet, "other", listRoles, nil, (*publicHandler).serveShards},
	protocol.ImportPath: {http.MethodPost, "import", wire.RoleWrite, []string{"if_absent"}, (*publicHandler).serveImport},
}

func (handler *publicHandler) serveBulkRoute(route bulkRoute, request *request, query []byte) response {
	if request.method != route.method {
		return newMethodNotAllowedResponse(route.method + ", OPTIONS")
	}
	token, problem := handler.authorizer.authorizeRequest(request, route.roles)
	if problem != nil {
		return newProblemResponse(problem)
	}
	parameters, problem := parseQueryParameters(string(query), route.parameters)
	if problem != nil {
		return newProblemResponse(problem)
	}
	return route.serve(handler, request, token, parameters)
}

// serveShards handles GET /v1/shards.
func (handler *publicHandler) serveShards(*request, wire.Token, queryParameters) response {
	status, err := handler.node.getCachedStatus()
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	return newJSONResponse(protocol.ShardsResponse{ClusterID: hex.EncodeToString(status.ClusterID[:]), ShardCount: status.ShardCount})
}

// queryParameters has at most one value for each name. An empty value is the same as none.
type queryParameters struct{ url.Values }

// parseQueryParameters rejects a name that is not in names: ignoring a misspelled if_absent would overwrite keys.
func parseQueryParameters(query string, names []string) (queryParameters, *protocol.Problem) {
	values, err := url.ParseQuery(query)
	if err != nil {
		return queryParameters{}, protocol.ErrMalformedRequest.WithDetail("the query is not valid form encoding")
	}
	for name := range values {
		if !slices.Contains(names, name) || len(values[name]) > 1 {
			return queryParameters{}, protocol.ErrMalformedRequest.WithDetail("the parameter %.64q is unknown or repeated; the parameters are %q", name, names)
		}
	}
	return queryParameters{values}, nil
}

func (query queryParameters) getBoolean(name string) (bool, *protocol.Problem) {
	text := query.Get(name)
	value, err := strconv.ParseBool(text)
	if err != nil && query.Has(name) {
		return false, protocol.ErrMalformedRequest.WithDetail("%s must be true or false", name)
	}
	return value, nil
}
