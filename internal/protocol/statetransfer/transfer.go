// Package statetransfer copies a shard's committed state between nodes: whole, in pieces, and then entry by entry.
//
// The receiver requests every piece, so a slow or unreachable receiver costs the source nothing. Nothing here votes or
// decides what is current: a received state is verified against its digest, and may be old. See journal/state-transfer.md.
package statetransfer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// pieceInterval limits a transfer to 3 MB/s. All members of a new group fetch at once, and may share a link.
	pieceInterval        = 16 * time.Millisecond
	maxPendingPieceCount = 4
	// A piece that takes maxQueueDelay more than a round trip shows a queue, which would delay reads too.
	maxQueueDelay = 60 * time.Millisecond
	// pieceRetryDelay, plus a round trip, lets the transport request lost fragments first.
	pieceRetryDelay = 250 * time.Millisecond
	// firstPieceTimeout is shorter than pieceTimeout, because giving up a source loses nothing yet.
	firstPieceTimeout = 600 * time.Millisecond
	pieceTimeout      = 2 * time.Second
)

// Transfer fetches one state from one source.
type Transfer struct {
	endpoint *rpc.Endpoint
	source   wire.NodeID
	// next is the request for the next piece.
	next wire.StateRequest
	// builder is nil until the first piece arrives.
	builder  *index.Builder
	pending  []*rpc.Race
	hasMore  bool
	isPacing bool
	// queueDelay is how much longer than a round trip the last piece took.
	queueDelay    time.Duration
	nextRequestAt time.Duration
	// done is nil once the transfer has ended.
	done func(*index.State)
}

// Start passes done the state at checkpoint, or the current one if that is zero, or nil after a failure.
func Start(endpoint *rpc.Endpoint, source wire.NodeID, address wire.GroupAddress, checkpoint wire.Checkpoint, done func(*index.State)) *Transfer {
	t := &Transfer{endpoint: endpoint, source: source, next: wire.StateRequest{Group: address, Checkpoint: checkpoint}, hasMore: true, done: done}
	t.requestPiece(firstPieceTimeout)
	return t
}

// IsRunning is false for a nil transfer.
func (t *Transfer) IsRunning() bool { return t != nil && t.done != nil }

func (t *Transfer) isReceiving() bool { return t.IsRunning() && t.builder != nil }

// Cancel ends the transfer without a call of done. It accepts a nil transfer.
func (t *Transfer) Cancel() {
	if t.IsRunning() {
		for _, race := range t.pending {
			race.Finish()
		}
		t.done, t.builder, t.pending = nil, nil, nil
	}
}

func (t *Transfer) finish(state *index.State, err error) {
	if err != nil {
		t.endpoint.Counters.InvalidStates++
		t.endpoint.Logger.Debug("discarded an invalid state from a peer", "error", err)
	}
	done := t.done
	t.Cancel()
	done(state)
}

func (t *Transfer) requestPiece(timeout time.Duration) {
	request, roundTrip := t.next, t.endpoint.RoundTrip.Excess.GetTimeout()+t.endpoint.RoundTrip.GetDistance(t.source)+t.queueDelay
	t.next.PieceIndex++
	sentAt := t.endpoint.Clock.Now()
	t.nextRequestAt = sentAt + pieceInterval
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: pieceRetryDelay + roundTrip, Deadline: sentAt + timeout + 4*roundTrip}
	race.OnTimeout = func() { t.finish(nil, nil) }
	race.RunRound = func(int) {
		// A late piece is usually queued behind others, and each repeat would lengthen that queue.
		race.Delay *= 2
		race.Call(t.source, &request, func(body wire.Value) {
			race.Finish()
			t.recordLatency(t.endpoint.Clock.Now() - sentAt)
			t.pending = slices.DeleteFunc(t.pending, func(other *rpc.Race) bool { return other == race })
			if reply, isReply := body.(*wire.StateReply); !isReply {
				t.finish(nil, nil)
			} else if err := t.addPiece(reply); err != nil {
				t.finish(nil, err)
			} else {
				t.continueTransfer()
			}
		})
	}
	t.pending = append(t.pending, race)
	t.endpoint.StartRace(race)
}

// recordLatency leaves a congested path idle for as long as the last piece has occupied it.
func (t *Transfer) recordLatency(latency time.Duration) {
	if t.queueDelay = max(0, latency-t.endpoint.RoundTrip.Excess.GetBase()-t.endpoint.RoundTrip.GetDistance(t.source)); t.queueDelay > maxQueueDelay {
		t.nextRequestAt = t.endpoint.Clock.Now() + min(t.queueDelay, pieceRetryDelay)
	}
}

func (t *Transfer) addPiece(reply *wire.StateReply) (err error) {
	if t.builder == nil {
		if t.builder, err = NewGroupBuilder(reply.Header, t.next.Group); err != nil {
			return err
		}
		t.next.Checkpoint = cmp.Or(t.next.Checkpoint, reply.Checkpoint)
	}
	t.hasMore = t.hasMore && reply.HasMore
	return t.builder.AddPiece(reply.Piece)
}

// isWindowFull allows only one pending piece on a congested path.
func (t *Transfer) isWindowFull() bool {
	isCongested := t.queueDelay > maxQueueDelay
	return len(t.pending) == maxPendingPieceCount || isCongested && len(t.pending) > 0
}

func (t *Transfer) continueTransfer() {
	switch delay := t.nextRequestAt - t.endpoint.Clock.Now(); {
	case !t.IsRunning():
	case !t.hasMore && len(t.pending) == 0:
		t.finish(t.builder.GetState(t.next.Checkpoint))
	case !t.hasMore || t.isPacing || t.isWindowFull():
	case delay > 0:
		t.isPacing = true
		t.endpoint.Clock.RunAfter(delay, func() {
			t.isPacing = false
			t.continueTransfer()
		})
	default:
		t.requestPiece(pieceTimeout)
		t.continueTransfer()
	}
}

// NewGroupBuilder starts a state from its header, which must belong to the group at address.
func NewGroupBuilder(header *wire.State, address wire.GroupAddress) (*index.Builder, error) {
	isOfGroup := header != nil && header.Shard == address.Shard && header.Epoch == address.Epoch
	if !isOfGroup || header.Applied.Index == 0 {
		return nil, errors.New("the header of the snapshot is missing, or is not that of a state of its group")
	}
	return index.NewBuilder(header)
}
