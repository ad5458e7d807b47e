package listener

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

const (
	frameHeaderSize = 9
	// framesPerTurn frames that open no stream take one turn. Each can queue a response of about 100 bytes.
	framesPerTurn = 32
)

// http2Input passes a TLS stream to the HTTP/2 server, and waits for a turn before each frame that opens a stream. The server
// allocates a request and a goroutine for 12 bytes of input, before any handler can refuse them, and one TLS record has
// over a thousand such frames. See journal/bug-http2-streams-exceed-memory-limit.md.
type http2Input struct {
	*tls.Conn
	connection *Connection
	// header has the first headerSize bytes of the next frame, which follows remainingSize bytes of payload or of the preface.
	header                    [frameHeaderSize]byte
	headerSize, remainingSize int
	frameCount                int
	lastStreamID              uint32
	// wakeUps ends the wait for a turn. An eviction must do so too, or the server would keep the connection's memory.
	wakeUps       chan struct{}
	onTurn        func(isAdmitted bool)
	isInterrupted atomic.Bool
}

func newHTTP2Input(stream *tls.Conn) *http2Input {
	wakeUps := make(chan struct{}, 2)
	input := &http2Input{
		Conn: stream, connection: getConnection(stream), remainingSize: len(http2.ClientPreface),
		wakeUps: wakeUps, onTurn: func(bool) { wakeUps <- struct{}{} },
	}
	input.connection.http2Input.Store(input)
	return input
}

func (input *http2Input) interruptRead() {
	if !input.isInterrupted.Swap(true) {
		input.wakeUps <- struct{}{}
	}
}

// Read implements net.Conn. It returns no bytes beyond the current frame header or payload.
func (input *http2Input) Read(buffer []byte) (count int, err error) {
	if input.isInterrupted.Load() {
		return 0, net.ErrClosed
	}
	if input.remainingSize > 0 {
		count, err = input.Conn.Read(buffer[:min(len(buffer), input.remainingSize)])
		input.remainingSize -= count
	} else {
		count, err = input.Conn.Read(buffer[:min(len(buffer), frameHeaderSize-input.headerSize)])
		if input.headerSize += copy(input.header[input.headerSize:], buffer[:count]); input.headerSize == frameHeaderSize {
			input.headerSize, input.remainingSize = 0, int(binary.BigEndian.Uint32(input.header[:])>>8)
		}
	}
	if count > 0 && input.headerSize == 0 && input.remainingSize == 0 {
		if input.admitFrame(); input.isInterrupted.Load() {
			return 0, net.ErrClosed
		}
	}
	return count, err
}

// admitFrame precedes the return of a frame's last byte. A client that withheld it could otherwise collect turns, and use them at once.
func (input *http2Input) admitFrame() {
	connection, frameType := input.connection, http2.FrameType(input.header[3])
	isHeaderBlock := frameType == http2.FrameHeaders || frameType == http2.FrameContinuation
	if input.frameCount++; isHeaderBlock || input.frameCount%framesPerTurn == 0 {
		input.waitForTurn(isHeaderBlock && connection.hasNewInput.Swap(false))
	}
	streamID := binary.BigEndian.Uint32(input.header[5:]) &^ (1 << 31)
	if isHeaderBlock && http2.Flags(input.header[4]).Has(http2.FlagHeadersEndHeaders) && streamID > input.lastStreamID {
		if input.lastStreamID = streamID; connection.unhandledStreamCount.Load() == 0 {
			connection.recordTime(&connection.unhandledSince)
		}
		connection.unhandledStreamCount.Add(1)
	}
}

func (input *http2Input) waitForTurn(isFirstStream bool) {
	connection := input.connection
	pacer := connection.table.pacers.furtherFrames
	if isFirstStream {
		pacer = connection.table.pacers.firstStreams
	}
	if pacer.AdmitOrQueue(connection.Client, 1, input.onTurn) {
		return
	}
	connection.chargeUnreadInput()
	connection.hasQueuedBurst.Store(!isFirstStream)
	<-input.wakeUps
	connection.hasQueuedBurst.Store(false)
}

// hasBacklog reports whether the HTTP/2 server may have held memory for the connection for minDuration, outside the limits on
// requests. It queues responses behind a blocked write, and it queues or answers some streams without calling the handler.
// A burst of frames that waits for its turn counts at once.
func (connection *Connection) hasBacklog(now time.Time, minDuration time.Duration) bool {
	return connection.hasQueuedBurst.Load() || connection.isHTTP2 && connection.isStalledFor(now, minDuration) ||
		connection.unhandledStreamCount.Load() > 0 && connection.getTimeSince(&connection.unhandledSince, now) >= minDuration
}
