package transport

import (
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// frameHeaderSize covers the kind (4 bits) and the payload size (12 bits).
	frameHeaderSize = 2
	frameSizeBits   = 12
	// fragmentHeaderSize covers the message ID, the message size and the fragment index.
	fragmentHeaderSize = 8 + 4 + 1
	resendPayloadSize  = 8 + 8

	// maxFrameSize fits an accept packet, so that any frame can be sent or resent on any session.
	maxFrameSize        = maxDatagramSize - sealedHeaderSize - handshakeBlockSize - tagSize
	maxUnfragmentedSize = maxFrameSize - frameHeaderSize
	fragmentSize        = maxUnfragmentedSize - fragmentHeaderSize
	// maxFragmentCount is the number of bits in the bitmap of a partialMessage.
	maxFragmentCount  = env.MaxFragmentCount
	maxFragmentedSize = maxFragmentCount * fragmentSize
)

type frameKind uint8

const (
	// frameMessage is a whole message.
	frameMessage frameKind = 0
	// frameFragment is part of a message.
	frameFragment frameKind = 1
	// framePing asks for a datagram in reply.
	framePing frameKind = 2
	// frameResend requests fragments again. Its payload is the message ID and a bitmap of their indexes.
	frameResend frameKind = 3
	// frameCounterReport answers a repeated counter. Its payload is the session ID and the highest counter received.
	frameCounterReport frameKind = 4
)

// frame is the unit that datagrams carry.
type frame struct {
	payload []byte
	// messageID, messageSize and fragmentIndex are set only in a fragment.
	messageID     uint64
	messageSize   uint32
	fragmentIndex uint8
	kind          frameKind
	// messageKind is set only in a fragment that is sent for the first time.
	messageKind wire.MessageKind
}

func (f *frame) getEncodedSize() int {
	if f.kind == frameFragment {
		return frameHeaderSize + fragmentHeaderSize + len(f.payload)
	}
	return frameHeaderSize + len(f.payload)
}

func appendFrame(buffer []byte, f *frame) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(f.kind)<<frameSizeBits|uint16(len(f.payload)))
	if f.kind == frameFragment {
		buffer = binary.BigEndian.AppendUint64(buffer, f.messageID)
		buffer = binary.BigEndian.AppendUint32(buffer, f.messageSize)
		buffer = append(buffer, f.fragmentIndex)
	}
	return append(buffer, f.payload...)
}

// decodeFrame decodes the first frame of plaintext. The payload aliases plaintext. A valid fragment has
// exactly the size that its message size and index imply.
func decodeFrame(plaintext []byte) (decoded frame, remainder []byte, isValid bool) {
	if len(plaintext) < frameHeaderSize {
		return frame{}, nil, false
	}
	header := binary.BigEndian.Uint16(plaintext)
	decoded.kind = frameKind(header >> frameSizeBits)
	payloadSize := int(header & (1<<frameSizeBits - 1))
	remainder = plaintext[frameHeaderSize:]
	switch decoded.kind {
	case frameMessage:
		isValid = payloadSize <= maxUnfragmentedSize
	case framePing:
		isValid = payloadSize == 0
	case frameResend:
		isValid = payloadSize == resendPayloadSize
	case frameCounterReport:
		isValid = payloadSize == counterReportSize
	case frameFragment:
		if len(remainder) < fragmentHeaderSize {
			return frame{}, nil, false
		}
		decoded.messageID = binary.BigEndian.Uint64(remainder)
		decoded.messageSize = binary.BigEndian.Uint32(remainder[8:])
		decoded.fragmentIndex = remainder[12]
		remainder = remainder[fragmentHeaderSize:]
		isValid = decoded.messageSize <= maxFragmentedSize && payloadSize > 0 &&
			payloadSize == min(fragmentSize, int(decoded.messageSize)-int(decoded.fragmentIndex)*fragmentSize)
	}
	if !isValid || payloadSize > len(remainder) {
		return frame{}, nil, false
	}
	decoded.payload = remainder[:payloadSize]
	return decoded, remainder[payloadSize:], true
}

// getFragment returns one fragment of message, which has at most maxFragmentedSize bytes.
func getFragment(message []byte, messageID uint64, index int) frame {
	return frame{
		kind:          frameFragment,
		payload:       message[index*fragmentSize : min(len(message), (index+1)*fragmentSize)],
		messageID:     messageID,
		messageSize:   uint32(len(message)),
		fragmentIndex: uint8(index),
	}
}
