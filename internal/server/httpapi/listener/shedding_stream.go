package listener

import (
	"bytes"
	"io"
	"net"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// ClusterOverloadHeader marks a refusal that other nodes would repeat.
var ClusterOverloadHeader = Header{publicapi.OverloadHeader, publicapi.ClusterOverload}

// ReadRefusal is the response to a read that reaches no handler, and the metrics that count it.
type ReadRefusal struct {
	encoded, encodedForClusterOverload []byte
	metrics                            *RequestMetrics
}

// NewReadRefusal encodes the refusals of a node of the cluster ClusterID.
func NewReadRefusal(clusterID string, metrics *RequestMetrics) *ReadRefusal {
	idHeader := Header{publicapi.ClusterIDHeader, clusterID}
	return &ReadRefusal{formatRefusal(publicapi.ErrOverloaded, idHeader), formatRefusal(publicapi.ErrOverloaded, idHeader, ClusterOverloadHeader), metrics}
}

// sheddingStream is an HTTP/1.1 stream that answers reads itself while its listener has no free slot, and hides them from
// its reader. That halves the cost of a refusal. See journal/shared-processors.md.
type sheddingStream struct {
	net.Conn
	connection *Connection
	refusal    *ReadRefusal
	// isBetweenRequests means that the reader has no buffered input and no unsent response.
	isBetweenRequests bool
}

// Read implements net.Conn.
func (stream *sheddingStream) Read(buffer []byte) (int, error) {
	for hasRefused := false; ; hasRefused = true {
		count, err := stream.Conn.Read(buffer)
		// The reader has seen no request, so it would answer a reset or an idle timeout as a malformed first one.
		if hasRefused && count == 0 && err != nil {
			return 0, io.EOF
		}
		isRefused, isLast := false, false
		if err == nil && stream.isBetweenRequests && !stream.connection.hasHandshakeTurn() && stream.connection.table.shedder.IsFull(time.Now()) {
			isRefused, isLast = matchSingleRead(buffer[:count])
		}
		if !isRefused {
			stream.isBetweenRequests = false
			return count, err
		}
		if err := stream.sendRefusal(); err != nil {
			return 0, err
		}
		if isLast || stream.connection.table.isDraining.Load() {
			return 0, io.EOF
		}
	}
}

func (stream *sheddingStream) sendRefusal() error {
	connection := stream.connection
	connection.startRequest()
	defer connection.finishRequest()
	stream.refusal.metrics.RequestCount.Add(1)
	stream.refusal.metrics.RecordResponse("read", publicapi.ErrOverloaded.Status, 0)
	if connection.table.shedder.CountRefusal() > refusalQuantum {
		// This is a flood. Only the wait matters, which lets the work of peers go first.
		connection.table.pacers.anonymousRequests.Admit(connection.Client, 1)
	}
	if err := stream.SetDeadline(time.Now().Add(idleTimeout)); err != nil {
		return err
	}
	encoded := stream.refusal.encoded
	if connection.table.shedder.IsClusterOverloaded.Load() {
		encoded = stream.refusal.encodedForClusterOverload
	}
	_, err := stream.Write(encoded)
	return err
}

func isReadTarget(target []byte) bool {
	return bytes.HasPrefix(target, []byte(publicapi.KeyValuePath)) || bytes.HasPrefix(target, []byte(publicapi.BatchPath))
}

// matchSingleRead reports whether input is exactly one HTTP/1.1 read without a body, and whether it closes the connection.
func matchSingleRead(input []byte) (isMatch, isLast bool) {
	line, rest, _ := bytes.Cut(input, []byte("\n"))
	if target, isGet := bytes.CutPrefix(line, []byte("GET ")); !isGet || !isReadTarget(target) || !bytes.HasSuffix(target, []byte(" HTTP/1.1\r")) {
		return false, false
	}
	equalsToken := func(text []byte, token string) bool { return bytes.EqualFold(bytes.TrimSpace(text), []byte(token)) }
	for string(rest) != "\r\n" {
		line, rest, _ = bytes.Cut(rest, []byte("\n"))
		name, value, isField := bytes.Cut(line, []byte(":"))
		switch {
		case !isField || equalsToken(name, "Content-Length") || equalsToken(name, "Transfer-Encoding"):
			return false, false
		case !equalsToken(name, "Connection") || equalsToken(value, "keep-alive"):
		case equalsToken(value, "close"):
			isLast = true
		default:
			return false, false
		}
	}
	return true, isLast
}
