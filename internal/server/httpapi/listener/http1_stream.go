package listener

import (
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// http1Stream serves the requests of an HTTP/1.1 connection, one after the other. Its methods may wait for the client
// and for the handler. A polledStream calls them when it cannot avoid that.
type http1Stream struct {
	// stream is connection, or a TLS stream over it.
	stream     net.Conn
	connection *Connection
	handler    Handler
	// parser is nil while the stream has no input.
	parser *http1Parser
	// receiveDeadline is that of the current request, and zero between requests, where the table applies idleTimeout.
	// Most requests arrive in one piece, so the socket gets the deadline only if it must be read again.
	receiveDeadline time.Time
	hasReadDeadline bool
	// eventSource, unless nil, is the body of the last response, whose header has been sent.
	eventSource EventSource
}

// ServeHTTP1 passes the requests of stream, a Connection or a TLS stream over one, to handler. It closes stream.
func ServeHTTP1(stream net.Conn, handler Handler) {
	s := &http1Stream{stream: stream, connection: getConnection(stream), handler: handler}
	for s.waitForInput() == nil && s.serveNextRequest() && !s.connection.IsDraining() {
	}
	if s.eventSource != nil {
		s.releaseEmptyParser()
		serveEventStream(s.eventSource, s.connection, stream, nil)
	}
	s.closeStream()
}

// Read implements io.Reader for parser.
func (s *http1Stream) Read(buffer []byte) (int, error) {
	if !s.hasReadDeadline && !s.receiveDeadline.IsZero() {
		if err := s.stream.SetReadDeadline(s.receiveDeadline); err != nil {
			return 0, err
		}
		s.hasReadDeadline = true
	}
	count, err := s.stream.Read(buffer)
	// TLS returns both if a partial alert follows the data. The parser's bufio.Reader would keep the error, and
	// return it instead of the input of a later event.
	if count > 0 && errors.Is(err, errWouldBlock) {
		err = nil
	}
	return count, err
}

// waitForInput returns nil once a request has started. Its error gets no response, which a client would take for the
// answer to its next request.
func (s *http1Stream) waitForInput() error {
	if s.parser == nil {
		s.parser = acquireHTTP1Parser(s)
	}
	_, err := s.parser.reader.Peek(1)
	return err
}

// releaseEmptyParser invalidates the current request.
func (s *http1Stream) releaseEmptyParser() {
	if s.parser != nil && s.parser.reader.Buffered() == 0 {
		s.parser.release()
		s.parser = nil
	}
}

func (s *http1Stream) closeStream() {
	_ = s.stream.Close()
	s.releaseEmptyParser()
}

// serveNextRequest follows waitForInput. Like serveRequest, it reports whether the connection can carry another request.
func (s *http1Stream) serveNextRequest() (isReusable bool) {
	s.receiveDeadline = time.Now().Add(transferTimeout)
	if err := s.parser.readRequest(); err != nil {
		s.sendReceiveError(err)
		return false
	}
	return s.serveRequest()
}

// serveRequest follows parser.readRequest.
func (s *http1Stream) serveRequest() (isReusable bool) {
	if s.receiveDeadline.IsZero() {
		s.receiveDeadline = time.Now().Add(transferTimeout)
	}
	defer s.clearReadDeadline()
	request := s.newRequest(s.parser.request.IsBodyWithheld)
	if request == nil {
		return false
	}
	s.connection.startRequest()
	defer s.connection.finishRequest()
	response := s.handler.ServeRequest(request)
	if response.Status == http.StatusContinue {
		if _, err := io.WriteString(s.stream, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			return false
		}
		if request = s.newRequest(false); request == nil {
			return false
		}
		request.IsContinued = true
		response = s.handler.ServeRequest(request)
	}
	defer response.reportSent()
	framing := s.parser.getFraming()
	// The close of a polled event stream must not linger.
	if s.eventSource = response.Events; request.hasUnreadBody() && s.eventSource == nil {
		s.connection.hasUnreadInput.Store(true)
	}
	framing.isLast = framing.isLast || s.eventSource != nil || request.IsBodyWithheld || request.hasUnreadBody()
	return s.sendResponse(&response, framing)
}

// newRequest returns a copy of the parser's, because an operation that has timed out may still use it. It returns nil
// if it has answered with an error instead.
func (s *http1Stream) newRequest(isBodyWithheld bool) *Request {
	request := s.parser.request
	if request.IsBodyWithheld = isBodyWithheld; request.ContentLength != 0 && !isBodyWithheld {
		var err error
		if request.Body, err = s.parser.openBody(); err != nil {
			s.sendReceiveError(err)
			return nil
		}
	}
	request.Origin = Origin{Connection: s.connection, ArrivedAt: time.Now()}
	return &request
}

func (s *http1Stream) clearReadDeadline() {
	if s.hasReadDeadline {
		// An error means a closed socket.
		_ = s.stream.SetReadDeadline(time.Time{})
	}
	s.receiveDeadline, s.hasReadDeadline = time.Time{}, false
}

func (s *http1Stream) sendResponse(response *Response, framing http1Framing) (isReusable bool) {
	framing.isLast = framing.isLast || response.ClosesConnection || s.connection.IsDraining()
	return sendHTTP1Response(s.stream, response, framing)
}

// sendReceiveError never passes on the text of err, which may quote a token.
func (s *http1Stream) sendReceiveError(err error) {
	if err == io.EOF || errors.Is(err, net.ErrClosed) { //nolint:errorlint // The parser wraps an EOF within a request.
		return
	}
	problem := getReceiveProblem(err)
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge || errors.Is(err, errTooManyFields) {
		problem = publicapi.ErrHeaderTooLarge.WithDetail("the limits are %d bytes and %d fields", maxHeaderSize, maxHeaderFieldCount)
	}
	s.connection.hasUnreadInput.Store(true)
	response := NewProblemResponse(problem)
	sendHTTP1Response(s.stream, &response, http1Framing{isLast: true})
}
