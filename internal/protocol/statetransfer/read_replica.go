package statetransfer

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Every read replica fetches every entry, which in a large cluster exceeds the link of one member. With the square
// of n times syncWidthNodeCount nodes, n members share each slot of those fetches. Each runs its own barriers.
const syncWidthNodeCount = 64

// PrepareReplica reports whether this node can serve reads of shard as a replica. If it cannot, it starts
// to fetch the state.
func (r *Replicas) PrepareReplica(shards *directory.Directory, shard wire.ShardID) bool {
	m, descriptor := r.useReplica(shard), shards.GetDescriptor(shard)
	switch members := shards.GetMembers(shard); {
	case m.getAppliedIndex(descriptor.Group) > 0:
		return true
	case m.isFetching():
	case m.getAppliedIndex(descriptor.Predecessor) > 0 && m.goal.group != descriptor.Group && (m.goal.group != descriptor.Predecessor || m.goal.successor == nil):
		r.FetchInitialState(descriptor, r.endpoint.Self, ignoreState)
	default:
		m.fetchState(fetchGoal{group: descriptor.Group}, r.endpoint.OrderCandidates(members, r.endpoint.Random.IntN(len(members))), ignoreState)
	}
	return false
}

// SyncReplica brings the replica of shard up to a barrier that starts after this call. done receives nil
// if that failed or the shard is being restored, and otherwise a state that is valid only during the call.
func (r *Replicas) SyncReplica(shards *directory.Directory, client *groupclient.Client, shard wire.ShardID, weight uint32, deadline time.Duration, done func(state *index.State, isHot bool)) {
	m, address := r.useReplica(shard), shards.GetDescriptor(shard).Group
	appliedIndex, applied := m.getAppliedIndex(address), m.getCheckpoint(address)
	nodeCount := len(shards.Catalog.Roster.Order)
	slotWidth := max(1, min(int(math.Sqrt(float64(nodeCount)/syncWidthNodeCount)), len(shards.GetMembers(shard))))
	client.CallMember(groupclient.MemberCall{
		Shard: shard, Class: wire.ClassRead, Deadline: deadline, SlotWidth: uint8(slotWidth),
		BuildRequest: func(current wire.GroupAddress, _ bool) wire.Value {
			if current != address || appliedIndex == 0 {
				return nil
			}
			return &wire.FollowRequest{Group: address, Applied: applied, NeedsBarrier: true, Weight: weight * uint32(slotWidth)}
		},
		Done: func(body wire.Value) {
			reply, isReply := body.(*wire.FollowReply)
			// Another fetch may have replaced the state with an older one, which the reply does not extend.
			if !isReply || m.getAppliedIndex(address) < appliedIndex {
				done(nil, false)
				return
			}
			m.applyReply(address, reply)
			if m.state == nil || reply.NeedsState || reply.HasMore || m.state.IsRestoring() {
				done(nil, false)
				return
			}
			done(m.state, reply.IsHot)
		},
	})
}
