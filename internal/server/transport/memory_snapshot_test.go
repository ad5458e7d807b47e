package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestSessionFromAMemorySnapshotRepeatsNoKeystream(t *testing.T) {
	blockCipher, err := aes.NewCipher(make([]byte, sessionKeySize))
	requireNoError(t, err)
	aead, err := cipher.NewGCM(blockCipher)
	requireNoError(t, err)
	const suffix = " and a common suffix"
	sealSuffix := func(resumed session, prefix string) []byte {
		datagram, _ := resumed.sealDatagram(make([]byte, 0, maxDatagramSize), 1, []queuedFrame{{frame: frame{payload: []byte(prefix + suffix)}}})
		return datagram[len(datagram)-tagSize-len(suffix) : len(datagram)-tagSize]
	}
	var violation error
	if snapshot := (session{aead: aead}); bytes.Equal(sealSuffix(snapshot, "a"), sealSuffix(snapshot, "b")) {
		violation = errors.New("two different messages were encrypted with one keystream")
	}
	knownbug.ExpectFailure(t, "bug-memory-snapshot-repeats-state", violation)
}
