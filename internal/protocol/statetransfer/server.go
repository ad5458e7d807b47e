package statetransfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	pinIdleTimeout = 2 * pieceTimeout
	maxPinCount    = 64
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

// FindState returns this node's committed state as a current or retired member of a group, or nil. The caller does not modify it.
type FindState func(wire.GroupAddress) *index.State

// Server sends pieces of states to other nodes. All pieces of one transfer come from one pinned state.
type Server struct {
	endpoint  *rpc.Endpoint
	findState FindState
	pins      []*pinnedState
}

// NewServer returns a server whose HandleStateRequest the caller must register.
func NewServer(endpoint *rpc.Endpoint, findState FindState) *Server {
	return &Server{endpoint: endpoint, findState: findState}
}

// PinState lets other nodes fetch state by the returned checkpoint, until it has been idle for pinIdleTimeout.
func (s *Server) PinState(address wire.GroupAddress, state *index.State) wire.Checkpoint {
	return s.pinState(address, state).checkpoint
}

// HasPinBefore reports that a node may be fetching a state of the group at address that precedes position.
func (s *Server) HasPinBefore(address wire.GroupAddress, position wire.Position) bool {
	return slices.ContainsFunc(s.pins, func(pin *pinnedState) bool { return pin.group == address && pin.checkpoint.Position.IsBefore(position) })
}

func (s *Server) findPin(address wire.GroupAddress, checkpoint wire.Checkpoint) *pinnedState {
	for _, pin := range s.pins {
		if pin.group == address && pin.checkpoint == checkpoint {
			pin.usedAt = s.endpoint.Clock.Now()
			return pin
		}
	}
	return nil
}

// pinState makes state available to StateRequests. Above maxPinCount it drops the least recently used pin.
func (s *Server) pinState(address wire.GroupAddress, state *index.State) *pinnedState {
	checkpoint := state.GetCheckpoint()
	if pin := s.findPin(address, checkpoint); pin != nil {
		return pin
	}
	if len(s.pins) == maxPinCount {
		s.removePin(slices.MinFunc(s.pins, func(first, second *pinnedState) int { return cmp.Compare(first.usedAt, second.usedAt) }))
	}
	pin := &pinnedState{address, checkpoint, state.Clone(), make([]index.PieceCursor, 1), s.endpoint.Clock.Now()}
	s.pins = append(s.pins, pin)
	runWhenIdle(s.endpoint.Clock, &pin.usedAt, pinIdleTimeout, func() { s.removePin(pin) })
	return pin
}

func (s *Server) removePin(pin *pinnedState) {
	s.pins, pin.state = slices.DeleteFunc(s.pins, func(other *pinnedState) bool { return other == pin }), nil
}

// HandleStateRequest serves committed state, so a recovering or retired member serves it too.
func (s *Server) HandleStateRequest(caller rpc.Caller, request *wire.StateRequest) {
	pin, pieceIndex := s.findPin(request.Group, request.Checkpoint), int(request.PieceIndex)
	if state := s.findState(request.Group); state != nil && request.Checkpoint == (wire.Checkpoint{}) {
		pin = s.pinState(request.Group, state)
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

// runWhenIdle runs callback once usedAt is at least timeout ago.
func runWhenIdle(clock env.Clock, usedAt *time.Duration, timeout time.Duration, callback func()) {
	if remaining := *usedAt + timeout - clock.Now(); remaining > 0 {
		clock.RunAfter(remaining, func() { runWhenIdle(clock, usedAt, timeout, callback) })
	} else {
		callback()
	}
}
