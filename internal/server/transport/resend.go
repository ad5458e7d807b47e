package transport

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const (
	// maxRetainedByteCount counts a shared payload once for each destination.
	maxRetainedByteCount = 8 << 20
	retentionTimeout     = time.Second
)

type retainedMessage struct {
	outboundMessage
	id          uint64
	sentAt      time.Duration
	resentCount int
}

// retainedMessages holds the newest fragmented messages, whose IDs are consecutive. Transport.mutex guards it.
type retainedMessages struct {
	messages  []retainedMessage
	byteCount int
}

func (r *retainedMessages) addMessage(message outboundMessage, id uint64, now time.Duration) {
	r.messages = append(r.messages, retainedMessage{outboundMessage: message, id: id, sentAt: now})
	r.byteCount += len(message.payload)
	for r.byteCount > maxRetainedByteCount || now-r.messages[0].sentAt > retentionTimeout {
		r.byteCount -= len(r.messages[0].payload)
		r.messages[0] = retainedMessage{}
		r.messages = r.messages[1:]
	}
}

func (r *retainedMessages) findMessage(id uint64) *retainedMessage {
	if len(r.messages) == 0 || id-r.messages[0].id >= uint64(len(r.messages)) {
		return nil
	}
	return &r.messages[id-r.messages[0].id]
}

// resendFragments answers the payload of a frameResend. The caller holds mutex.
func (t *Transport) resendFragments(p *peer, request []byte) {
	message, bitmap := t.sender.retained.findMessage(binary.BigEndian.Uint64(request)), binary.BigEndian.Uint64(request[8:])
	if message == nil || message.to != p.id {
		return
	}
	fragmentCount := env.GetFragmentCount(len(message.payload))
	for index := range fragmentCount {
		if bitmap&(1<<index) != 0 && message.resentCount < fragmentCount {
			message.resentCount++
			t.enqueueFrame(p, getFragment(message.payload, message.id, index))
		}
	}
}

// scheduleResendRequests keeps the timer running exactly while a message is incomplete. The caller holds mutex.
func (r *receiver) scheduleResendRequests() {
	isNeeded := len(r.reassembler.awaited) > 0 && !r.isClosed()
	if isNeeded == r.isResendTimerRunning {
		return
	}
	r.isResendTimerRunning = isNeeded
	switch interval := new(env.ResendBudget).GetDelay(); {
	case !isNeeded:
		r.resendTimer.Stop()
	case r.resendTimer == nil:
		r.resendTimer = time.AfterFunc(interval, r.sendResendRequests)
	default:
		r.resendTimer.Reset(interval)
	}
}

// selectRequestedFragments returns the bitmap of the fragments that a later one has overtaken, and of the last one. Those
// between may only wait in a queue, which their copies would lengthen. If they are lost, the last one shows that.
func selectRequestedFragments(receivedBitmap uint64, fragmentCount int) uint64 {
	return (1<<bits.Len64(receivedBitmap) - 1 | 1<<(fragmentCount-1)) &^ receivedBitmap
}

func (r *receiver) sendResendRequests() {
	r.mutex.Lock()
	now := r.getTime()
	for message := range r.reassembler.awaited {
		// The tolerance keeps a fragment that arrived just after the timer started from costing a second interval.
		if now-message.activeAt < message.budget.GetDelay()*3/4 {
			continue
		}
		p, fragmentCount := r.peers[message.key.from], env.GetFragmentCount(len(message.payload))
		requested := selectRequestedFragments(message.receivedBitmap, fragmentCount)
		if p == nil || !message.budget.TakeRequest(bits.OnesCount64(requested), fragmentCount) {
			delete(r.reassembler.awaited, message)
			continue
		}
		message.activeAt = now
		request := binary.BigEndian.AppendUint64(make([]byte, 0, resendPayloadSize), message.key.id)
		r.enqueueFrame(p, frame{kind: frameResend, payload: binary.BigEndian.AppendUint64(request, requested)})
	}
	r.isResendTimerRunning = false
	r.scheduleResendRequests()
	r.mutex.Unlock()
	r.flushReadyPeers()
}
