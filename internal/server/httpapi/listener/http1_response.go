package listener

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// A response leaves in one write if it fits into its buffer. A write that may block keeps the buffer, so it gets a small one.
const (
	blockingBufferSize    = 4 << 10
	nonblockingBufferSize = 32 << 10
)

// The writers are shared, so an idle connection holds none, and a response finds one in the processor's cache.
var (
	blockingWriters    = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, blockingBufferSize) }}
	nonblockingWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, nonblockingBufferSize) }}
)

// http1Framing is what a request and its connection decide about the form of the response.
type http1Framing struct {
	isHTTP10, omitsBody bool
	// isNonblocking means that the socket keeps what it cannot send.
	isNonblocking bool
	// isLast closes the connection after the response.
	isLast bool
}

// sendHTTP1Response reports whether stream can carry another response. An error means that the client went away.
func sendHTTP1Response(stream net.Conn, response *Response, framing http1Framing) (isReusable bool) {
	now, hasStream := time.Now(), response.BodyStream != nil
	// HTTP/1.0 has no chunks, so the close delimits a body of unknown length.
	framing.isLast = framing.isLast || hasStream && framing.isHTTP10
	writers := &blockingWriters
	if framing.isNonblocking {
		writers = &nonblockingWriters
	}
	writer := writers.Get().(*bufio.Writer)
	writer.Reset(stream)
	defer func() {
		writer.Reset(nil)
		writers.Put(writer)
	}()
	_, _ = writer.Write(appendHTTP1Header(writer.AvailableBuffer(), response, framing, now))
	// A single write blocks only if the client has stopped reading. The table then treats the connection as idle.
	if hasStream || len(response.Body) > writer.Available() {
		_ = stream.SetWriteDeadline(now.Add(transferTimeout))
		defer func() { _ = stream.SetWriteDeadline(time.Time{}) }()
	}
	if !framing.omitsBody && writeHTTP1Body(writer, response, framing) != nil {
		return false
	}
	return writer.Flush() == nil && !framing.isLast
}

func appendHTTP1Header(encoded []byte, response *Response, framing http1Framing, now time.Time) []byte {
	encoded = strconv.AppendInt(append(encoded, "HTTP/1.1 "...), int64(response.Status), 10)
	encoded = append(append(append(encoded, ' '), http.StatusText(response.Status)...), "\r\n"...)
	encoded = response.appendFields(append(encoded, getDateField(now)...))
	if response.BodyStream != nil && !framing.isHTTP10 {
		encoded = append(encoded, "Transfer-Encoding: chunked\r\n"...)
	}
	if framing.isLast {
		encoded = append(encoded, "Connection: close\r\n"...)
	} else if framing.isHTTP10 {
		encoded = append(encoded, "Connection: keep-alive\r\n"...)
	}
	return append(encoded, "\r\n"...)
}

func writeHTTP1Body(writer *bufio.Writer, response *Response, framing http1Framing) (err error) {
	switch {
	case response.BodyStream == nil:
		_, err = writer.Write(response.Body)
	case framing.isHTTP10:
		_, err = io.Copy(writer, response.BodyStream)
	default:
		chunks := httputil.NewChunkedWriter(writer)
		if _, err = io.Copy(chunks, response.BodyStream); err == nil && chunks.Close() == nil {
			_, err = writer.WriteString("\r\n")
		}
	}
	return err
}

// dateField is the Date line of one second. Requests renew it, because a timer would wake an idle node.
type dateField struct {
	unixSecond int64
	encoded    string
}

var currentDateField atomic.Pointer[dateField]

func getDateField(now time.Time) string {
	field := currentDateField.Load()
	if field == nil || field.unixSecond != now.Unix() {
		field = &dateField{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		currentDateField.Store(field)
	}
	return field.encoded
}
