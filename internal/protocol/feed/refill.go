package feed

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxRefilledNodeCount is the largest roster in which a node restores its copies of the feed. It must fetch every
	// segment for that, and in a larger one all holders of an object do not lose their disks within the retention.
	maxRefilledNodeCount = 128
	restoreParallelism   = 64
	// maxRefillFailures ends the refill of a shard that does not answer.
	maxRefillFailures = 5
)

// Refiller restores this node's copies of segments, and of the values that they refer to, after a refill has restored
// those of the pages. It makes one pass, and skips what it cannot reach.
type Refiller struct {
	services
	// pendingShards starts with the shard that is being refilled.
	pendingShards []wire.ShardID
}

// ListPendingShards returns the shards whose refill has not ended.
func (r *Refiller) ListPendingShards() []wire.ShardID { return r.pendingShards }

// RefillShard queues a pass over the changes that shard has now.
func (r *Refiller) RefillShard(shard wire.ShardID) {
	if len(r.directory.Catalog.Roster.Order) > maxRefilledNodeCount {
		return
	}
	if r.pendingShards = append(r.pendingShards, shard); len(r.pendingShards) == 1 {
		r.startPass()
	}
}

func (r *Refiller) startPass() {
	pass := &refillPass{services: r.services, shard: r.pendingShards[0], done: func() {
		if r.pendingShards = r.pendingShards[1:]; len(r.pendingShards) > 0 {
			r.startPass()
		}
	}}
	pass.requestChanges()
}

// refillPass reads one shard's feed from its oldest change, up to the position at the start of the pass.
type refillPass struct {
	services
	shard wire.ShardID
	// end is zero until the first reply.
	position, end wire.ChangePosition
	failureCount  int
	done          func()
}

func (p *refillPass) requestChanges() {
	p.groups.CallMember(groupclient.MemberCall{
		Shard: p.shard, Class: wire.ClassMaintenance, Deadline: p.newOperation(p.shard).Deadline,
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			return &wire.ChangesRequest{Group: group, Position: p.position, Prefixes: wire.NewPrefixList([]string{""}), MaxSize: maxReplySize}
		},
		Done: func(body wire.Value) {
			if reply, isReply := body.(*wire.ChangesReply); isReply {
				p.handleReply(reply)
			} else if p.failureCount++; p.failureCount < maxRefillFailures {
				p.endpoint.Clock.RunAfter(failureBackoff, p.requestChanges)
			} else {
				p.done()
			}
		},
	})
}

func (p *refillPass) handleReply(reply *wire.ChangesReply) {
	if p.end == (wire.ChangePosition{}) {
		p.end = reply.Position
	}
	rpc.RunParallel(len(reply.Segments), 1, func(index int, done func(error)) {
		segment := &reply.Segments[index]
		p.loadSegment(p.newOperation(p.shard), segment, func(changes []wire.Change, _ error) {
			p.restoreCopies(append(listValues(changes), &segment.Object), done)
		})
	}, func(error) {
		p.restoreCopies(listValues(reply.Changes), func(error) {
			if checkPosition(p.position, reply) != nil {
				reply.LastSequence = reply.ExpiredSequence
			}
			if p.position = (wire.ChangePosition{Generation: p.end.Generation, Sequence: reply.LastSequence}); reply.Position.Generation == p.end.Generation && p.position.Sequence < p.end.Sequence {
				p.requestChanges()
			} else {
				p.done()
			}
		})
	})
}

func (p *refillPass) restoreCopies(objects []*wire.Reference, done func(error)) {
	objects = slices.DeleteFunc(objects, func(object *wire.Reference) bool { return !slices.Contains(object.Holders.GetNodes(), p.endpoint.Self) })
	// Large values must not multiply the bytes in transit.
	parallelism := restoreParallelism
	for _, object := range objects {
		parallelism = min(parallelism, 1+2*wire.MaxValueSize/(1+int(object.Size)))
	}
	rpc.RunParallel(len(objects), parallelism, func(index int, done func(error)) {
		p.objects.RestoreCopy(p.newOperation(p.shard), objects[index], func(bool) { done(nil) })
	}, done)
}
