package httpapi

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// headerParameters matches the query parameters that replace headers, which would cost a browser a CORS preflight.
// They lead the query, so that they are never an unencoded part of a key.
var headerParameters = regexp.MustCompile(`^(?:request_id=([\w-]{1,64})(?:&|$))?(?:attempt=(hedge|retry)(?:&|$))?(?:known_version=(\d{1,20})(?:&|$))?`)

// routeBoundRequest refuses a request for another cluster, and names the cluster and the request in the response.
func (handler *publicHandler) routeBoundRequest(request *request) (operation string, result response) {
	moveParametersToHeaders(request)
	if expected, isPresent := request.headers.getHeader(publicapi.ClusterIDHeader); isPresent && !bytes.EqualFold(expected, []byte(handler.node.clusterID)) {
		operation, result = "other", newWrongClusterResponse(request, handler.node.clusterID)
	} else if !handler.admitAttempt(request) {
		operation, result = "other", newProblemResponse(publicapi.ErrHedgeDeclined)
	} else {
		operation, result = handler.routeRequest(request)
	}
	result.extraHeaders = append(slices.Grow(result.extraHeaders, 2), header{publicapi.ClusterIDHeader, handler.node.clusterID})
	if requestID, isPresent := request.headers.getHeader(publicapi.RequestIDHeader); isPresent {
		result.extraHeaders = append(result.extraHeaders, header{publicapi.RequestIDHeader, string(requestID)})
	}
	return operation, result
}

func newWrongClusterResponse(request *request, clusterID string) response {
	problem := publicapi.ErrWrongCluster.WithDetail("this node belongs to cluster %s", clusterID)
	if request.method != http.MethodPut && request.method != http.MethodDelete {
		return newProblemResponse(problem)
	}
	writeID, _ := request.getWriteIDText()
	return newWriteProblemResponse(problem, string(writeID[:min(len(writeID), maxEchoedWriteIDSize)]), api.OutcomeNotAttempted)
}

func moveParametersToHeaders(request *request) {
	path, query := splitTarget(request.target)
	if len(query) == 0 || bytes.HasPrefix(query, []byte("key=")) || bytes.HasPrefix(path, []byte(publicapi.KeyValuePath+"/")) {
		return
	}
	if match := headerParameters.FindSubmatch(query); len(match[0]) > 0 {
		request.target = slices.Concat(path, []byte("?"), query[len(match[0]):])
		request.headers = parameterHeaders{headerReader: request.headers, requestID: match[1], attemptKind: match[2], knownVersion: match[3]}
	}
}

// parameterHeaders overrides headers with the values of headerParameters.
type parameterHeaders struct {
	headerReader
	requestID, attemptKind, knownVersion []byte
}

func (headers parameterHeaders) getHeader(name string) ([]byte, bool) {
	switch {
	case name == publicapi.RequestIDHeader && headers.requestID != nil:
		return headers.requestID, true
	case name == publicapi.AttemptHeader && headers.attemptKind != nil:
		return headers.attemptKind, true
	case name == "If-None-Match" && headers.knownVersion != nil:
		// The parameter counts as a further field, because dropping the header's condition could overwrite a key.
		tags, _ := headers.headerReader.getHeader(name)
		return slices.Concat(tags, []byte(`,"`), headers.knownVersion, []byte(`"`)), true
	default:
		return headers.headerReader.getHeader(name)
	}
}
