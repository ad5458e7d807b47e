package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// streamSetupTimeout limits the ping, the connect and the handshakes of one stream together.
	streamSetupTimeout = 3 * time.Second
	// A stream fails if one chunk of streamChunkSize bytes takes longer than streamProgressTimeout.
	streamProgressTimeout = 5 * time.Second
	streamChunkSize       = 256 << 10
	// streamIdleTimeout is the time after which the sender closes an unused stream.
	streamIdleTimeout = 5 * time.Second

	streamPreambleSize = 1 + 2 + sessionIDSize
	streamLengthSize   = 4
)

// streamState accounts for the streams of all peers. Transport.mutex guards it.
type streamState struct {
	outboundCount, outboundByteCount int
	inboundCount                     int
	// unauthenticated holds the accepted sockets that have not yet named a session, oldest first.
	unauthenticated []net.Conn
}

// streamConnection is an authenticated TLS connection. Messages flow only from the node that dialed.
type streamConnection struct {
	tls *tls.Conn
	// sessionKey and certificateKey differ if the peer replaced its key after the UDP handshake.
	sessionKey, certificateKey wire.PublicKey
}

func (c *streamConnection) isAuthorized(keys []wire.PublicKey) bool {
	return slices.Contains(keys, c.sessionKey) && slices.Contains(keys, c.certificateKey)
}

// abort closes the socket without a TLS alert, which could block. Messages have a length, so the receiver
// detects truncation without one.
func (c *streamConnection) abort() { closeSocket(c.tls.NetConn()) }

// closeSocket ignores the error, since a socket may be closed by several owners.
func closeSocket(socket net.Conn) { _ = socket.Close() }

func (t *Transport) unregisterConnection(p *peer, connection *streamConnection) {
	connection.abort()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p.connections = slices.DeleteFunc(p.connections, func(other *streamConnection) bool { return other == connection })
}

func (c *streamConnection) writeMessage(payload []byte) error {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	for _, part := range [][]byte{header, payload} {
		for chunk := range slices.Chunk(part, streamChunkSize) {
			if err := c.tls.SetWriteDeadline(time.Now().Add(streamProgressTimeout)); err != nil {
				return err
			}
			if _, err := c.tls.Write(chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *streamConnection) readPayload(payload []byte) error {
	for chunk := range slices.Chunk(payload, streamChunkSize) {
		if err := c.tls.SetReadDeadline(time.Now().Add(streamProgressTimeout)); err != nil {
			return err
		}
		if _, err := io.ReadFull(c.tls, chunk); err != nil {
			return err
		}
	}
	return nil
}

func readMessageSize(reader io.Reader) (int, error) {
	var header [streamLengthSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > env.MaxMessageSize {
		return 0, fmt.Errorf("stream message has %d bytes, above the limit of %d", size, env.MaxMessageSize)
	}
	return int(size), nil
}

// encodeStreamPreamble returns the cleartext start of a stream. It lets the listener reject a connection
// before any public-key operation.
func encodeStreamPreamble(sender wire.NodeID, id sessionID) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{protocolVersion}, uint16(sender)), id[:]...)
}

func readStreamPreamble(reader io.Reader) (wire.NodeID, sessionID, error) {
	var preamble [streamPreambleSize]byte
	if _, err := io.ReadFull(reader, preamble[:]); err != nil {
		return 0, sessionID{}, err
	}
	if preamble[0] != protocolVersion {
		return 0, sessionID{}, fmt.Errorf("stream has version %d, expected %d", preamble[0], protocolVersion)
	}
	return wire.NodeID(binary.BigEndian.Uint16(preamble[1:])), sessionID(preamble[3:]), nil
}
