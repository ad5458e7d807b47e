package transport

import (
	"encoding/binary"
	"time"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxSendCount limits the datagrams that each side seals under one key. Both directions together stay
	// below 2^32 AES blocks, far from the birthday bound of 2^64.
	maxSendCount  = 1 << 24
	streamKeySize = 32
)

// session is the result of one handshake. Both directions share one AES-SIV key, which halves the memory
// of a peer. The keystream depends on the header and the plaintext, so a process that resumes from a memory
// snapshot, and repeats its counters, does not reuse it.
type session struct {
	// id, streamKey and peerKey are immutable.
	id        sessionID
	streamKey [streamKeySize]byte
	peerKey   wire.PublicKey

	aead          *subtle.AESSIV
	createdAt     time.Duration
	peerChallenge challenge
	// unconfirmedBlock goes into every datagram until one from the peer shows that it has the session.
	unconfirmedBlock *handshakeBlock
	receivedWindow   replayWindow
	// returnedWindow is not nil once the peer has returned a datagram, which ends sending on this session.
	returnedWindow *replayWindow
	sendCount      uint32
	// isReplyDue makes the next flush send a datagram, even one without frames.
	isReplyDue bool
}

// canSend accepts a nil receiver.
func (s *session) canSend() bool {
	return s != nil && s.returnedWindow == nil && s.sendCount < maxSendCount
}

// encryptBytes returns the tag, followed by the ciphertext.
func encryptBytes(aead *subtle.AESSIV, plaintext, additionalData []byte) []byte {
	sealed, err := aead.EncryptDeterministically(plaintext, additionalData)
	if err != nil {
		// It fails only for a plaintext of nearly math.MaxInt bytes.
		panic(err)
	}
	return sealed
}

// sealDatagram encrypts as many leading frames as fit into buffer, which is empty and has a capacity of
// maxDatagramSize. It requires canSend.
func (s *session) sealDatagram(buffer []byte, sender wire.NodeID, frames []queuedFrame) (datagram []byte, frameCount int) {
	kind := packetData
	if s.unconfirmedBlock != nil {
		kind = packetAccept
	}
	buffer = append(appendPacketPrefix(buffer, kind, sender), s.id[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, s.sendCount)
	if kind == packetAccept {
		buffer = appendHandshakeBlock(buffer, s.unconfirmedBlock)
	}
	headerSize := len(buffer)
	for frameCount < len(frames) && len(buffer)+frames[frameCount].getEncodedSize()+tagSize <= maxDatagramSize {
		buffer = appendFrame(buffer, &frames[frameCount].frame)
		frameCount++
	}
	ciphertext := encryptBytes(s.aead, buffer[headerSize:], buffer[:headerSize])
	s.sendCount++
	s.isReplyDue = false
	return append(buffer[:headerSize], ciphertext...), frameCount
}

// openPacket decrypts a packet. Its header has the ID of the node that encrypted it, so it cannot be reflected.
func (s *session) openPacket(sealed *packet) (plaintext []byte, isAuthentic bool) {
	plaintext, err := s.aead.DecryptDeterministically(sealed.ciphertext, sealed.header)
	return plaintext, err == nil
}
