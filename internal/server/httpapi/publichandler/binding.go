package publichandler

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// headerParameters matches the query parameters that replace headers, which would cost a browser a CORS preflight, and
// which a proxy may remove. They lead the query, so that they are never an unencoded part of a key.
var headerParameters = regexp.MustCompile(`^(?:request_id=([\w-]{1,64})(?:&|$))?(?:attempt=(hedge|retry)(?:&|$))?(?:known_version=(\d{1,20})(?:&|$))?(?:write_id=([^&]*)(?:&|$))?`)

// routeBoundRequest refuses a request for another cluster, or for a retired one.
func (handler *Handler) routeBoundRequest(request *listener.Request) (operation string, result listener.Response) {
	if expected, isPresent := request.Headers.GetHeader(publicapi.ClusterIDHeader); isPresent && !isSameClusterID(expected, handler.node.ClusterID) {
		return "other", newWrongClusterResponse(request, publicapi.ErrWrongCluster.WithDetail("this node belongs to cluster %s", handler.node.ClusterID))
	}
	if retired := handler.retirement.Load(); retired != nil && !isServedAfterRetirement(request) {
		return "other", newWrongClusterResponse(request, retired.problem)
	}
	return handler.routeRequest(request)
}

func isSameClusterID(expected []byte, clusterID string) bool {
	return string(expected) == clusterID || bytes.EqualFold(expected, []byte(clusterID))
}

func newWrongClusterResponse(request *listener.Request, problem *publicapi.Problem) listener.Response {
	if request.Method != http.MethodPut && request.Method != http.MethodDelete {
		return listener.NewProblemResponse(problem)
	}
	return newWriteProblemResponse(problem, getEchoedWriteID(request), api.OutcomeNotAttempted)
}

func moveParametersToHeaders(request *listener.Request) {
	path, query := listener.SplitTarget(request.Target)
	if len(query) == 0 || bytes.HasPrefix(query, []byte("key=")) || bytes.HasPrefix(path, []byte(publicapi.KeyValuePath+"/")) {
		return
	}
	if match := headerParameters.FindSubmatch(query); len(match[0]) > 0 {
		request.Target = slices.Concat(path, []byte("?"), query[len(match[0]):])
		request.Headers = parameterHeaders{HeaderReader: request.Headers, requestID: match[1], attemptKind: match[2], knownVersion: match[3], writeID: match[4]}
	}
}

// parameterHeaders overrides headers with the values of headerParameters.
type parameterHeaders struct {
	listener.HeaderReader
	requestID, attemptKind, knownVersion, writeID []byte
}

func (headers parameterHeaders) GetHeader(name string) ([]byte, bool) {
	switch {
	case name == publicapi.RequestIDHeader && headers.requestID != nil:
		return headers.requestID, true
	case name == publicapi.AttemptHeader && headers.attemptKind != nil:
		return headers.attemptKind, true
	case name == publicapi.WriteIDCopyHeader && headers.writeID != nil:
		return headers.writeID, true
	case name == "If-None-Match" && headers.knownVersion != nil:
		// The parameter counts as a further field, because dropping the header's condition could overwrite a key.
		tags, _ := headers.HeaderReader.GetHeader(name)
		return slices.Concat(tags, []byte(`,"`), headers.knownVersion, []byte(`"`)), true
	default:
		return headers.HeaderReader.GetHeader(name)
	}
}
