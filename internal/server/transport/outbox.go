package transport

import (
	"sync"
	"sync/atomic"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxOutboxMessageCount limits the calls of Send between two calls of Flush.
const maxOutboxMessageCount = 1 << 16

type outboundMessage struct {
	to      wire.NodeID
	payload []byte
}

// outbox holds messages from Send until Flush. It has its own lock, so Send never waits for encryption,
// and the transport's own flushes never send a message before the caller's Flush.
type outbox struct {
	mutex    sync.Mutex
	messages []outboundMessage
	// hasMessages is set whenever messages is not empty.
	hasMessages atomic.Bool
	// spare is the second buffer. Transport.mutex guards it.
	spare []outboundMessage
}

func (o *outbox) addMessage(message outboundMessage) (isAdded bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.messages) == maxOutboxMessageCount {
		return false
	}
	if len(o.messages) == 0 {
		o.hasMessages.Store(true)
	}
	o.messages = append(o.messages, message)
	return true
}

// drainMessages removes every message and passes it to visit. The caller holds Transport.mutex.
func (o *outbox) drainMessages(visit func(outboundMessage)) {
	o.mutex.Lock()
	messages := o.messages
	o.messages = o.spare
	o.hasMessages.Store(false)
	o.mutex.Unlock()
	for _, message := range messages {
		visit(message)
	}
	clear(messages)
	o.spare = messages[:0]
}
