package readserver

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// PassShardBarrier passes answer a state that may serve reads and is current for all keys, or refuses the request of caller.
func (s *Server) PassShardBarrier(caller rpc.Caller, group wire.GroupAddress, answer func(*index.State)) {
	s.store.PassBarrier(group, tstore.Reader{From: caller.Node, NeedsAllKeys: true, Done: func(state *index.State, refusal *wire.Refusal) {
		if refusal = s.checkReadable(state, refusal); refusal != nil {
			refuseAfterBarrier(caller, refusal)
		} else {
			answer(state)
		}
	}})
}

// SendReadThrough sends each attempt of lookup to the next result of selectRelay, which merges it with other reads of the
// key. latency gives the hedge delay. done receives nil if no relay answered.
func (s *Server) SendReadThrough(operation pstore.Operation, lookup wire.ReadRequest, latency *hedging.Latency, selectRelay func() wire.NodeID, done func(*wire.ReadReply)) {
	s.groups.CallMember(groupclient.MemberCall{
		Shard: operation.Shard, Class: operation.Class, Deadline: operation.Deadline, Latency: latency,
		SelectRelay: func(wire.GroupAddress) wire.NodeID { return selectRelay() },
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			request := lookup
			request.Group, request.Relay = group, wire.RelayForKey
			return &request
		},
		Done: func(body wire.Value) {
			reply, _ := body.(*wire.ReadReply)
			done(reply)
		},
	})
}
