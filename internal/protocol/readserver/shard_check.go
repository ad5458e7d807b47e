package readserver

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// checkKey is no valid key. Its read passes a barrier, and needs neither a page nor a value.
const checkKey = ""

// CheckShard reads checkKey, and calls done after the answer or the timeout. The breaker of shard records which it was.
func (s *Server) CheckShard(shard wire.ShardID, done func()) {
	s.groups.CallMember(groupclient.MemberCall{
		Shard: shard, Class: wire.ClassRead, Deadline: s.getDeadline(api.ReadTimeout),
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			return &wire.ReadRequest{Group: group, Key: checkKey}
		},
		Done: func(wire.Value) { done() },
	})
}

func (s *Server) answerShardCheck(caller rpc.Caller, group wire.GroupAddress) {
	s.store.PassBarrier(group, tstore.Reader{From: caller.Node, Key: wire.HashKey(checkKey), Done: func(state *index.State, refusal *wire.Refusal) {
		switch {
		case refusal != nil:
			refuseAfterBarrier(caller, refusal)
		case state.IsRestoring():
			caller.Refuse(wire.RefusalUnavailable)
		default:
			caller.Reply(&wire.ReadReply{})
		}
	}})
}
