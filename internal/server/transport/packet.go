package transport

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// protocolVersion is the first byte of every datagram and every stream.
const protocolVersion = 2

const (
	// maxDatagramSize fits a 1,500-byte MTU with IPv6 and UDP headers.
	maxDatagramSize = 1500 - 40 - 8

	packetPrefixSize   = 4
	sessionIDSize      = 8
	sealedHeaderSize   = packetPrefixSize + sessionIDSize + 4
	tagSize            = 16
	challengeSize      = 16
	ephemeralKeySize   = 32
	handshakeBlockSize = 2*challengeSize + ephemeralKeySize + ed25519.SignatureSize
)

type packetType uint8

const (
	// packetHello asks for an offer. It is as long as an offer, so that the reply amplifies nothing.
	packetHello packetType = 1
	// packetOffer echoes the challenge of a hello.
	packetOffer packetType = 2
	// packetAccept is a data packet that also has the handshake block from which its session derives.
	packetAccept packetType = 3
	// packetData carries encrypted frames.
	packetData packetType = 4
	// packetReturnedFlag marks an accept or data packet that is returned because its session is unknown.
	packetReturnedFlag packetType = 0x80
	// packetOfferFlag marks a returned packet that ends with the handshake block of an offer.
	packetOfferFlag packetType = 0x40
)

// challenge is a single-use random value that is only ever sent to the roster address of one peer.
type challenge [challengeSize]byte

// sessionID derives from the session secret, so an attacker who cannot read traffic cannot guess it.
type sessionID [sessionIDSize]byte

// credential is an X25519 public key with the signature of a node's Ed25519 key.
type credential struct {
	ephemeralKey [ephemeralKeySize]byte
	signature    [ed25519.SignatureSize]byte
}

// handshakeBlock is one side's contribution to a session. A hello sets only challenge.
type handshakeBlock struct {
	challenge  challenge
	echo       challenge
	credential credential
}

// packet is a decoded datagram. Its slices alias the datagram.
type packet struct {
	kind       packetType
	isReturned bool
	sender     wire.NodeID
	sessionID  sessionID
	counter    uint32
	// handshake is the encoded handshake block. It is nil in a data packet.
	handshake []byte
	// offer is the encoded handshake block that follows a returned packet, or nil. Its echo is zero.
	offer []byte
	// header is everything before ciphertext, and is the additional data of the AEAD.
	header     []byte
	ciphertext []byte
}

func decodePacket(datagram []byte) (decoded packet, isValid bool) {
	if len(datagram) < packetPrefixSize || len(datagram) > maxDatagramSize || datagram[0] != protocolVersion {
		return packet{}, false
	}
	decoded.kind = packetType(datagram[1]) &^ packetReturnedFlag
	decoded.isReturned = packetType(datagram[1])&packetReturnedFlag != 0
	if offerStart := len(datagram) - handshakeBlockSize; decoded.isReturned && decoded.kind&packetOfferFlag != 0 && offerStart >= packetPrefixSize {
		decoded.kind &^= packetOfferFlag
		datagram, decoded.offer = datagram[:offerStart], datagram[offerStart:]
	}
	decoded.sender = wire.NodeID(binary.BigEndian.Uint16(datagram[2:]))
	headerSize := sealedHeaderSize
	switch decoded.kind {
	case packetHello, packetOffer:
		decoded.handshake = datagram[packetPrefixSize:]
		return decoded, !decoded.isReturned && len(decoded.handshake) == handshakeBlockSize
	case packetAccept:
		headerSize += handshakeBlockSize
	case packetData:
	default:
		return packet{}, false
	}
	if len(datagram) < headerSize+tagSize {
		return packet{}, false
	}
	decoded.sessionID = sessionID(datagram[packetPrefixSize:])
	decoded.counter = binary.BigEndian.Uint32(datagram[packetPrefixSize+sessionIDSize:])
	decoded.header, decoded.ciphertext = datagram[:headerSize], datagram[headerSize:]
	if decoded.kind == packetAccept {
		decoded.handshake = decoded.header[sealedHeaderSize:]
	}
	return decoded, true
}

func appendPacketPrefix(buffer []byte, kind packetType, sender wire.NodeID) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, protocolVersion, byte(kind)), uint16(sender))
}

func appendHandshakeBlock(buffer []byte, block *handshakeBlock) []byte {
	buffer = append(buffer, block.challenge[:]...)
	buffer = append(buffer, block.echo[:]...)
	buffer = append(buffer, block.credential.ephemeralKey[:]...)
	return append(buffer, block.credential.signature[:]...)
}

// decodeHandshakeBlock requires the handshake field of a valid packet.
func decodeHandshakeBlock(encoded []byte) (block handshakeBlock) {
	encoded = encoded[copy(block.challenge[:], encoded):]
	encoded = encoded[copy(block.echo[:], encoded):]
	encoded = encoded[copy(block.credential.ephemeralKey[:], encoded):]
	copy(block.credential.signature[:], encoded)
	return block
}
