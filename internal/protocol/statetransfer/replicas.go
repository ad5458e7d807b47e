package statetransfer

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Replicas holds a node's non-voting replicas, at most one of each shard. A pre-copy and the install that follows it share
// that replica, so the install fetches only the last entries.
type Replicas struct {
	endpoint  *rpc.Endpoint
	findState FindState
	// precopyIdleTimeout lets a transfer outlast the replacement of a silent leader.
	precopyIdleTimeout time.Duration
	replicas           map[wire.ShardID]*nonVotingReplica
}

// NewReplicas takes the time after which a group replaces a silent leader.
func NewReplicas(endpoint *rpc.Endpoint, findState FindState, leaderTimeout time.Duration) *Replicas {
	return &Replicas{
		endpoint: endpoint, findState: findState, precopyIdleTimeout: leaderTimeout + 4*PrecopyInterval,
		replicas: map[wire.ShardID]*nonVotingReplica{},
	}
}

// useReplica creates the replica of shard, or postpones its expiry.
func (r *Replicas) useReplica(shard wire.ShardID) *nonVotingReplica {
	replica := r.replicas[shard]
	if replica == nil {
		replica = &nonVotingReplica{endpoint: r.endpoint, usedAt: r.endpoint.Clock.Now()}
		r.replicas[shard] = replica
		r.scheduleExpiry(shard)
	}
	replica.usedAt = r.endpoint.Clock.Now()
	return replica
}

func (r *Replicas) scheduleExpiry(shard wire.ShardID) {
	runWhenIdle(r.endpoint.Clock, &r.replicas[shard].usedAt, replicaIdleTimeout, func() {
		if r.useReplica(shard).isFetching() {
			r.scheduleExpiry(shard)
		} else {
			delete(r.replicas, shard)
		}
	})
}

// IsAdvancing reports that the replica of shard has received a part of what it is fetching.
func (r *Replicas) IsAdvancing(shard wire.ShardID) bool { return r.replicas[shard].isAdvancing() }

// IsInstalling reports that FetchInitialState is advancing toward the first state of the group at address.
func (r *Replicas) IsInstalling(address wire.GroupAddress) bool {
	replica := r.replicas[address.Shard]
	return replica.isAdvancing() && replica.goal.successor != nil && replica.goal.successor.Group == address
}

// FetchInitialState obtains the state from which successor starts: that of its predecessor at exactly the seal, with the
// digest that the seal names. It prefers source. done runs only on success, and must clone the state to keep it.
func (r *Replicas) FetchInitialState(successor *wire.Descriptor, source wire.NodeID, done func(*index.State)) {
	address, replica := successor.Group, r.replicas[successor.Group.Shard]
	hasPredecessor := len(successor.PredecessorNodes) > 0 && successor.Predecessor.Shard == address.Shard
	// An install and the next pre-copy are both repeated, so neither may cancel an advancing fetch of the other.
	isCopyingLaterState := replica.isAdvancing() && replica.goal.group.Epoch >= address.Epoch
	if hasPredecessor && !isCopyingLaterState {
		r.useReplica(address.Shard).fetchInitialState(successor, r.findState(successor.Predecessor), source, done)
	}
}

// ServePrecopy copies the state that request names, and acknowledges it to caller. request.Sources must not be empty.
func (r *Replicas) ServePrecopy(caller rpc.Caller, request *wire.PrecopyRequest) {
	replica, done := r.useReplica(request.Group.Shard), func(*index.State) { caller.Reply(&wire.Acknowledgement{}) }
	// The request that started the fetch receives the acknowledgement.
	if replica.isAdvancing() {
		caller.Refuse(wire.RefusalInProgress)
		done = ignoreState
	}
	replica.fetchState(fetchGoal{group: request.Group, minIndex: request.MinIndex}, request.Sources, done)
	replica.precopiedEpoch = request.Group.Epoch
	replica.precopyExpiry = r.endpoint.Clock.RunAfter(r.precopyIdleTimeout, func() {
		replica.precopiedEpoch = 0
		replica.transfer.Cancel()
	})
}

// CountPrecopies returns the number of the current groups of shards that have chosen this node for their successors.
func (r *Replicas) CountPrecopies(shards *directory.Directory) (count int) {
	for shard, replica := range r.replicas {
		if replica.precopiedEpoch == shards.GetDescriptor(shard).Group.Epoch {
			count++
		}
	}
	return count
}
