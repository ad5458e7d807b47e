package listener

import (
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// maxNonblockingBodySize leaves room for the header fields of a typical response in its buffer.
const maxNonblockingBodySize = nonblockingBufferSize - 1<<10

// polledSocket is a socket whose input a poller reports.
type polledSocket interface {
	// setNonblocking(true) makes Read fail with errWouldBlock instead of waiting, and Write keep what it cannot send.
	setNonblocking(isNonblocking bool)
	// recordInputEvent must precede a Read that follows an event.
	recordInputEvent()
	// hasPeerClosed reports a hangup or an error that the poller has seen.
	hasPeerClosed() bool
	hasUnsentBytes() bool
	takeUnsentBytes() []byte
}

// wouldBlockError is a temporary net.Error, because crypto/tls resumes a record only after those.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "the socket is not ready" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }

var errWouldBlock net.Error = wouldBlockError{}

// The values of polledStream.ownership.
const (
	streamIsIdle int32 = iota
	streamIsOwned
	// streamHasEvent means that it is owned, and that input may have arrived since its last read.
	streamHasEvent
)

// streamStep is what a polledStream does when a worker takes it.
type streamStep uint8

const (
	stepReadRequest streamStep = iota
	stepCallHandler
	stepSendResponse
	stepSendEvents
)

// polledStream serves an HTTP/1.1 connection without a goroutine of its own, whose stack and buffers would leave the
// processor's cache between two requests. It never blocks a worker: it waits for input in the poller, for its turn in the pacer,
// and for a read in the handler. Anything else moves to a goroutine, which runs the methods of http1Stream.
//
// It has one owner at a time: a worker, the queue, the pacer, the handler or that goroutine. It has none while it is idle.
type polledStream struct {
	http1Stream
	socket    polledSocket
	queue     *streamQueue
	ownership atomic.Int32
	step      streamStep
	// framing and pending belong to the current request.
	framing http1Framing
	pending PendingResponse
	onTurn  func(isAdmitted bool)
	onReady func()
	// onClosed removes the stream from its poller.
	onClosed func()
	// events is the last response, if that has an EventSource. eventQueue then replaces queue.
	events     *eventStream
	eventQueue *streamQueue
}

// newPolledStream returns a stream that its caller owns.
func newPolledStream(stream net.Conn, handler Handler, socket polledSocket, queue, eventQueue *streamQueue) *polledStream {
	s := &polledStream{http1Stream: http1Stream{stream: stream, connection: getConnection(stream), handler: handler}, socket: socket, queue: queue, eventQueue: eventQueue}
	s.onReady = func() { queue.addStreams(s) }
	s.onTurn = func(isAdmitted bool) {
		s.parser.request.IsRefused = s.parser.request.IsRefused || !isAdmitted
		queue.addStreams(s)
	}
	s.ownership.Store(streamHasEvent)
	socket.setNonblocking(true)
	s.connection.polled.Store(s)
	return s
}

// recordEvent reports whether the stream was idle, in which case the caller now owns it.
func (s *polledStream) recordEvent() bool { return s.ownership.Swap(streamHasEvent) == streamIsIdle }

// signalInput makes the stream read its socket soon.
func (s *polledStream) signalInput() {
	if s.recordEvent() {
		s.queue.addStreams(s)
	}
}

// runStep gives up the ownership. It returns nil, or a response that the caller must start.
func (s *polledStream) runStep() PendingResponse {
	switch s.step {
	case stepReadRequest:
		return s.readRequest()
	case stepCallHandler:
		return s.callHandler()
	case stepSendEvents:
		s.sendEvents()
		return nil
	default:
		response := s.pending.FinishResponse()
		s.pending = nil
		s.sendReadResponse(&response)
		return nil
	}
}

// tryReadInput reports whether a request has started. Otherwise it gives up the ownership.
func (s *polledStream) tryReadInput() bool {
	s.step = stepReadRequest
	for !s.connection.IsDraining() {
		if s.ownership.Load() == streamHasEvent {
			s.ownership.Store(streamIsOwned)
			s.socket.recordInputEvent()
		}
		err := s.waitForInput()
		if err != nil && !errors.Is(err, errWouldBlock) {
			break
		}
		if s.socket.hasUnsentBytes() {
			// TLS has answered a key update.
			s.runBlocking(s.sendUnsentBytes)
			return false
		}
		if err == nil {
			return true
		}
		if s.releaseEmptyParser(); s.ownership.CompareAndSwap(streamIsOwned, streamIsIdle) {
			return false
		}
	}
	s.closePolledStream()
	return false
}

func (s *polledStream) readRequest() PendingResponse {
	if !s.tryReadInput() {
		return nil
	}
	if !s.parser.hasCompleteReadHeader() {
		s.runBlocking(s.serveNextRequest)
		return nil
	}
	if err := s.parser.readRequest(); err != nil {
		s.runBlocking(func() bool {
			s.sendReceiveError(err)
			return false
		})
		return nil
	}
	request := &s.parser.request
	if !request.IsKeyRead() || request.ContentLength != 0 || request.IsBodyWithheld {
		s.runBlocking(s.serveRequest)
		return nil
	}
	s.connection.startRequest()
	request.Origin, request.OnReady = Origin{Connection: s.connection, ArrivedAt: time.Now()}, s.onReady
	s.step = stepCallHandler
	if pacer, cost := request.startAdmission(); pacer != nil && !pacer.AdmitOrQueue(s.connection.Client, cost, s.onTurn) {
		return nil
	}
	return s.callHandler()
}

func (s *polledStream) callHandler() PendingResponse {
	s.framing = s.parser.getFraming()
	response := s.handler.ServeRequest(&s.parser.request)
	if s.releaseEmptyParser(); response.Pending == nil {
		s.sendReadResponse(&response)
		return nil
	}
	s.step, s.pending = stepSendResponse, response.Pending
	return response.Pending
}

func (s *polledStream) sendReadResponse(response *Response) {
	if response.BodyStream != nil || len(response.Body) > maxNonblockingBodySize {
		large := *response
		s.runBlocking(func() bool {
			defer s.finishRequest(large.OnSent)
			return s.sendResponse(&large, s.framing)
		})
		return
	}
	framing, onSent := s.framing, response.OnSent
	framing.isNonblocking = true
	isReusable := s.sendResponse(response, framing)
	if s.socket.hasUnsentBytes() {
		s.runBlocking(func() bool {
			defer s.finishRequest(onSent)
			return s.sendUnsentBytes() && isReusable
		})
		return
	}
	s.finishRequest(onSent)
	s.continueStream(isReusable)
}

func (s *polledStream) finishRequest(onSent func()) {
	if onSent != nil {
		onSent()
	}
	s.connection.finishRequest()
}

func (s *polledStream) sendUnsentBytes() bool {
	// An error of a deadline means a closed socket, on which the write fails too.
	_ = s.connection.SetWriteDeadline(time.Now().Add(transferTimeout))
	_, err := s.connection.Write(s.socket.takeUnsentBytes())
	_ = s.connection.SetWriteDeadline(time.Time{})
	return err == nil
}

// runBlocking passes the ownership to a goroutine that runs serve. That holds a stack and buffers for as long as the client
// likes, so the memory guard runs first.
func (s *polledStream) runBlocking(serve func() (isReusable bool)) {
	if !s.connection.hasUploaded.Load() {
		s.connection.table.evictForMemory(time.Now())
	}
	s.socket.setNonblocking(false)
	go func() {
		isReusable := serve()
		if s.eventSource != nil {
			s.startEvents()
			return
		}
		// The close of a connection with unread input lingers, which blocks.
		s.socket.setNonblocking(isReusable)
		s.continueStream(isReusable)
	}()
}

// continueStream follows a request. A pipelined one goes behind those of other connections.
func (s *polledStream) continueStream(isReusable bool) {
	if !isReusable {
		s.closePolledStream()
	} else if s.tryReadInput() {
		s.queue.addStreams(s)
	}
}

// closePolledStream keeps the ownership, so later events do nothing.
func (s *polledStream) closePolledStream() {
	s.onClosed()
	s.closeStream()
}
