package listener

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
)

// netHTTPAdapter serves HTTP/2 and HTTP/1.1 connections with net/http. It is the net.Listener of its own
// server, because net/http has no other way to take a connection that is already open.
type netHTTPAdapter struct {
	handler Handler
	server  *http.Server
	// http2Server replaces the copy in net/http, which accepts only a *tls.Conn, and so no http2Input.
	http2Server http2.Server //nolint:staticcheck // Its successor needs Go 1.27.
	address     net.Addr
	accepted    chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
	// streams counts the HTTP/2 requests in progress beyond the first of each connection.
	streams *admission.Pool[ClientAddress, *Connection]
}

// maxCoalescedBodySize is well below the window of any ordinary client, so such a body does not wait for one.
const maxCoalescedBodySize = 8 << 10

type connectionContextKey struct{}

func newNetHTTPAdapter(handler Handler, address net.Addr, streamCount int, logger *slog.Logger) *netHTTPAdapter {
	adapter := &netHTTPAdapter{handler: handler, address: address, accepted: make(chan net.Conn), closed: make(chan struct{})}
	adapter.streams = admission.NewPool[ClientAddress, *Connection](streamCount)
	adapter.server = &http.Server{
		// There is no ServeMux, which would clean paths.
		Handler:                      adapter,
		DisableGeneralOptionsHandler: true,
		ReadHeaderTimeout:            transferTimeout,
		ReadTimeout:                  transferTimeout,
		// This timeout starts before the handler runs.
		WriteTimeout: BackendTimeout + 2*transferTimeout,
		// expireIdleConnections applies idleTimeout. net/http restarts its own timer when an HTTP/2 connection
		// closes with open streams, and that timer keeps the connection's buffers and requests in memory.
		IdleTimeout:    -1,
		MaxHeaderBytes: maxHeaderSize,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreamsPerConnection,
			MaxReadFrameSize:              16 << 10,
			MaxReceiveBufferPerConnection: maxStreamsPerConnection * streamWindowSize,
			MaxReceiveBufferPerStream:     streamWindowSize,
			WriteByteTimeout:              transferTimeout,
		},
		ConnContext: func(ctx context.Context, stream net.Conn) context.Context {
			return context.WithValue(ctx, connectionContextKey{}, getConnection(stream))
		},
		ConnState: func(stream net.Conn, state http.ConnState) {
			// Shutdown waits 5 s for a connection that has sent nothing, so the table closes those.
			if state == http.StateActive {
				getConnection(stream).isDrainedByNetHTTP.Store(true)
			}
		},
	}
	// This makes Shutdown send GOAWAY frames. It fails only for a server with a TLS configuration.
	_ = http2.ConfigureServer(adapter.server, &adapter.http2Server) //nolint:staticcheck // As for http2Server.
	return adapter
}

func (adapter *netHTTPAdapter) serveHTTP2(stream *tls.Conn) {
	ctx := adapter.server.ConnContext(context.Background(), stream)
	adapter.http2Server.ServeConn(newHTTP2Input(stream), &http2.ServeConnOpts{Context: ctx, BaseConfig: adapter.server}) //nolint:staticcheck // As for http2Server.
}

func (adapter *netHTTPAdapter) serve() {
	// Accept fails only after Shutdown.
	_ = adapter.server.Serve(adapter)
}

func (adapter *netHTTPAdapter) serveConnection(stream net.Conn) {
	select {
	case adapter.accepted <- stream:
	case <-adapter.closed:
		_ = stream.Close()
	}
}

