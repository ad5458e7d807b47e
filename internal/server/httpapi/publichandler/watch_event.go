package publichandler

import (
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// changeEvent is the encoding of one api.KeyState, which all of its followers share.
type changeEvent struct {
	encodeOnce sync.Once
	// state is nil once encoded is set.
	state   *api.KeyState
	encoded []byte

	// A large event counts against a budget while it is being sent, because slow followers can each keep another old one.
	// payer is one of senders, or nil without any. So a client pays only while it is still receiving.
	mutex   sync.Mutex
	senders map[*watchStream]struct{}
	payer   *watchStream
}

// getEncoding keeps the work off the event loop.
func (event *changeEvent) getEncoding() []byte {
	event.encodeOnce.Do(func() {
		state := event.state
		result := newBatchResult(&keyRead{key: state.Key, result: api.ReadResult{Version: state.Version, Value: state.Value}})
		// The copy has no spare capacity.
		event.encoded = append([]byte(nil), appendJSONEvent(nil, publicapi.WatchEventChange, result)...)
		state.Value, event.state = nil, nil
	})
	return event.encoded
}

func appendJSONEvent(buffer []byte, name string, document any) []byte {
	// Both documents have only integers and valid strings. JSON escapes every line break.
	data, _ := json.Marshal(document)
	return append(append(append(append(append(buffer, "event: "...), name...), "\ndata: "...), data...), "\n\n"...)
}

// eventBudget counts the bytes of the large events that are being sent.
type eventBudget = admission.Pool[listener.ClientAddress, *changeEvent]

func newEventBudget(byteCount int) *eventBudget {
	return admission.NewPool[listener.ClientAddress, *changeEvent](byteCount)
}

func (event *changeEvent) tryAddSender(budget *eventBudget, added *watchStream) bool {
	event.mutex.Lock()
	defer event.mutex.Unlock()
	if event.payer == nil {
		if !budget.Acquire(added.connection.Client, event, len(event.encoded), 0) {
			return false
		}
		event.payer, event.senders = added, map[*watchStream]struct{}{}
	}
	event.senders[added] = struct{}{}
	return true
}

// removeSender passes the cost on to another sender. It closes the connections of those whose clients cannot pay.
func (event *changeEvent) removeSender(budget *eventBudget, removed *watchStream) {
	event.mutex.Lock()
	defer event.mutex.Unlock()
	if delete(event.senders, removed); removed != event.payer {
		return
	}
	budget.Release(removed.connection.Client, event, len(event.encoded))
	for sender := range event.senders {
		if budget.Acquire(sender.connection.Client, event, len(event.encoded), 0) {
			event.payer = sender
			return
		}
		delete(event.senders, sender)
		sender.connection.Interrupt()
	}
	event.payer, event.senders = nil, nil
}
