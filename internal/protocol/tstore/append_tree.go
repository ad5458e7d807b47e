package tstore

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// appendTree spreads the cost of a leader's appends over several links. It divides n members into about √n subtrees, and sends
// an append to one member of each, which forwards it to the others. All respond to the leader.
//
// To Raft, a forwarded append is only a delayed one. A member that misses one gets its own copy, because it then needs other entries
// than its subtree. See journal/write-fan-out.md.
type appendTree struct {
	*membership
	leader *leader

	// pending holds the appends of the current batch of events.
	pending []treeAppend
	// forwarders holds the last forwarder of each subtree. It changes only if another member is ahead, so appends stay in order.
	forwarders map[int]int
}

type treeAppend struct {
	subtree  int
	members  []int
	envelope wire.Envelope
}

func (t *treeAppend) getMessage() *wire.RaftMessage { return t.envelope.Body.(*wire.RaftMessage) }

// tryQueueAppend reports whether flushAppends will send envelope. A distant member gets its own copy, because its forwarder
// could be at a third site.
func (t *appendTree) tryQueueAppend(member int, envelope wire.Envelope) bool {
	message := envelope.Body.(*wire.RaftMessage)
	if len(t.nodes) <= groupclient.MaxLocalGroupSize || len(message.Entries) == 0 || t.endpoint.GetActiveFormat() < wire.SafetyFormat ||
		!t.endpoint.RoundTrip.IsNear(t.nodes[member]) {
		return false
	}
	subtree := member % int(math.Sqrt(float64(len(t.nodes))))
	index := slices.IndexFunc(t.pending, func(queued treeAppend) bool {
		other := queued.getMessage()
		return queued.subtree == subtree && other.Term == message.Term && other.Log == message.Log && len(other.Entries) == len(message.Entries)
	})
	if index < 0 {
		index, t.pending = len(t.pending), append(t.pending, treeAppend{subtree: subtree, envelope: envelope})
	}
	t.pending[index].members = append(t.pending[index].members, member)
	return true
}

// flushAppends must be called once the RawNode has no further output.
func (t *appendTree) flushAppends() {
	for _, queued := range t.pending {
		forwarder, hasForwarder := t.selectForwarder(queued)
		message := *queued.getMessage()
		for _, member := range queued.members {
			if !hasForwarder {
				t.endpoint.SendEnvelope(t.nodes[member], queued.envelope)
			} else if member != forwarder {
				message.Recipients = append(message.Recipients, uint8(member))
			}
		}
		if hasForwarder {
			t.endpoint.SendEnvelope(t.nodes[forwarder], wire.Envelope{Class: queued.envelope.Class, Body: &message})
		}
	}
	t.pending = nil
}

// selectForwarder returns the member of queued that has acknowledged the most, unless its last append is overdue.
func (t *appendTree) selectForwarder(queued treeAppend) (forwarder int, exists bool) {
	if len(queued.members) == 1 {
		return 0, false
	}
	if forwarder = t.forwarders[queued.subtree]; !slices.Contains(queued.members, forwarder) {
		forwarder = queued.members[0]
	}
	for _, member := range queued.members {
		if t.leader.members[member].acceptedIndex > t.leader.members[forwarder].acceptedIndex {
			forwarder = member
		}
	}
	if t.leader.members[forwarder].acceptedIndex == 0 || !t.leader.isAwaitingAppend(forwarder) {
		return 0, false
	}
	if t.forwarders == nil {
		t.forwarders = map[int]int{}
	}
	t.forwarders[queued.subtree] = forwarder
	return forwarder, true
}

// forwardAppend sends received to its recipients, if it has any. It returns the member whose Raft sent that message.
func (t *appendTree) forwardAppend(class wire.Class, sender int, received *wire.RaftMessage) (origin int) {
	if pb.MessageType(received.Type) != pb.MsgApp {
		return sender
	}
	if received.Origin > 0 && int(received.Origin) <= len(t.nodes) {
		return int(received.Origin) - 1
	}
	if len(received.Recipients) > 0 {
		forwarded := *received
		forwarded.Recipients, forwarded.Origin = nil, uint8(sender+1)
		for member, node := range t.nodes {
			if slices.Contains(received.Recipients, uint8(member)) {
				t.endpoint.Notify(node, class, &forwarded)
			}
		}
	}
	return sender
}