// Accept implements net.Listener.
func (adapter *netHTTPAdapter) Accept() (net.Conn, error) {
	select {
	case stream := <-adapter.accepted:
		return stream, nil
	case <-adapter.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (adapter *netHTTPAdapter) Close() error {
	adapter.closeOnce.Do(func() { close(adapter.closed) })
	return nil
}

// Addr implements net.Listener.
func (adapter *netHTTPAdapter) Addr() net.Addr { return adapter.address }

// ServeHTTP implements http.Handler. net/http sends 100 Continue by itself, on the first read of the body.
func (adapter *netHTTPAdapter) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	connection, _ := httpRequest.Context().Value(connectionContextKey{}).(*Connection)
	if connection.isHTTP2 {
		connection.unhandledStreamCount.Add(-1)
		if len(httpRequest.Trailer) > maxHeaderFieldCount {
			// A response could be blocked by the client's flow control, and would keep the fields in memory.
			panic(http.ErrAbortHandler)
		}
	}
	if source := adapter.serveRequest(writer, httpRequest, connection); source != nil {
		defer connection.eventResponseCount.Add(-1)
		// The stream has a timeout for each write. An error means that it is closed already.
		controller := http.NewResponseController(writer)
		_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
		serveEventStream(source, connection, eventSender{streamSender{writer, connection}}, httpRequest.Context().Done())
	}
}

// serveRequest returns the Response.Events that remain to be sent.
func (adapter *netHTTPAdapter) serveRequest(writer http.ResponseWriter, httpRequest *http.Request, connection *Connection) EventSource {
	isFirst := connection.startRequest() == 1
	defer connection.finishRequest()
	if !isFirst {
		if !adapter.streams.Acquire(connection.Client, connection, 1, 0) {
			connection.table.evictStalled(time.Now())
			// This resets the stream. An error response could itself be blocked by the client's flow control.
			panic(http.ErrAbortHandler)
		}
		defer adapter.streams.Release(connection.Client, connection, 1)
	}
	if httpRequest.ProtoMajor == 2 && (httpRequest.Method == http.MethodGet || httpRequest.Header["Authorization"] == nil) {
		// No route reads this body, and net/http would buffer a window of it.
		_ = httpRequest.Body.Close()
	}

	request := Request{
		Origin:           Origin{Connection: connection, ArrivedAt: time.Now()},
		Method:           httpRequest.Method,
		Target:           []byte(httpRequest.RequestURI),
		Headers:          NetHTTPHeaders(httpRequest.Header),
		ContentLength:    int(httpRequest.ContentLength),
		hasInvalidLength: hasInvalidLength(httpRequest),
		Body:             httpRequest.Body,
		Cancelled:        httpRequest.Context().Done(),
	}
	response := adapter.handler.ServeRequest(&request)
	defer response.reportSent()
	headers := writer.Header()
	for line := range strings.Lines(string(response.appendFields(make([]byte, 0, 512)))) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), ": ")
		headers[name] = []string{value}
	}
	if request.hasUnreadBody() && httpRequest.ProtoMajor == 1 {
		connection.hasUnreadInput.Store(true)
		headers.Set("Connection", "close")
	}
	// A browser waits for a free HTTP/2 stream instead of connecting again, and an event stream does not end. After a GOAWAY
	// frame, it keeps the open streams and sends its other requests on a new connection.
	hasOnlyEventStreams := response.Events != nil && connection.eventResponseCount.Add(1) >= maxStreamsPerConnection
	if response.ClosesConnection || hasOnlyEventStreams {
		headers.Set("Connection", "close")
	}
	writer.WriteHeader(response.Status)
	// net/http writes the HEADERS frame, the DATA frame and the end of the stream one by one. The last write follows the return.
	if isSmall := len(response.Body) > 0 && len(response.Body) <= maxCoalescedBodySize; isSmall && httpRequest.ProtoMajor == 2 && httpRequest.Method != http.MethodHead {
		connection.unfinishedResponseCount.Add(1)
		defer connection.unfinishedResponseCount.Add(-1)
	}
	// An error means that the client went away.
	sender := streamSender{writer, connection}
	_, _ = sender.Write(response.Body)
	if response.BodyStream != nil {
		_, _ = io.Copy(sender, response.BodyStream)
	}
	return response.Events
}

// streamSender flushes each write. net/http would otherwise send a short response after the handler has returned,
// and a stream that the client's flow control blocks would then count against no limit.
type streamSender struct {
	writer     http.ResponseWriter
	connection *Connection
}

// Write implements io.Writer.
func (sender streamSender) Write(buffer []byte) (int, error) {
	sender.connection.startSend()
	defer sender.connection.finishSend()
	count, err := sender.writer.Write(buffer)
	if err != nil {
		return count, err
	}
	return count, http.NewResponseController(sender.writer).Flush()
}

// eventSender gives each write a deadline. Over HTTP/2, that also expires while no write is in progress.
type eventSender struct{ streamSender }

// Write implements io.Writer.
func (sender eventSender) Write(buffer []byte) (int, error) {
	// An error of the controller means that the stream is closed, which the write reports too.
	controller := http.NewResponseController(sender.writer)
	_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout))
	count, err := sender.streamSender.Write(buffer)
	if err == nil {
		_ = controller.SetWriteDeadline(time.Time{})
	}
	return count, err
}

// hasInvalidLength does a check that net/http omits for HTTP/2. It takes a malformed Content-Length for zero, uses
// only the first of several, and ignores one on a stream that ends with its headers.
func hasInvalidLength(httpRequest *http.Request) bool {
	for _, text := range httpRequest.Header["Content-Length"] {
		if length, err := strconv.ParseUint(text, 10, 63); err != nil || int64(length) != httpRequest.ContentLength {
			return true
		}
	}
	return false
}

// NetHTTPHeaders is the HeaderReader for an http.Header.
type NetHTTPHeaders http.Header

// GetHeader implements HeaderReader.
func (headers NetHTTPHeaders) GetHeader(name string) ([]byte, bool) {
	values := http.Header(headers).Values(name)
	return []byte(strings.Join(values, ", ")), len(values) > 0
}
