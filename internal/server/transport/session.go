package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxSendCount limits the datagrams that each side seals under one key. Both directions together stay
	// below 2^32 AES blocks, inside the AES-GCM limit of RFC 8446, section 5.5 (2^34.5 blocks).
	maxSendCount  = 1 << 24
	streamKeySize = 32
)

// session is the result of one handshake. Both directions share one AES-GCM key, which halves the memory
// of a peer. The nonce has the sender's node ID, so the directions never share a nonce.
type session struct {
	// id, streamKey and peerKey are immutable.
	id        sessionID
	streamKey [streamKeySize]byte
	peerKey   wire.PublicKey

	aead          cipher.AEAD
	createdAt     time.Duration
	peerChallenge challenge
	// unconfirmedBlock goes into every datagram until one from the peer shows that it has the session.
	unconfirmedBlock *handshakeBlock
	received         receivedCounters
	// returnedWindow is not nil once the peer has returned a datagram, which ends sending on this session.
	returnedWindow *replayWindow
	sendCount      uint32
	// nonce is scratch space. A local variable would escape through the cipher.AEAD interface.
	nonce [12]byte
	// isReplyDue makes the next flush send a datagram, even one without frames.
	isReplyDue bool
}

// canSend accepts a nil receiver.
func (s *session) canSend() bool {
	return s != nil && s.returnedWindow == nil && s.sendCount < maxSendCount
}

func (s *session) getNonce(sender wire.NodeID, counter uint32) []byte {
	binary.BigEndian.PutUint16(s.nonce[:], uint16(sender))
	binary.BigEndian.PutUint32(s.nonce[8:], counter)
	return s.nonce[:]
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
	plaintext := buffer[headerSize:]
	ciphertext := s.aead.Seal(plaintext[:0], s.getNonce(sender, s.sendCount), plaintext, buffer[:headerSize])
	s.sendCount++
	s.isReplyDue = false
	return buffer[:headerSize+len(ciphertext)], frameCount
}

// openPacket decrypts in place a packet that sealer encrypted.
func (s *session) openPacket(sealed *packet, sealer wire.NodeID) (plaintext []byte, isAuthentic bool) {
	plaintext, err := s.aead.Open(sealed.ciphertext[:0], s.getNonce(sealer, sealed.counter), sealed.ciphertext, sealed.header)
	return plaintext, err == nil
}
