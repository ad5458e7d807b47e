package transport

import (
	"container/list"
	"math/bits"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	maxReassemblyByteCount = 8 << 20
	reassemblyTimeout      = 2 * time.Second
)

// partialMessageKey includes the size, so that a fragment always fits the buffer that it selects.
type partialMessageKey struct {
	from wire.NodeID
	id   uint64
	size uint32
}

type partialMessage struct {
	key            partialMessageKey
	payload        []byte
	receivedBitmap uint64
	createdAt      time.Duration
}

// reassembler joins fragments. When a new message starts, it evicts the oldest incomplete messages that
// have expired or exceed maxReassemblyByteCount. Only the receiver goroutine uses it.
type reassembler struct {
	counters *atomicCounters
	elements map[partialMessageKey]*list.Element
	// messages holds *partialMessage values, oldest first.
	messages  list.List
	byteCount int
}

func newReassembler(counters *atomicCounters) *reassembler {
	return &reassembler{counters: counters, elements: make(map[partialMessageKey]*list.Element)}
}

// addFragment copies a fragment from decodeFrame. It returns the message once it is complete, or nil.
func (r *reassembler) addFragment(from wire.NodeID, fragment *frame, now time.Duration) []byte {
	key := partialMessageKey{from: from, id: fragment.messageID, size: fragment.messageSize}
	element := r.elements[key]
	if element == nil {
		r.evictMessages(int(key.size), now)
		element = r.messages.PushBack(&partialMessage{key: key, payload: make([]byte, key.size), createdAt: now})
		r.elements[key] = element
		r.byteCount += int(key.size)
	}
	message := element.Value.(*partialMessage)
	copy(message.payload[int(fragment.fragmentIndex)*fragmentSize:], fragment.payload)
	message.receivedBitmap |= 1 << fragment.fragmentIndex
	if bits.OnesCount64(message.receivedBitmap) < getFragmentCount(len(message.payload)) {
		return nil
	}
	r.removeMessage(element)
	return message.payload
}

func (r *reassembler) evictMessages(requiredByteCount int, now time.Duration) {
	for oldest := r.messages.Front(); oldest != nil; oldest = r.messages.Front() {
		isExpired := now-oldest.Value.(*partialMessage).createdAt > reassemblyTimeout
		if !isExpired && r.byteCount+requiredByteCount <= maxReassemblyByteCount {
			return
		}
		r.removeMessage(oldest)
		r.counters.addDrops(DropReassembly, 1)
	}
}

func (r *reassembler) removeMessage(element *list.Element) {
	message := r.messages.Remove(element).(*partialMessage)
	delete(r.elements, message.key)
	r.byteCount -= len(message.payload)
}
