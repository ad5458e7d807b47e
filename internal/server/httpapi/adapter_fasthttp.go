package httpapi

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// fastHTTPAdapter serves HTTP/1.1 connections. Reading a request, running the handler and writing the
// response all happen on the connection's goroutine.
type fastHTTPAdapter struct {
	handler     handler
	server      *fasthttp.Server
	readRefusal *readRefusal
}

func newFastHTTPAdapter(handler handler, refusal *readRefusal, logger *slog.Logger) *fastHTTPAdapter {
	adapter := &fastHTTPAdapter{handler: handler, readRefusal: refusal}
	adapter.server = &fasthttp.Server{
		Handler:       func(ctx *fasthttp.RequestCtx) { adapter.serveRequest(ctx, false) },
		ExpectHandler: func(ctx *fasthttp.RequestCtx) int { return adapter.serveRequest(ctx, true) },
		ErrorHandler:  serveParseError,
		ConnState: func(stream net.Conn, state fasthttp.ConnState) {
			if wrapper, isWrapper := stream.(*sheddingStream); isWrapper && state != fasthttp.StateNew {
				wrapper.isBetweenRequests = state == fasthttp.StateIdle
			}
			if state == fasthttp.StateIdle || state == fasthttp.StateClosed {
				finishFastHTTPRequest(getConnection(stream))
			}
		},
		Logger:         slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ReadBufferSize: maxHeaderSize,
		// A 1 KB value and its headers fit into one write.
		WriteBufferSize: 2 << 10,
		ReadTimeout:     transferTimeout,
		WriteTimeout:    transferTimeout,
		IdleTimeout:     idleTimeout,
		// With streaming, this only limits what is read before the handler has checked the token.
		StreamRequestBody:            true,
		MaxRequestBodySize:           1,
		DisablePreParseMultipartForm: true,
		// Without this, a parse error quotes the request, which may contain a token.
		SecureErrorLogMessage: true,
		NoDefaultServerHeader: true,
		NoDefaultContentType:  true,
	}
	return adapter
}

func (adapter *fastHTTPAdapter) serveConnection(stream net.Conn) {
	wrapper := &sheddingStream{Conn: stream, connection: getConnection(stream), refusal: adapter.readRefusal, isBetweenRequests: true}
	// An error means that the client went away or has been sent an error response.
	_ = adapter.server.ServeConn(wrapper)
}

func (adapter *fastHTTPAdapter) serveRequest(ctx *fasthttp.RequestCtx, isBodyWithheld bool) (status int) {
	connection := getConnection(ctx.Conn())
	isContinued := connection.requestCount.Load() > 0
	if !isContinued {
		connection.startRequest()
	}
	if hasAmbiguousFraming(&ctx.Request.Header) {
		serveParseError(ctx, errAmbiguousFraming)
		ctx.SetConnectionClose()
		return ctx.Response.StatusCode()
	}
	request := request{
		origin:         origin{connection: connection, arrivedAt: time.Now()},
		method:         string(ctx.Method()),
		target:         ctx.Request.Header.RequestURI(),
		headers:        fastHTTPHeaders{&ctx.Request.Header},
		contentLength:  ctx.Request.Header.ContentLength(),
		body:           ctx.RequestBodyStream(),
		isBodyWithheld: isBodyWithheld,
		isContinued:    isContinued,
	}
	// fasthttp uses -1 for a chunked body, and -2 for a request with no framing header and thus no body.
	if request.contentLength < -1 || request.contentLength == 0 {
		request.contentLength, request.body = 0, http.NoBody
	}
	response := adapter.handler.serveRequest(&request)
	if response.status == http.StatusContinue {
		renewWriteDeadline(ctx)
		return response.status
	}
	connection.onResponseSent = response.onSent
	if request.hasUnreadBody() {
		connection.hasUnreadInput.Store(true)
	}
	if request.hasUnreadBody() || connection.table.isDraining.Load() {
		ctx.SetConnectionClose()
	}
	encodeFastHTTPResponse(&response, &ctx.Response)
	return response.status
}

var errAmbiguousFraming = errors.New("the headers do not determine the length of the body")

