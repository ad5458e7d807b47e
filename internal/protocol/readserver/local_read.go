package readserver

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// localRead is a client's read at a coordinator that is itself a member of a small group. It passes the barrier like
// any other read, but needs no message. If it is late or refused, the read continues as an ordinary call.
type localRead struct {
	server    *Server
	operation pstore.Operation
	request   wire.ReadRequest
	round     rpc.LocalRound
	// A read has a cached answer, or else a prefetch.
	answer *cachedAnswer
	fetch  *prefetch
	// done is nil once the local attempt no longer counts.
	done func(*wire.ReadReply)
}

// tryStartLocalRead declines in a cluster that is large enough for relays, whose members must count their demand.
func (s *Server) tryStartLocalRead(operation pstore.Operation, lookup *wire.ReadRequest, done func(*wire.ReadReply)) bool {
	if s.isConcentrated(1) || !s.groups.IsLocalMember(operation.Shard) {
		return false
	}
	r := &localRead{server: s, operation: operation, request: *lookup, round: rpc.LocalRound{Trace: operation.Trace}, done: done}
	if !s.groups.TryStartLocalRead(&r.round, operation.Shard, operation.Deadline, r.startHedges) {
		return false
	}
	operation.Trace.BeginWait(wire.WaitBarrier)
	reader := tstore.Reader{From: s.endpoint.Self, Key: wire.HashKey(lookup.Key), Done: r.finishBarrier}
	if r.answer = s.findCachedAnswer(lookup.Key); r.answer == nil {
		r.fetch = &prefetch{key: lookup.Key, resolveLocation: r.resolveLocation}
		reader.Prefetch = r.fetch.start
	}
	s.store.PassBarrier(s.directory.GetDescriptor(operation.Shard).Group, reader)
	return true
}

func (r *localRead) finishBarrier(state *index.State, refusal *wire.Refusal) {
	s := r.server
	if r.done == nil {
		return
	}
	r.round.ChargeRemainder(wire.WaitBarrier)
	switch {
	case s.checkReadable(state, refusal) != nil:
		r.finishAttempt(nil)
	case r.fetch != nil:
		r.fetch.finish(state, r.finishAttempt)
	case s.confirmAnswer(r.answer, r.operation.Shard, state):
		r.finishAttempt(&r.answer.reply)
	default:
		r.resolveLocation(state.LocateKey(r.request.Key), r.finishAttempt)
	}
}

func (r *localRead) resolveLocation(location index.Location, done func(*wire.ReadReply)) {
	r.server.resolveAndCacheAnswer(r.operation, location, &r.request, done)
}

// finishAttempt takes nil for a refusal. The ordinary call then asks this node again, and follows its refusal.
func (r *localRead) finishAttempt(reply *wire.ReadReply) {
	switch done := r.done; {
	case done == nil:
	case reply != nil:
		r.done = nil
		r.server.groups.FinishLocalRead(&r.round)
		done(reply)
	case !r.round.HasRace():
		r.done = nil
		r.round.Cancel()
		r.server.SendRead(r.operation, r.request, done)
	}
}

func (r *localRead) startHedges() {
	r.server.groups.CallMember(groupclient.MemberCall{
		Shard: r.operation.Shard, Class: r.operation.Class, Deadline: r.operation.Deadline, Trace: r.operation.Trace, LocalRound: &r.round,
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			request := r.request
			// A hedge is no further demand.
			request.Group, request.SlotWidth, request.Weight = group, 1, 0
			return &request
		},
		Done: func(body wire.Value) {
			done := r.done
			r.done = nil
			done(r.server.acceptReply(r.operation.Shard, r.request.Key, body))
		},
	})
}
