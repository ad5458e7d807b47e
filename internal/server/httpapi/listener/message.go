package listener

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Handler is the logic behind a listener.
type Handler interface {
	ServeRequest(request *Request) Response
}

// PendingResponse is a response that waits for the node. Nothing happens to it before Config.StartResponses.
type PendingResponse interface {
	// FinishResponse is called once, after Request.OnReady. It must not block.
	FinishResponse() Response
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
	// OnReady, unless nil, forbids the handler to block, and to keep the request. It is set only if IsKeyRead. A handler that
	// must wait returns Response.Pending, and later calls OnReady once, on any goroutine. OnReady does not block.
	OnReady func()
	// Cancelled, unless nil, is closed when the client has left. Over HTTP/1.1, that shows only after the body was read.
	Cancelled <-chan struct{}
	// isBodyRead is set by ReadBody.
	isBodyRead bool
	// kernelWait is the time by which AdmitRequest has moved ArrivedAt.
	kernelWait time.Duration
}

// HeaderReader gives the header fields of a request.
type HeaderReader interface {
	// GetHeader takes a name in canonical form, such as If-Match. It joins repeated fields with commas (RFC 9110, section 5.3).
	GetHeader(name string) (value []byte, isPresent bool)
}

// Response is independent of the server library.
type Response struct {
	// Pending, unless nil, replaces all other fields.
	Pending     PendingResponse
	Status      int
	ContentType string
	// Version is the ETag, unless it is zero.
	Version wire.Version
	Body    []byte
	// BodyStream, unless nil, replaces body with one of unknown length. It must be a JSON object, which shows a truncation.
	BodyStream io.Reader
	// Events, unless nil, replaces body with one that lasts for minutes. An HTTP/1.1 connection ends with it.
	Events EventSource
	// OmittedBodySize is the Content-Length of a response to HEAD that has no body.
	OmittedBodySize int
	// DecodedBodySize, unless zero, is the length of body before its Content-Encoding.
	DecodedBodySize int
	// ExtraHeaders may be shared with other responses, so it is only ever appended to.
	ExtraHeaders []Header
	// ClusterID and RequestID, unless empty, are the values of their headers.
	ClusterID, RequestID string
	// ClosesConnection ends the connection after this response, or with HTTP/2 after its open streams.
	ClosesConnection bool
	// OnSent, unless nil, is called once the body is no longer in use.
	OnSent func()
}

func (response *Response) reportSent() {
	if response.OnSent != nil {
		response.OnSent()
	}
}

// Header is one field of a response.
type Header struct{ Name, Value string }

// appendFields appends the header fields in the syntax of HTTP/1.1, except Date and those of the connection.
func (response *Response) appendFields(encoded []byte) []byte {
	if response.ContentType != "" {
		encoded = appendField(encoded, "Content-Type", response.ContentType)
	}
	if response.Version != 0 {
		encoded = append(publicapi.AppendETag(append(encoded, "ETag: "...), uint64(response.Version)), "\r\n"...)
	}
	hasLength := response.BodyStream == nil && response.Events == nil
	if hasLength && response.Status != http.StatusNotModified && response.Status != http.StatusNoContent {
		encoded = appendSizeField(encoded, "Content-Length", max(len(response.Body), response.OmittedBodySize))
	}
	if hasLength && response.ContentType != "" {
		encoded = appendSizeField(encoded, publicapi.SizeHeader, cmp.Or(response.DecodedBodySize, response.OmittedBodySize, len(response.Body)))
	}
	// With no-cache, a browser would store the response, and reuse it without validation after a history navigation.
	// A wildcard origin is safe because tokens are never cookies: a browser adds no credential by itself.
	encoded = append(encoded, "Cache-Control: private, no-store\r\nX-Content-Type-Options: nosniff\r\n"+
		"Access-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: ETag, Retry-After, *\r\n"...)
	for _, extra := range response.ExtraHeaders {
		encoded = appendField(encoded, extra.Name, extra.Value)
	}
	if response.ClusterID != "" {
		encoded = appendField(encoded, publicapi.ClusterIDHeader, response.ClusterID)
	}
	if response.RequestID != "" {
		encoded = appendField(encoded, publicapi.RequestIDHeader, response.RequestID)
	}
	return encoded
}

// appendField omits a field whose value has a line break, which would end it early.
func appendField(encoded []byte, name, value string) []byte {
	if strings.IndexByte(value, '\n') >= 0 || strings.IndexByte(value, '\r') >= 0 {
		return encoded
	}
	return append(append(append(append(encoded, name...), ": "...), value...), "\r\n"...)
}

func appendSizeField(encoded []byte, name string, size int) []byte {
	return append(strconv.AppendInt(append(append(encoded, name...), ": "...), int64(size), 10), "\r\n"...)
}

// NewJSONResponse returns document with status 200.
func NewJSONResponse(document any) Response {
	body, err := json.Marshal(document)
	if err != nil {
		return NewProblemResponse(publicapi.ErrInternal)
	}
	return Response{Status: http.StatusOK, ContentType: "application/json", Body: append(body, '\n')}
}

// The responses that a flood can ask for are encoded only once.
var (
	overloadedResponse  = encodeProblemResponse(publicapi.ErrOverloaded)
	keyNotFoundResponse = encodeProblemResponse(publicapi.ErrKeyNotFound)
)

// NewProblemResponse returns problem with its status and headers.
func NewProblemResponse(problem *publicapi.Problem) Response {
	switch problem {
	case publicapi.ErrOverloaded:
		return overloadedResponse
	case publicapi.ErrKeyNotFound:
		return keyNotFoundResponse
	default:
		return encodeProblemResponse(problem)
	}
}

func encodeProblemResponse(problem *publicapi.Problem) Response {
	// A struct of strings and integers always encodes.
	body, _ := json.Marshal(problem)
	result := Response{Status: problem.Status, ContentType: publicapi.ProblemContentType, Body: append(body, '\n')}
	result.ExtraHeaders = []Header{{publicapi.ProblemHeader, problem.Type}}
	switch problem.Type {
	case publicapi.ErrOverloaded.Type, publicapi.ErrRateLimited.Type, publicapi.ErrShardFull.Type, publicapi.ErrTooManyImports.Type:
		result.ExtraHeaders = append(result.ExtraHeaders, Header{"Retry-After", "1"})
	case publicapi.ErrUnauthenticated.Type:
		result.ExtraHeaders = append(result.ExtraHeaders, Header{"WWW-Authenticate", `Bearer realm="shiftkv"`})
	}
	result.ExtraHeaders = slices.Clip(result.ExtraHeaders)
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
