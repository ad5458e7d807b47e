package tstore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A state moves in pieces that the receiver requests, so a slow or unreachable receiver costs the source nothing.
// See journal/state-transfer.md.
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
	pinIdleTimeout    = 2 * pieceTimeout
	maxPinCount       = 64
)

// pinnedState is a copy-on-write clone that stays unchanged while other nodes fetch it.
type pinnedState struct {
	group      wire.GroupAddress
	checkpoint wire.Checkpoint
	state      *index.State
	// cursors holds the start of each piece, as far as that is known.
	cursors []index.PieceCursor
	usedAt  time.Duration
}

func (s *Store) findPin(address wire.GroupAddress, checkpoint wire.Checkpoint) *pinnedState {
	for _, pin := range s.pins {
		if pin.group == address && pin.checkpoint == checkpoint {
			pin.usedAt = s.endpoint.Clock.Now()
			return pin
		}
	}
	return nil
}

// pinState makes state available to StateRequests. Above maxPinCount it drops the least recently used pin.
func (s *Store) pinState(address wire.GroupAddress, state *index.State) *pinnedState {
	checkpoint := state.GetCheckpoint()
	if pin := s.findPin(address, checkpoint); pin != nil {
		return pin
	}
	if len(s.pins) == maxPinCount {
		s.removePin(slices.MinFunc(s.pins, func(first, second *pinnedState) int { return cmp.Compare(first.usedAt, second.usedAt) }))
	}
	pin := &pinnedState{address, checkpoint, state.Clone(), make([]index.PieceCursor, 1), s.endpoint.Clock.Now()}
	s.pins = append(s.pins, pin)
	s.runWhenIdle(&pin.usedAt, pinIdleTimeout, func() { s.removePin(pin) })
	return pin
}

func (s *Store) removePin(pin *pinnedState) {
	s.pins, pin.state = slices.DeleteFunc(s.pins, func(other *pinnedState) bool { return other == pin }), nil
}

// runWhenIdle runs callback once usedAt is at least timeout ago.
func (s *Store) runWhenIdle(usedAt *time.Duration, timeout time.Duration, callback func()) {
	if remaining := *usedAt + timeout - s.endpoint.Clock.Now(); remaining > 0 {
		s.endpoint.Clock.RunAfter(remaining, func() { s.runWhenIdle(usedAt, timeout, callback) })
	} else {
		callback()
	}
}

// handleStateRequest serves committed state, so a recovering or retired member serves it too.
func (s *Store) handleStateRequest(caller rpc.Caller, request *wire.StateRequest) {
	pin, pieceIndex := s.findPin(request.Group, request.Checkpoint), int(request.PieceIndex)
	if g := s.findGroup(request.Group); g != nil && g.machine.hasState() && request.Checkpoint == (wire.Checkpoint{}) {
		pin = s.pinState(g.address, g.machine.state)
	}
	if pin == nil || pieceIndex >= len(pin.cursors)+maxPendingPieceCount {
		caller.Refuse(wire.RefusalUnavailable)
		return
	}
	reply := new(wire.StateReply)
	// A request that overtakes others has to find where their pieces end.
	for next := min(pieceIndex, len(pin.cursors)-1); next <= pieceIndex; next++ {
		cursor := pin.cursors[next]
		reply.Piece = pin.state.EncodePiece(&cursor)
		if reply.HasMore = cursor.HasMore(); next+1 == len(pin.cursors) {
			pin.cursors = append(pin.cursors, cursor)
		}
	}
	if pieceIndex == 0 {
		reply.Header, reply.Checkpoint = pin.state.GetHeader(), pin.checkpoint
		reply.Header.Successor, reply.Header.TermEnds = pin.state.Successor, pin.state.TermEnds
	}
	caller.Reply(reply)
}

// transfer fetches one state from one source.
type transfer struct {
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

// startTransfer passes done the state at checkpoint, or the current one if that is zero, or nil after a failure.
func (s *Store) startTransfer(source wire.NodeID, address wire.GroupAddress, checkpoint wire.Checkpoint, done func(*index.State)) *transfer {
	t := &transfer{endpoint: s.endpoint, source: source, next: wire.StateRequest{Group: address, Checkpoint: checkpoint}, hasMore: true, done: done}
	t.requestPiece(firstPieceTimeout)
	return t
}

// isRunning, isReceiving and cancel accept a nil transfer.
func (t *transfer) isRunning() bool { return t != nil && t.done != nil }

func (t *transfer) isReceiving() bool { return t.isRunning() && t.builder != nil }

func (t *transfer) cancel() {
	if t.isRunning() {
		for _, race := range t.pending {
			race.Finish()
		}
		t.done, t.builder, t.pending = nil, nil, nil
	}
}

func (t *transfer) finish(state *index.State, err error) {
	if err != nil {
		t.endpoint.Counters.InvalidStates++
		t.endpoint.Logger.Debug("discarded an invalid state from a peer", "error", err)
	}
	done := t.done
	t.cancel()
	done(state)
}

func (t *transfer) requestPiece(timeout time.Duration) {
	request, roundTrip := t.next, t.endpoint.RoundTrip.GetTimeout()+t.queueDelay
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
func (t *transfer) recordLatency(latency time.Duration) {
	if t.queueDelay = max(0, latency-t.endpoint.RoundTrip.GetBase()); t.queueDelay > maxQueueDelay {
		t.nextRequestAt = t.endpoint.Clock.Now() + min(t.queueDelay, pieceRetryDelay)
	}
}

func (t *transfer) addPiece(reply *wire.StateReply) (err error) {
	if t.builder == nil {
		if t.builder, err = newGroupBuilder(reply.Header, t.next.Group); err != nil {
			return err
		}
		t.next.Checkpoint = cmp.Or(t.next.Checkpoint, reply.Checkpoint)
	}
	t.hasMore = t.hasMore && reply.HasMore
	return t.builder.AddPiece(reply.Piece)
}

func (t *transfer) continueTransfer() {
	switch delay := t.nextRequestAt - t.endpoint.Clock.Now(); {
	case !t.isRunning():
	case !t.hasMore && len(t.pending) == 0:
		t.finish(t.builder.GetState(t.next.Checkpoint))
	case !t.hasMore || t.isPacing || len(t.pending) == maxPendingPieceCount || len(t.pending) > 0 && t.queueDelay > maxQueueDelay:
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

// newGroupBuilder starts a state from its header, which must belong to the group at address.
func newGroupBuilder(header *wire.State, address wire.GroupAddress) (*index.Builder, error) {
	if header == nil || header.Shard != address.Shard || header.Epoch != address.Epoch || header.Applied.Index == 0 {
		return nil, errors.New("the header of the snapshot is missing, or is not that of a state of its group")
	}
	return index.NewBuilder(header)
}
