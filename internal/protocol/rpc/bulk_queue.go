package rpc

import (
	"slices"
	"sort"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A message of a write or of maintenance is bulk from minBulkSize bytes on. Smaller ones decide or confirm something.
	minBulkSize = 512
	// Above maxBulkByteCount in one queue, messages leave without a window, and the limits of the network apply.
	maxBulkByteCount = 8 << 20
	maxBulkWait      = 5 * time.Second
)

// outgoingMessage is an encoded message, and the calls whose requests it has.
type outgoingMessage struct {
	to       wire.NodeID
	payload  []byte
	calls    []*call
	isReply  bool
	queuedAt time.Duration
}

// bulkQueue holds the messages that wait for one window.
type bulkQueue struct {
	endpoint  *Endpoint
	window    bulkWindow
	messages  []outgoingMessage
	byteCount int
}

func newBulkQueue(e *Endpoint, isDeferrable bool) *bulkQueue {
	q := &bulkQueue{endpoint: e}
	q.window = bulkWindow{endpoint: e, isDeferrable: isDeferrable, hasBacklog: q.hasBacklog, onOpen: q.drainMessages}
	return q
}

func (q *bulkQueue) hasBacklog() bool { return len(q.messages) > 0 }

// sendMessage takes the envelope that the payload of message encodes.
func (e *Endpoint) sendMessage(envelope *wire.Envelope, message outgoingMessage) {
	// A leader paces its appends by their commits. A delay here would only keep the proposers repeating their writes.
	_, isRaft := envelope.Body.(*wire.RaftMessage)
	switch message.isReply = envelope.IsReply; {
	case isRaft || len(message.payload) < minBulkSize || envelope.Class == wire.ClassRead || envelope.Class == wire.ClassBackground:
		e.transmitMessage(message)
	case envelope.Class == wire.ClassWrite:
		e.writeQueue.addMessage(message)
	default:
		e.maintenanceQueue.addMessage(message)
	}
}

// SendThroughWindow is SendEnvelope for a message to a peer that waits for the window of writes, whatever its type and size.
func (e *Endpoint) SendThroughWindow(to wire.NodeID, envelope wire.Envelope) {
	e.writeQueue.addMessage(outgoingMessage{to: to, payload: e.encodeMessage(envelope)})
}

func (e *Endpoint) transmitMessage(message outgoingMessage) {
	for _, request := range message.calls {
		e.recordSentCall(request)
	}
	e.Network.Send(message.to, message.payload)
}

func (q *bulkQueue) transmitMessage(message outgoingMessage) {
	q.endpoint.transmitMessage(message)
	q.window.chargeDatagrams(env.GetFragmentCount(len(message.payload)))
}

func (q *bulkQueue) addMessage(message outgoingMessage) {
	if !q.hasBacklog() && q.window.isOpen() {
		q.transmitMessage(message)
		return
	}
	message.queuedAt = q.endpoint.Clock.Now()
	for _, request := range message.calls {
		request.race.recordQueuedCall()
	}
	// Replies come first, because their callers cannot tell this wait from a loss.
	index := len(q.messages)
	if message.isReply {
		index = sort.Search(index, func(index int) bool { return !q.messages[index].isReply })
	}
	q.messages, q.byteCount = slices.Insert(q.messages, index, message), q.byteCount+len(message.payload)
	q.drainMessages()
}

// drainMessages drops the messages that have expired, and the requests whose races have ended.
func (q *bulkQueue) drainMessages() {
	for q.byteCount > maxBulkByteCount || q.hasBacklog() && q.window.isOpen() {
		message := q.messages[0]
		q.messages[0], q.messages, q.byteCount = outgoingMessage{}, q.messages[1:], q.byteCount-len(message.payload)
		isExpired, isAwaited := q.endpoint.Clock.Now() >= message.queuedAt+maxBulkWait, len(message.calls) == 0
		for _, request := range message.calls {
			request.race.recordDequeuedCall(request, isExpired)
			isAwaited = isAwaited || request.onReply != nil
		}
		if isAwaited && !isExpired {
			q.transmitMessage(message)
		}
	}
}

// recordQueuedCall stops the race's schedule: a request that has not left is not late.
func (r *Race) recordQueuedCall() {
	if r.queuedCount++; r.queuedCount == 1 {
		r.queuedAt = r.endpoint.Clock.Now()
	}
}

// recordDequeuedCall starts the round again. No client waits for maintenance, so its deadline moves too.
func (r *Race) recordDequeuedCall(request *call, isExpired bool) {
	now := r.endpoint.Clock.Now()
	if r.queuedCount--; isExpired {
		return
	}
	if r.Class == wire.ClassMaintenance {
		r.Deadline += now - r.queuedAt
	}
	r.queuedAt, r.roundStartedAt = now, now
	r.distantReplyAt = max(r.distantReplyAt, now+request.distance+r.roundDelay)
}

// isAwaitingWindow reports that the race must neither hedge nor time out yet.
func (r *Race) isAwaitingWindow() bool {
	now := r.endpoint.Clock.Now()
	return r.queuedCount > 0 && (now < r.Deadline || r.Class == wire.ClassMaintenance && now < r.queuedAt+maxBulkWait)
}
