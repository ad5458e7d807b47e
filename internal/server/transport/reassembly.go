package transport

import (
	"container/list"
	"math/bits"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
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
	key partialMessageKey
	// payload is nil once the message is complete.
	payload        []byte
	receivedBitmap uint64
	createdAt      time.Duration
	// activeAt is the time of the last fragment or resend request.
	activeAt time.Duration
	budget   env.ResendBudget
}

// reassembler joins fragments. When a new message starts, it evicts the oldest incomplete messages that
// have expired or exceed maxReassemblyByteCount.
type reassembler struct {
	counters *atomicCounters
	elements map[partialMessageKey]*list.Element
	// messages holds *partialMessage values, oldest first.
	messages  list.List
	byteCount int
	// awaited holds the incomplete messages whose missing fragments may still be requested.
	awaited map[*partialMessage]struct{}
}

func newReassembler(counters *atomicCounters) *reassembler {
	return &reassembler{counters: counters, elements: make(map[partialMessageKey]*list.Element), awaited: make(map[*partialMessage]struct{})}
}

// addFragment copies a fragment from decodeFrame. It returns the message once it is complete, or nil.
func (r *reassembler) addFragment(from wire.NodeID, fragment *frame, now time.Duration) []byte {
	key := partialMessageKey{from: from, id: fragment.messageID, size: fragment.messageSize}
	element := r.elements[key]
	if element == nil {
		r.evictMessages(int(key.size), now)
		element = r.messages.PushBack(&partialMessage{key: key, payload: make([]byte, key.size), createdAt: now})
		r.elements[key], r.awaited[element.Value.(*partialMessage)] = element, struct{}{}
		r.byteCount += int(key.size)
	}
	message := element.Value.(*partialMessage)
	if message.payload == nil {
		return nil
	}
	message.activeAt = now
	copy(message.payload[int(fragment.fragmentIndex)*fragmentSize:], fragment.payload)
	message.receivedBitmap |= 1 << fragment.fragmentIndex
	if bits.OnesCount64(message.receivedBitmap) < env.GetFragmentCount(len(message.payload)) {
		return nil
	}
	payload := message.payload
	message.payload = nil
	delete(r.awaited, message)
	// After a request the entry stays, or else a duplicate fragment would start the message again.
	if message.budget.RequestCount == 0 {
		r.removeMessage(element)
	}
	return payload
}

func (r *reassembler) evictMessages(requiredByteCount int, now time.Duration) {
	for oldest := r.messages.Front(); oldest != nil; oldest = r.messages.Front() {
		isExpired := now-oldest.Value.(*partialMessage).createdAt > reassemblyTimeout
		if !isExpired && r.byteCount+requiredByteCount <= maxReassemblyByteCount {
			return
		}
		r.removeMessage(oldest)
		if oldest.Value.(*partialMessage).payload != nil {
			r.counters.addDrops(DropReassembly, 1)
		}
	}
}

func (r *reassembler) removeMessage(element *list.Element) {
	message := r.messages.Remove(element).(*partialMessage)
	delete(r.elements, message.key)
	delete(r.awaited, message)
	r.byteCount -= int(message.key.size)
}
