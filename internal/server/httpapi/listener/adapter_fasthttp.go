package listener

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

// FastHTTPAdapter serves HTTP/1.1 connections. Reading a request, running the handler and writing the
// response all happen on the connection's goroutine.
type FastHTTPAdapter struct {
	handler     Handler
	server      *fasthttp.Server
	readRefusal *ReadRefusal
}

// NewFastHTTPAdapter returns an adapter that answers with refusal while no read slot is free.
func NewFastHTTPAdapter(handler Handler, refusal *ReadRefusal, logger *slog.Logger) *FastHTTPAdapter {
	adapter := &FastHTTPAdapter{handler: handler, readRefusal: refusal}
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

// ServeConnection returns when stream, a Connection or a TLS stream over one, is closed.
func (adapter *FastHTTPAdapter) ServeConnection(stream net.Conn) {
	wrapper := &sheddingStream{Conn: stream, connection: getConnection(stream), refusal: adapter.readRefusal, isBetweenRequests: true}
	// An error means that the client went away or has been sent an error response.
	_ = adapter.server.ServeConn(wrapper)
}

func (adapter *FastHTTPAdapter) serveRequest(ctx *fasthttp.RequestCtx, isBodyWithheld bool) (status int) {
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
	request := Request{
		Origin:         Origin{Connection: connection, ArrivedAt: time.Now()},
		Method:         string(ctx.Method()),
		Target:         ctx.Request.Header.RequestURI(),
		Headers:        fastHTTPHeaders{&ctx.Request.Header},
		ContentLength:  ctx.Request.Header.ContentLength(),
		Body:           ctx.RequestBodyStream(),
		IsBodyWithheld: isBodyWithheld,
		IsContinued:    isContinued,
	}
	// fasthttp uses -1 for a chunked body, and -2 for a request with no framing header and thus no body.
	if request.ContentLength < -1 || request.ContentLength == 0 {
		request.ContentLength, request.Body = 0, http.NoBody
	}
	response := adapter.handler.ServeRequest(&request)
	if response.Status == http.StatusContinue {
		renewWriteDeadline(ctx)
		return response.Status
	}
	connection.onResponseSent = response.OnSent
	if request.hasUnreadBody() {
		connection.hasUnreadInput.Store(true)
	}
	if request.hasUnreadBody() || connection.table.isDraining.Load() {
		ctx.SetConnectionClose()
	}
	encodeFastHTTPResponse(&response, &ctx.Response)
	return response.Status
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
func finishFastHTTPRequest(connection *Connection) {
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
	response := NewProblemResponse(problem)
	encodeFastHTTPResponse(&response, &ctx.Response)
}

// renewWriteDeadline precedes 100 Continue and a parse error. fasthttp renews the deadline only after its main
// handler, so it has expired on a connection that was idle.
func renewWriteDeadline(ctx *fasthttp.RequestCtx) {
	// An error means a closed socket.
	_ = ctx.Conn().SetWriteDeadline(time.Now().Add(transferTimeout))
}

func encodeFastHTTPResponse(response *Response, encoded *fasthttp.Response) {
	encoded.SetStatusCode(response.Status)
	// Normalization would spell ETag as Etag.
	encoded.Header.DisableNormalizing()
	response.visitHeaders(encoded.Header.Add)
	if response.BodyStream != nil {
		encoded.SetBodyStream(response.BodyStream, -1)
		return
	}
	encoded.SetBodyRaw(response.Body)
	encoded.Header.SetContentLength(max(len(response.Body), response.OmittedBodySize))
}

// formatConnectionRefusal returns the response to a connection that exceeds the limit.
func formatConnectionRefusal() []byte {
	return formatRefusal(publicapi.ErrOverloaded.WithDetail("the node has too many connections"), Header{"Connection", "close"})
}

// formatRefusal returns an HTTP/1.1 response with problem, whose status must be 503.
func formatRefusal(problem *publicapi.Problem, extraHeaders ...Header) []byte {
	response := NewProblemResponse(problem)
	response.ExtraHeaders = append(response.ExtraHeaders, extraHeaders...)
	var encoded bytes.Buffer
	encoded.WriteString("HTTP/1.1 503 Service Unavailable\r\nContent-Length: " + response.formatContentLength() + "\r\n")
	response.visitHeaders(func(name, value string) { encoded.WriteString(name + ": " + value + "\r\n") })
	encoded.WriteString("\r\n")
	encoded.Write(response.Body)
	return encoded.Bytes()
}

type fastHTTPHeaders struct{ header *fasthttp.RequestHeader }

func (headers fastHTTPHeaders) GetHeader(name string) ([]byte, bool) {
	values := headers.header.PeekAll(name)
	if len(values) == 1 {
		return values[0], true
	}
	return bytes.Join(values, []byte(", ")), len(values) > 0
}
