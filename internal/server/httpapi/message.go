package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// handler is the logic behind a listener.
type handler interface {
	serveRequest(request *request) response
}

// request is independent of the server library. Its slices are valid only until the handler returns.
type request struct {
	origin
	method string
	// target is the request target exactly as it was received.
	target  []byte
	headers headerReader
	// contentLength is negative if the length is unknown.
	contentLength int
	// hasInvalidLength means that Content-Length is malformed, or contradicts the framing.
	hasInvalidLength bool
	body             io.Reader
	// isBodyWithheld means that the client waits for 100 Continue. A handler that needs the body returns
	// that status, and is called again with isContinued.
	isBodyWithheld, isContinued bool
	// isRefused means that the node has no time for the request. A route that costs more than a refusal must refuse it.
	isRefused bool
	// isBodyRead is set by readBody.
	isBodyRead bool
}

type headerReader interface {
	// getHeader joins repeated fields with commas (RFC 9110, section 5.3).
	getHeader(name string) (value []byte, isPresent bool)
}

// response is independent of the server library.
type response struct {
	status      int
	contentType string
	// version is the ETag, unless it is zero.
	version wire.Version
	body    []byte
	// bodyStream, unless nil, replaces body with one of unknown length. It must be a JSON object, which shows a truncation.
	bodyStream io.Reader
	// omittedBodySize is the Content-Length of a response to HEAD that has no body.
	omittedBodySize int
	// decodedBodySize, unless zero, is the length of body before its Content-Encoding.
	decodedBodySize int
	extraHeaders    []header
	// onSent, unless nil, is called once the body is no longer in use.
	onSent func()
}

type header struct{ name, value string }

// visitHeaders passes every header other than Content-Length and Date to set.
func (response *response) visitHeaders(set func(name, value string)) {
	if response.contentType != "" {
		set("Content-Type", response.contentType)
	}
	if response.version != 0 {
		var buffer [24]byte
		set("ETag", string(publicapi.AppendETag(buffer[:0], uint64(response.version))))
	}
	if response.contentType != "" && response.bodyStream == nil {
		set(publicapi.SizeHeader, strconv.Itoa(cmp.Or(response.decodedBodySize, response.omittedBodySize, len(response.body))))
	}
	set("Cache-Control", "private, no-cache")
	set("X-Content-Type-Options", "nosniff")
	// A wildcard is safe because tokens are never cookies: a browser adds no credential by itself.
	set("Access-Control-Allow-Origin", "*")
	set("Access-Control-Expose-Headers", "ETag, Retry-After, *")
	for _, extra := range response.extraHeaders {
		set(extra.name, extra.value)
	}
}

func (response *response) formatContentLength() string {
	return strconv.Itoa(max(len(response.body), response.omittedBodySize))
}

func newJSONResponse(document any) response {
	body, err := json.Marshal(document)
	if err != nil {
		return newProblemResponse(publicapi.ErrInternal)
	}
	return response{status: http.StatusOK, contentType: "application/json", body: append(body, '\n')}
}

// overloadedBody is encoded only once, because a flooded node sends little else.
var overloadedBody = encodeProblem(publicapi.ErrOverloaded)

func encodeProblem(problem *publicapi.Problem) []byte {
	// A struct of strings and integers always encodes.
	body, _ := json.Marshal(problem)
	return append(body, '\n')
}

func newProblemResponse(problem *publicapi.Problem) response {
	result := response{status: problem.Status, contentType: publicapi.ProblemContentType, body: overloadedBody}
	if problem != publicapi.ErrOverloaded {
		result.body = encodeProblem(problem)
	}
	result.extraHeaders = append(make([]header, 0, 2), header{publicapi.ProblemHeader, problem.Type})
	switch problem.Type {
	case publicapi.ErrOverloaded.Type, publicapi.ErrRateLimited.Type, publicapi.ErrShardFull.Type:
		result.extraHeaders = append(result.extraHeaders, header{"Retry-After", "1"})
	case publicapi.ErrUnauthenticated.Type:
		result.extraHeaders = append(result.extraHeaders, header{"WWW-Authenticate", `Bearer realm="shiftkv"`})
	}
	return result
}

func newMethodNotAllowedResponse(allowedMethods string) response {
	result := newProblemResponse(publicapi.ErrMethodNotAllowed.WithDetail("the allowed methods are %s", allowedMethods))
	result.extraHeaders = append(result.extraHeaders, header{"Allow", allowedMethods})
	return result
}

// getProblem translates an error of api.Operations. It drops the error's text, which could name a node.
func getProblem(err error) *publicapi.Problem {
	switch {
	case errors.Is(err, api.ErrOverloaded):
		return publicapi.ErrOverloaded
	case errors.Is(err, api.ErrShardFull):
		return publicapi.ErrShardFull
	case errors.Is(err, api.ErrDiskFull):
		return publicapi.ErrDiskFull
	case errors.Is(err, api.ErrUnauthenticated):
		return publicapi.ErrUnauthenticated
	case errors.Is(err, api.ErrForbidden):
		return publicapi.ErrForbidden
	case errors.Is(err, api.ErrPreconditionFailed):
		return publicapi.ErrPreconditionFailed
	case errors.Is(err, api.ErrWriteCancelled):
		return publicapi.ErrWriteCancelled
	case errors.Is(err, api.ErrWriteIDReused):
		return publicapi.ErrWriteIDReused
	case errors.Is(err, api.ErrWriteIDExpired):
		return publicapi.ErrWriteIDExpired
	case errors.Is(err, api.ErrWriteIDInFuture):
		return publicapi.ErrInvalidWriteID.WithDetail("%v", api.ErrWriteIDInFuture)
	case errors.Is(err, api.ErrRestoring):
		return publicapi.ErrUnavailable.WithDetail("a restore of the shard is not complete")
	case errors.Is(err, api.ErrImportRefused):
		return publicapi.ErrImportEnded.WithDetail("%v", err)
	case errors.Is(err, api.ErrRestoreEnded):
		return publicapi.ErrPreconditionFailed.WithDetail("%v", api.ErrRestoreEnded)
	case errors.Is(err, api.ErrNoClusterTime):
		return publicapi.ErrUnavailable.WithDetail("no majority of the nodes reported the same time: check their clocks and connections")
	default:
		return publicapi.ErrUnavailable
	}
}
