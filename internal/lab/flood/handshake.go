package flood

import (
	"crypto/tls"
	"io"
	"net"
)

// handshakeRecordType is the first byte of the TLS record that holds a ServerHello (RFC 8446, section 5.1).
const handshakeRecordType = 22

// helloRecorder keeps what a TLS client sends before it first reads.
type helloRecorder struct {
	net.Conn
	written []byte
}

func (r *helloRecorder) Write(data []byte) (int, error) {
	r.written = append(r.written, data...)
	return len(data), nil
}

func (r *helloRecorder) Read([]byte) (int, error) { return 0, io.EOF }

func buildClientHello(config *tls.Config) []byte {
	var recorder helloRecorder
	_ = tls.Client(&recorder, config).Handshake() // It fails at its first read.
	return recorder.written
}

// sendClientHello costs the node a key exchange and a signature, which precede its first byte. The sender repeats
// one ClientHello, so it needs no cryptography.
func (s *stream) sendClientHello(connection net.Conn) (isReusable bool) {
	var recordType [1]byte
	_, err := connection.Write(s.sender.clientHello)
	if err == nil {
		_, err = connection.Read(recordType[:])
	}
	if err == nil && recordType[0] == handshakeRecordType {
		s.sender.AnsweredCount.Add(1)
	} else {
		s.sender.FailedCount.Add(1)
	}
	return false
}
