package transport

import (
	"maps"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// datagramKind is the purpose of a sent datagram. That of a sealed one is the purpose of its first frame.
type datagramKind struct {
	// control is empty if the datagram starts with a message or a fragment.
	control string
	message wire.MessageKind
}

var (
	kindHello    = datagramKind{control: "hello"}
	kindOffer    = datagramKind{control: "offer"}
	kindReturned = datagramKind{control: "returned"}
	// kindEmpty confirms a session, or answers a ping.
	kindEmpty = datagramKind{control: "empty"}
)

// getSealedKind takes the frames of one datagram.
func getSealedKind(frames []queuedFrame) datagramKind {
	if len(frames) == 0 {
		return kindEmpty
	}
	switch first := &frames[0]; first.kind {
	case frameMessage:
		return datagramKind{message: wire.GetMessageKind(first.payload)}
	case frameFragment:
		if first.messageKind == (wire.MessageKind{}) {
			return datagramKind{control: "resent_fragment"}
		}
		return datagramKind{message: first.messageKind}
	case framePing:
		return datagramKind{control: "ping"}
	case frameResend:
		return datagramKind{control: "resend_request"}
	default:
		return datagramKind{control: "counter_report"}
	}
}

func (kind datagramKind) String() string {
	if kind.control != "" {
		return "transport/" + kind.control
	}
	return kind.message.String()
}

// GetSentDatagramCounts returns the totals since Listen by kind. They include the datagrams that the kernel refused.
func (t *Transport) GetSentDatagramCounts() map[string]uint64 {
	t.mutex.Lock()
	countsByKind := maps.Clone(t.sender.sentCounts)
	t.mutex.Unlock()
	counts := make(map[string]uint64, len(countsByKind))
	for kind, count := range countsByKind {
		counts[kind.String()] = count
	}
	return counts
}
