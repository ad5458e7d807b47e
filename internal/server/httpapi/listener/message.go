package listener

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Handler is the logic behind a listener.
type Handler interface {
	ServeRequest(request *Request) Response
}

// Request is independent of the server library. Its slices are valid only until the handler returns.
type Request struct {
	Origin
	Method string
	// Target is the request target exactly as it was received.
	Target  []byte
	Headers HeaderReader
	// ContentLength is negative if the length is unknown.
	ContentLength int
	// hasInvalidLength means that Content-Length is malformed, or contradicts the framing.
	hasInvalidLength bool
	Body             io.Reader
	// IsBodyWithheld means that the client waits for 100 Continue. A handler that needs the body returns
	// that status, and is called again with IsContinued.
	IsBodyWithheld, IsContinued bool
	// IsRefused means that the node has no time for the request. A route that costs more than a refusal must refuse it.
	IsRefused bool
	// isBodyRead is set by ReadBody.
	isBodyRead bool
}

// HeaderReader gives the header fields of a request.
type HeaderReader interface {
	// GetHeader joins repeated fields with commas (RFC 9110, section 5.3).
	GetHeader(name string) (value []byte, isPresent bool)
}

// Response is independent of the server library.
type Response struct {
	Status      int
	ContentType string
	// Version is the ETag, unless it is zero.
	Version wire.Version
	Body    []byte
	// BodyStream, unless nil, replaces body with one of unknown length. It must be a JSON object, which shows a truncation.
	BodyStream io.Reader
	// OmittedBodySize is the Content-Length of a response to HEAD that has no body.
	OmittedBodySize int
	// DecodedBodySize, unless zero, is the length of body before its Content-Encoding.
	DecodedBodySize int
	ExtraHeaders    []Header
	// OnSent, unless nil, is called once the body is no longer in use.
	OnSent func()
}

// Header is one field of a response.
type Header struct{ Name, Value string }

// visitHeaders passes every header other than Content-Length and Date to set.
func (response *Response) visitHeaders(set func(name, value string)) {
	if response.ContentType != "" {
		set("Content-Type", response.ContentType)
	}
	if response.Version != 0 {
		var buffer [24]byte
		set("ETag", string(publicapi.AppendETag(buffer[:0], uint64(response.Version))))
	}
	if response.ContentType != "" && response.BodyStream == nil {
		set(publicapi.SizeHeader, strconv.Itoa(cmp.Or(response.DecodedBodySize, response.OmittedBodySize, len(response.Body))))
	}
	set("Cache-Control", "private, no-cache")
	set("X-Content-Type-Options", "nosniff")
	// A wildcard is safe because tokens are never cookies: a browser adds no credential by itself.
	set("Access-Control-Allow-Origin", "*")
	set("Access-Control-Expose-Headers", "ETag, Retry-After, *")
	for _, extra := range response.ExtraHeaders {
		set(extra.Name, extra.Value)
	}
}

func (response *Response) formatContentLength() string {
	return strconv.Itoa(max(len(response.Body), response.OmittedBodySize))
}

// NewJSONResponse returns document with status 200.
func NewJSONResponse(document any) Response {
	body, err := json.Marshal(document)
	if err != nil {
		return NewProblemResponse(publicapi.ErrInternal)
	}
	return Response{Status: http.StatusOK, ContentType: "application/json", Body: append(body, '\n')}
}

// overloadedBody is encoded only once, because a flooded node sends little else.
var overloadedBody = encodeProblem(publicapi.ErrOverloaded)

func encodeProblem(problem *publicapi.Problem) []byte {
	// A struct of strings and integers always encodes.
	body, _ := json.Marshal(problem)
	return append(body, '\n')
}

// NewProblemResponse returns problem with its status and headers.
func NewProblemResponse(problem *publicapi.Problem) Response {
	result := Response{Status: problem.Status, ContentType: publicapi.ProblemContentType, Body: overloadedBody}
	if problem != publicapi.ErrOverloaded {
		result.Body = encodeProblem(problem)
	}
	result.ExtraHeaders = append(make([]Header, 0, 2), Header{publicapi.ProblemHeader, problem.Type})
	switch problem.Type {
	case publicapi.ErrOverloaded.Type, publicapi.ErrRateLimited.Type, publicapi.ErrShardFull.Type, publicapi.ErrTooManyImports.Type:
		result.ExtraHeaders = append(result.ExtraHeaders, Header{"Retry-After", "1"})
	case publicapi.ErrUnauthenticated.Type:
		result.ExtraHeaders = append(result.ExtraHeaders, Header{"WWW-Authenticate", `Bearer realm="shiftkv"`})
	}
	return result
}

// NewMethodNotAllowedResponse takes allowedMethods as a comma-separated list.
func NewMethodNotAllowedResponse(allowedMethods string) Response {
	result := NewProblemResponse(publicapi.ErrMethodNotAllowed.WithDetail("the allowed methods are %s", allowedMethods))
	result.ExtraHeaders = append(result.ExtraHeaders, Header{"Allow", allowedMethods})
	return result
}

// SplitTarget returns the path and the query of a request target, neither decoded nor cleaned. The query
// is nil if and only if the target has no "?".
func SplitTarget(target []byte) (path, query []byte) {
	path, query, _ = bytes.Cut(target, []byte("?"))
	if bytes.HasPrefix(path, []byte("/")) {
		return path, query
	}
	// A server must accept the absolute form too (RFC 9112, section 3.2.2).
	_, authorityAndPath, _ := bytes.Cut(path, []byte("://"))
	if index := bytes.IndexByte(authorityAndPath, '/'); index >= 0 {
		return authorityAndPath[index:], query
	}
	return nil, query
}
