package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const commonSuffix = " and a common suffix that is longer than two tags"

// requireDistinctKeystreams takes a function that encrypts a message from the same state in each call.
func requireDistinctKeystreams(t *testing.T, encryptMessage func(aead *subtle.AESSIV, message []byte) []byte) {
	t.Helper()
	aead, err := subtle.NewAESSIV(make([]byte, sessionKeySize))
	requireNoError(t, err)
	first, second := encryptMessage(aead, []byte("a"+commonSuffix)), encryptMessage(aead, []byte("b"+commonSuffix))
	if bytes.Contains(first, second[len(second)-2*tagSize:][:tagSize]) {
		t.Fatal("two different messages were encrypted with one keystream")
	}
}

func TestSessionFromAMemorySnapshotRepeatsNoKeystream(t *testing.T) {
	requireDistinctKeystreams(t, func(aead *subtle.AESSIV, message []byte) []byte {
		datagram, _ := (&session{aead: aead}).sealDatagram(make([]byte, 0, maxDatagramSize), 1, []queuedFrame{{frame: frame{payload: message}}})
		return datagram
	})
}

// The test removes the encryption of TLS, as the reuse of its keystream would.
func TestStreamFromAMemorySnapshotRepeatsNoKeystream(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	certificate, err := newCertificate(privateKey)
	requireNoError(t, err)
	newConfig := func() *tls.Config {
		return newTLSConfig(certificate, []wire.PublicKey{wire.PublicKey(publicKey)}, new(wire.PublicKey))
	}
	requireDistinctKeystreams(t, func(aead *subtle.AESSIV, message []byte) []byte {
		sender, receiver := net.Pipe()
		connection, result := &streamConnection{tls: tls.Client(sender, newConfig()), aead: aead}, make(chan error, 1)
		go func() {
			defer connection.abort()
			result <- connection.writeMessage(message)
		}()
		received, err := io.ReadAll(tls.Server(receiver, newConfig()))
		requireNoError(t, err)
		requireNoError(t, <-result)
		return received
	})
}
