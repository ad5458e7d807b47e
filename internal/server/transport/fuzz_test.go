package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// FuzzHandleDatagram runs the packet decoder and the receive path on input from a roster address.
func FuzzHandleDatagram(f *testing.F) {
	for _, kind := range []packetType{packetHello, packetOffer, packetAccept, packetData, packetData | packetReturnedFlag, returnedOfferType} {
		f.Add(append(appendPacketPrefix(nil, kind, 2), make([]byte, handshakeBlockSize)...))
		f.Add(append(appendPacketPrefix(nil, kind, 2), make([]byte, 200)...))
		f.Add(append(appendPacketPrefix(nil, kind, 2), bytes.Repeat([]byte{1}, 200)...))
	}
	first, second := startPair(f)
	requireDelivery(f, first, second, 1)
	// With a session ID of zero, the seeds of zeros reach decryption. The others are returned.
	first.mutex.Lock()
	established := first.peers[2].current
	established.id = sessionID{}
	first.mutex.Unlock()
	r := newReceiver(first.Transport)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		r.replies.count, r.now = 0, r.getTime()
		isOfferDue := readState(first, func() bool { return r.now >= first.peers[2].nextOfferAt })
		r.handleDatagram(bytes.Clone(datagram), second.GetAddress())
		if len(r.messages) > 0 || !readState(first, func() bool { return first.peers[2].current == established && established.canSend() }) {
			t.Fatal("an unauthenticated datagram was delivered or changed the session")
		}
		maxReplySize := len(datagram)
		if isOfferDue && r.replies.count == 1 && packetType(r.replies.datagrams[0].content[1])&packetOfferFlag != 0 {
			maxReplySize += handshakeBlockSize
		}
		if r.replies.count > 1 || r.replies.count == 1 && len(r.replies.datagrams[0].content) > maxReplySize {
			t.Fatal("the reply is larger than the datagram and the offer that is due")
		}
	})
}

func FuzzDecodeFrames(f *testing.F) {
	message := make([]byte, fragmentSize+1)
	head, tail := getFragment(message, 1, 0), getFragment(message, 1, 1)
	f.Add(appendFrame(appendFrame(nil, &tail), &head))
	f.Add(appendFrame(appendFrame(nil, &frame{kind: framePing}), &frame{payload: []byte("message")}))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		r := newReassembler(new(atomicCounters))
		for {
			decoded, remainder, isValid := decodeFrame(plaintext)
			if !isValid {
				return
			}
			if decoded.getEncodedSize() > maxFrameSize || !bytes.Equal(append(appendFrame(nil, &decoded), remainder...), plaintext) {
				t.Fatalf("frame %+v is oversized or does not encode to its input", decoded)
			}
			if decoded.kind == frameFragment {
				if payload := r.addFragment(1, &decoded, 0); payload != nil && len(payload) != int(decoded.messageSize) {
					t.Fatalf("reassembled %d bytes, expected %d", len(payload), decoded.messageSize)
				}
			}
			plaintext = remainder
		}
	})
}

func FuzzDecodeStream(f *testing.F) {
	f.Add(binary.BigEndian.AppendUint32(encodeStreamPreamble(1, sessionID{2}), env.MaxMessageSize+1))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		if sender, id, err := readStreamPreamble(reader); err == nil && !bytes.HasPrefix(input, encodeStreamPreamble(sender, id)) {
			t.Fatal("the preamble does not encode to its input")
		}
		if size, err := readMessageSize(reader); err == nil && (size < 0 || size > env.MaxMessageSize) {
			t.Fatalf("accepted a message size of %d", size)
		}
	})
}

// FuzzReplayWindow compares the window with a set. Each pair of bytes is a signed step of the counter.
func FuzzReplayWindow(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 1, 1, 191, 254, 64, 255, 255, 2, 0, 2, 0, 254, 64, 0, 0, 127, 0, 255, 0})
	f.Fuzz(func(t *testing.T, steps []byte) {
		var window replayWindow
		var counter, highestCounter uint32
		recorded := make(map[uint32]bool)
		for ; len(steps) >= 2; steps = steps[2:] {
			counter += uint32(int16(binary.BigEndian.Uint16(steps)))
			highestCounter = max(highestCounter, counter)
			expected := !recorded[counter] && highestCounter-counter <= replayWindowSize
			if actual := window.recordCounter(counter); actual != expected {
				t.Fatalf("recordCounter(%d) is %t with highestCounter %d", counter, actual, highestCounter)
			}
			recorded[counter] = true
		}
	})
}
