package listener

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// http1Stream serves an HTTP/1.1 connection on one goroutine. It uses the parser of fasthttp, but not its server, whose
// deadlines, URI normalization and response headers cost more than the rest of a read. See journal/request-overhead.md.
type http1Stream struct {
	stream     net.Conn
	connection *Connection
	handler    Handler
	reader     *bufio.Reader
	parsed     fasthttp.Request
	// receiveDeadline is that of the current request, and zero between requests, where the table applies idleTimeout.
	// Most requests arrive in one piece, so the socket gets the deadline only if it must be read again.
	receiveDeadline time.Time
	hasReadDeadline bool
}

var http1Streams = sync.Pool{New: func() any {
	created := new(http1Stream)
	created.reader = bufio.NewReaderSize(created, maxHeaderSize)
	return created
}}

var errAmbiguousFraming = errors.New("the headers do not determine the length of the body")

// ServeHTTP1 passes the requests of stream, a Connection or a TLS stream over one, to handler. It closes stream.
func ServeHTTP1(stream net.Conn, handler Handler) {
	s := http1Streams.Get().(*http1Stream)
	s.stream, s.connection, s.handler = stream, getConnection(stream), handler
	s.receiveDeadline, s.hasReadDeadline = time.Now().Add(transferTimeout), false
	for s.serveNextRequest() && s.clearReadDeadline() == nil {
	}
	_ = stream.Close()
	s.stream, s.connection, s.handler = nil, nil, nil
	s.reader.Reset(s)
	s.parsed.Reset()
	http1Streams.Put(s)
}

// Read implements io.Reader for reader.
func (s *http1Stream) Read(buffer []byte) (int, error) {
	if !s.hasReadDeadline && !s.receiveDeadline.IsZero() {
		if err := s.stream.SetReadDeadline(s.receiveDeadline); err != nil {
			return 0, err
		}
		s.hasReadDeadline = true
	}
	return s.stream.Read(buffer)
}

func (s *http1Stream) clearReadDeadline() error {
	if s.receiveDeadline = (time.Time{}); !s.hasReadDeadline {
		return nil
	}
	s.hasReadDeadline = false
	return s.stream.SetReadDeadline(time.Time{})
}

// serveNextRequest reports whether the connection can carry another request.
func (s *http1Stream) serveNextRequest() (isReusable bool) {
	if _, err := s.reader.Peek(1); err != nil {
		// Between requests, a client would take an error response for the answer to its next one.
		if isFirst := !s.receiveDeadline.IsZero(); isFirst {
			s.sendReceiveError(err)
		}
		return false
	}
	arrivedAt, header := time.Now(), &s.parsed.Header
	if s.receiveDeadline.IsZero() {
		s.receiveDeadline = arrivedAt.Add(transferTimeout)
	}
	if err := s.readHeader(); err != nil {
		s.sendReceiveError(err)
		return false
	}
	if s.hasReadDeadline {
		arrivedAt = time.Now()
	}
	// fasthttp uses -1 for a chunked body, and -2 for a request with no framing header and thus no body.
	request := &Request{
		Origin: Origin{Connection: s.connection, ArrivedAt: arrivedAt},
		Method: getMethod(header), Target: header.RequestURI(), Headers: fastHTTPHeaders{header},
		Body: http.NoBody, IsBodyWithheld: s.parsed.MayContinue(),
	}
	if length := header.ContentLength(); length >= -1 {
		request.ContentLength = length
	}
	return s.serveRequest(request) && !s.connection.table.isDraining.Load()
}

func (s *http1Stream) readHeader() error {
	header := &s.parsed.Header
	header.EnableNormalizing()
	if err := header.Read(s.reader); err != nil {
		return err
	}
	// The names that were received are canonical now, and so are those that handlers look up.
	header.DisableNormalizing()
	if hasAmbiguousFraming(header) {
		return errAmbiguousFraming
	}
	return nil
}

func (s *http1Stream) serveRequest(request *Request) (isReusable bool) {
	if !request.IsBodyWithheld && !s.openBody(request) {
		return false
	}
	s.connection.startRequest()
	defer s.connection.finishRequest()
	header, response := &s.parsed.Header, s.handler.ServeRequest(request)
	if response.Status == http.StatusContinue {
		if _, err := io.WriteString(s.stream, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil || !s.openBody(request) {
			return false
		}
		request = &Request{
			Origin: Origin{Connection: s.connection, ArrivedAt: time.Now()}, IsContinued: true,
			Method: request.Method, Target: header.RequestURI(), Headers: fastHTTPHeaders{header}, ContentLength: request.ContentLength, Body: request.Body,
		}
		response = s.handler.ServeRequest(request)
	}
	if response.OnSent != nil {
		defer response.OnSent()
	}
	if request.hasUnreadBody() {
		s.connection.hasUnreadInput.Store(true)
	}
	return sendHTTP1Response(s.stream, &response, http1Framing{
		isHTTP10: !header.IsHTTP11(), omitsBody: request.Method == http.MethodHead,
		isLast: header.ConnectionClose() || request.IsBodyWithheld || request.hasUnreadBody() || s.connection.table.isDraining.Load(),
	})
}

// openBody sets request.Body, and returns false if it has answered with an error instead. It waits for one byte of a body
// of known length. The rest is read only once the handler has checked the token.
func (s *http1Stream) openBody(request *Request) bool {
	if request.ContentLength == 0 {
		return true
	}
	s.parsed.ResetBody()
	const prefetchSize, parsesMultipartForm = 1, false
	if err := s.parsed.ContinueReadBodyStream(s.reader, prefetchSize, parsesMultipartForm); err != nil {
		s.sendReceiveError(err)
		return false
	}
	if request.Body = s.parsed.BodyStream(); s.hasReadDeadline {
		request.ArrivedAt = time.Now()
	}
	return true
}

// sendReceiveError never passes on the text of err, which may quote a token.
func (s *http1Stream) sendReceiveError(err error) {
	if err == io.EOF || errors.Is(err, net.ErrClosed) { //nolint:errorlint // The parser wraps an EOF within a request.
		return
	}
	problem := getReceiveProblem(err)
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		problem = publicapi.ErrHeaderTooLarge.WithDetail("the limit is %d bytes", maxHeaderSize)
	}
	s.connection.hasUnreadInput.Store(true)
	response := NewProblemResponse(problem)
	sendHTTP1Response(s.stream, &response, http1Framing{isLast: true})
}

// getMethod allocates no string for the frequent methods.
func getMethod(header *fasthttp.RequestHeader) string {
	switch {
	case header.IsGet():
		return http.MethodGet
	case header.IsPut():
		return http.MethodPut
	default:
		return string(header.Method())
	}
}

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

type fastHTTPHeaders struct{ header *fasthttp.RequestHeader }

func (headers fastHTTPHeaders) GetHeader(name string) ([]byte, bool) {
	values := headers.header.PeekAll(name)
	if len(values) == 1 {
		return values[0], true
	}
	return bytes.Join(values, []byte(", ")), len(values) > 0
}