// hasAmbiguousFraming detects the requests for which fasthttp could take a part of the body for the whole: one with
// "Transfer-Encoding: identity", one with both framing headers (RFC 9112, section 6.3), and an HTTP/1.0 upload
// with neither (RFC 1945, section 7.2.2). A GET has no body to lose.
func hasAmbiguousFraming(header *fasthttp.RequestHeader) bool {
	switch {
	case header.IsGet():
		return false
	case header.ContentLength() == -1:
		return hasRawHeader(header, "content-length:")
	case !header.IsHTTP11() && (header.IsPut() || header.IsPost()):
		return !hasRawHeader(header, "content-length:")
	default:
		return hasRawHeader(header, "transfer-encoding:")
	}
}

func hasRawHeader(header *fasthttp.RequestHeader, prefix string) bool {
	for line := range bytes.Lines(header.RawHeaders()) {
		if len(line) >= len(prefix) && bytes.EqualFold(line[:len(prefix)], []byte(prefix)) {
			return true
		}
	}
	return false
}

// finishFastHTTPRequest runs after the response has been written, or has failed to be.
func finishFastHTTPRequest(connection *connection) {
	if connection.requestCount.Load() == 0 {
		return
	}
	if connection.onResponseSent != nil {
		connection.onResponseSent()
		connection.onResponseSent = nil
	}
	connection.finishRequest()
	if connection.table.isDraining.Load() {
		_ = connection.Close()
	}
}

func serveParseError(ctx *fasthttp.RequestCtx, err error) {
	problem := getReceiveProblem(err)
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		problem = publicapi.ErrHeaderTooLarge.WithDetail("the limit is %d bytes", maxHeaderSize)
	}
	getConnection(ctx.Conn()).hasUnreadInput.Store(true)
	renewWriteDeadline(ctx)
	response := newProblemResponse(problem)
	encodeFastHTTPResponse(&response, &ctx.Response)
}

// renewWriteDeadline precedes 100 Continue and a parse error. fasthttp renews the deadline only after its main
// handler, so it has expired on a connection that was idle.
func renewWriteDeadline(ctx *fasthttp.RequestCtx) {
	// An error means a closed socket.
	_ = ctx.Conn().SetWriteDeadline(time.Now().Add(transferTimeout))
}

func encodeFastHTTPResponse(response *response, encoded *fasthttp.Response) {
	encoded.SetStatusCode(response.status)
	// Normalization would spell ETag as Etag.
	encoded.Header.DisableNormalizing()
	response.visitHeaders(encoded.Header.Add)
	if response.bodyStream != nil {
		encoded.SetBodyStream(response.bodyStream, -1)
		return
	}
	encoded.SetBodyRaw(response.body)
	encoded.Header.SetContentLength(max(len(response.body), response.omittedBodySize))
}

// formatConnectionRefusal returns the response to a connection that exceeds the limit.
func formatConnectionRefusal() []byte {
	return formatRefusal(publicapi.ErrOverloaded.WithDetail("the node has too many connections"), header{"Connection", "close"})
}

// formatRefusal returns an HTTP/1.1 response with problem, whose status must be 503.
func formatRefusal(problem *publicapi.Problem, extraHeaders ...header) []byte {
	response := newProblemResponse(problem)
	response.extraHeaders = append(response.extraHeaders, extraHeaders...)
	var encoded bytes.Buffer
	encoded.WriteString("HTTP/1.1 503 Service Unavailable\r\nContent-Length: " + response.formatContentLength() + "\r\n")
	response.visitHeaders(func(name, value string) { encoded.WriteString(name + ": " + value + "\r\n") })
	encoded.WriteString("\r\n")
	encoded.Write(response.body)
	return encoded.Bytes()
}

type fastHTTPHeaders struct{ header *fasthttp.RequestHeader }

func (headers fastHTTPHeaders) getHeader(name string) ([]byte, bool) {
	values := headers.header.PeekAll(name)
	if len(values) == 1 {
		return values[0], true
	}
	return bytes.Join(values, []byte(", ")), len(values) > 0
}
