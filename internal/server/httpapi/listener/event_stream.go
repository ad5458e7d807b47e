package listener

import (
	"io"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// EventBufferSize is the most that one write of an event stream takes. It is the size of a TLS record.
	EventBufferSize = 16 << 10
	// eventTurnSize is the number of bytes after which a stream waits for a turn of its client.
	eventTurnSize = 4 * EventBufferSize
	// eventEndTimeout is how long a client has to accept the last event, so that it cannot delay a stop.
	eventEndTimeout = 500 * time.Millisecond
	// streamResetTimeout is how long an HTTP/2 connection has to accept the reset of a stalled stream.
	streamResetTimeout = 2 * time.Second
)

// EventSource supplies the body of a response that lasts for minutes. The listener takes bytes only when the client has
// accepted the previous ones, so the source decides what a slow client gets. No method may block.
type EventSource interface {
	// Start is the first call. The source calls wake, on any goroutine, whenever TakeBytes may have something new.
	Start(wake func())
	// TakeBytes returns up to EventBufferSize bytes, or none, and whether the body ends after them. It may append them to
	// buffer. They stay valid until its next call.
	TakeBytes(buffer []byte) (data []byte, isLast bool)
	// End asks the source to end the body soon. It may be called on any goroutine, and also after Close.
	End(problem *publicapi.Problem)
	// Close follows the last TakeBytes.
	Close()
}

// GetEventStreamSize returns the memory that a further event stream would keep in use, in bytes. journal/watches.md has the
// measurements. net/http has two goroutines for an HTTP/2 connection, and one for each stream.
func (connection *Connection) GetEventStreamSize() int {
	switch {
	case connection.isHTTP2 && connection.eventStreamCount.Load() == 0:
		return 56 << 10
	case connection.polled.Load() == nil:
		return 20 << 10
	default:
		return 12 << 10
	}
}

// eventBuffers are shared, so an idle stream holds none.
var eventBuffers = sync.Pool{New: func() any { return new([EventBufferSize]byte) }}

// eventStream is a response with an EventSource. It counts as no request, so no limit on requests applies to it.
type eventStream struct {
	source     EventSource
	connection *Connection
	// turnSize counts the bytes since the stream's last turn.
	turnSize int
}

// eventStreamSet has the streams of a listener.
type eventStreamSet struct {
	mutex   sync.Mutex
	streams map[*eventStream]struct{}
}

// openEventStream returns a stream that the caller must close.
func openEventStream(source EventSource, connection *Connection, wake func()) *eventStream {
	s, set := &eventStream{source: source, connection: connection}, &connection.table.eventStreams
	connection.eventStreamCount.Add(1)
	source.Start(wake)
	set.mutex.Lock()
	if set.streams == nil {
		set.streams = map[*eventStream]struct{}{}
	}
	set.streams[s] = struct{}{}
	set.mutex.Unlock()
	if connection.IsDraining() {
		source.End(publicapi.ErrNotReady)
	}
	return s
}

func (s *eventStream) closeEventStream() {
	set := &s.connection.table.eventStreams
	set.mutex.Lock()
	delete(set.streams, s)
	set.mutex.Unlock()
	s.connection.recordTime(&s.connection.idleSince)
	s.connection.eventStreamCount.Add(-1)
	s.source.Close()
}

// sendNext writes once, unless the source has nothing. isOpen is false after the last bytes, and after an error.
func (s *eventStream) sendNext(writer io.Writer) (hasSent, isOpen bool) {
	buffer := eventBuffers.Get().(*[EventBufferSize]byte)
	defer eventBuffers.Put(buffer)
	data, isLast := s.source.TakeBytes(buffer[:0])
	if len(data) == 0 {
		return false, !isLast
	}
	_, err := writer.Write(data)
	s.turnSize += len(data)
	return true, err == nil && !isLast
}

// continueOrQueue reports whether the stream may write now. Otherwise it calls onTurn later, which must not block. Clients
// take turns, so that one with thousands of streams of a large value gets no more processor time than one with a single stream.
func (s *eventStream) continueOrQueue(onTurn func(isAdmitted bool)) bool {
	if s.turnSize < eventTurnSize {
		return true
	}
	s.turnSize = 0
	return s.connection.table.pacers.events.AdmitOrQueue(s.connection.Client, 1, onTurn)
}

// serveEventStream sends the body of source to a writer that blocks. It returns when that ends, or when isCancelled is closed.
func serveEventStream(source EventSource, connection *Connection, writer io.Writer, isCancelled <-chan struct{}) {
	wakeUps := make(chan struct{}, 1)
	s := openEventStream(source, connection, func() {
		select {
		case wakeUps <- struct{}{}:
		default:
		}
	})
	defer s.closeEventStream()
	// The deadline of an HTTP/2 stream resets only that stream, but cannot end a write whose connection is blocked.
	writeTimeout := transferTimeout
	if connection.isHTTP2 {
		writeTimeout += streamResetTimeout
	}
	timeout := time.AfterFunc(writeTimeout, connection.Interrupt)
	defer timeout.Stop()
	turns := make(chan bool, 1)
	onTurn := func(isAdmitted bool) { turns <- isAdmitted }
	for {
		if !s.continueOrQueue(onTurn) {
			timeout.Stop()
			<-turns
		}
		timeout.Reset(writeTimeout)
		if hasSent, isOpen := s.sendNext(writer); !isOpen {
			return
		} else if hasSent {
			continue
		}
		timeout.Stop()
		select {
		case <-wakeUps:
		case <-isCancelled:
			return
		}
	}
}

// EndEventStreams ends the open streams with problem. It closes the connections whose clients do not accept that in time.
func (listener *Listener) EndEventStreams(problem *publicapi.Problem) {
	set := &listener.connections.eventStreams
	set.mutex.Lock()
	defer set.mutex.Unlock()
	ended := make([]*eventStream, 0, len(set.streams))
	for s := range set.streams {
		s.source.End(problem)
		ended = append(ended, s)
	}
	if len(ended) == 0 {
		return
	}
	time.AfterFunc(eventEndTimeout, func() {
		set.mutex.Lock()
		defer set.mutex.Unlock()
		for _, s := range ended {
			if _, isOpen := set.streams[s]; isOpen {
				s.connection.Interrupt()
			}
		}
	})
}
