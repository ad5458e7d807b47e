package feed

import (
	"errors"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxRefilledNodeCount is the largest roster in which a node restores its copies of the feed. It must fetch every
	// segment for that, and in a larger one all holders of an object do not lose their disks within the retention.
	maxRefilledNodeCount = 128
	restoreParallelism   = 64
	segmentParallelism   = 8
)

// Refiller restores this node's copies of segments, and of the values that they refer to. It runs one pass at a time.
type Refiller struct {
	services
	// passes starts with the running one.
	passes []*refillPass
}

// changeRange has the changes after position, up to lastSequence. The zero value stands for all that the shard has.
type changeRange struct {
	position     wire.ChangePosition
	lastSequence uint64
}

// NewRefill returns a function that runs one pass over the feed of shard. The first pass covers the changes that the shard
// has then. Each later one repeats those with an object that was unreachable, until it is restored, lost or expired.
func (r *Refiller) NewRefill(shard wire.ShardID) (runPass func(done func(isComplete bool))) {
	var ranges []changeRange
	if len(r.directory.Catalog.Roster.Order) <= maxRefilledNodeCount {
		ranges = []changeRange{{}}
	}
	return func(done func(isComplete bool)) {
		pass := &refillPass{services: r.services, shard: shard, pending: ranges}
		pass.done = func() {
			if r.passes = r.passes[1:]; len(r.passes) > 0 {
				r.endpoint.Clock.RunAfterBatch(r.passes[0].requestChanges)
			}
			ranges = pass.failed
			done(len(ranges) == 0)
		}
		if r.passes = append(r.passes, pass); len(r.passes) == 1 {
			r.endpoint.Clock.RunAfterBatch(pass.requestChanges)
		}
	}
}

// refillPass reads ranges of one shard's feed in order.
type refillPass struct {
	services
	shard           wire.ShardID
	pending, failed []changeRange
	done            func()
}

func (p *refillPass) requestChanges() {
	// A retired cluster serves no feed.
	if len(p.pending) == 0 || p.directory.Catalog.Succession.IsRetired() {
		p.done()
		return
	}
	p.groups.CallMember(groupclient.MemberCall{
		Shard: p.shard, Class: wire.ClassMaintenance, Deadline: p.newOperation(p.shard).Deadline,
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			return &wire.ChangesRequest{Group: group, Position: p.pending[0].position, Prefixes: wire.NewPrefixList([]string{""}), MaxSize: maxReplySize}
		},
		Done: func(body wire.Value) {
			if reply, isReply := body.(*wire.ChangesReply); isReply {
				p.handleReply(reply)
			} else {
				p.failed = append(p.failed, p.pending...)
				p.done()
			}
		},
	})
}

func (p *refillPass) handleReply(reply *wire.ChangesReply) {
	current := &p.pending[0]
	advanceTo := func(sequence uint64) {
		if current.position.Sequence = sequence; sequence >= current.lastSequence {
			p.pending = p.pending[1:]
		}
		p.requestChanges()
	}
	switch err := checkPosition(current.position, reply); {
	case *current == changeRange{}:
		*current = changeRange{reply.Position, reply.Position.Sequence}
		advanceTo(reply.ExpiredSequence)
	case errors.Is(err, api.ErrCursorReset):
		advanceTo(current.lastSequence)
	case err != nil:
		advanceTo(reply.ExpiredSequence)
	default:
		p.restoreReply(reply, func(isComplete bool) {
			if !isComplete {
				p.failed = append(p.failed, changeRange{current.position, min(current.lastSequence, reply.LastSequence)})
			}
			advanceTo(reply.LastSequence)
		})
	}
}

// restoreReply restores the segments and values of reply. A lost object does not make it incomplete.
func (p *refillPass) restoreReply(reply *wire.ChangesReply, done func(isComplete bool)) {
	objects, hasAllSegments := listValues(reply.Changes), true
	rpc.RunParallel(len(reply.Segments), segmentParallelism, func(index int, done func(error)) {
		segment := &reply.Segments[index]
		p.loadSegment(p.newOperation(p.shard), segment, func(changes []wire.Change, err error) {
			if err == nil {
				objects = append(append(objects, &segment.Object), listValues(changes)...)
			} else if !errors.Is(err, api.ErrChangeLost) {
				hasAllSegments = false
			}
			done(nil)
		})
	}, func(error) {
		p.restoreCopies(objects, func(isComplete bool) { done(isComplete && hasAllSegments) })
	})
}

// restoreCopies is complete if each of objects that lists this node is restored or lost.
func (p *refillPass) restoreCopies(objects []*wire.Reference, done func(isComplete bool)) {
	isComplete := true
	objects = slices.DeleteFunc(objects, func(object *wire.Reference) bool { return !slices.Contains(object.Holders.GetNodes(), p.endpoint.Self) })
	// Large values must not multiply the bytes in transit.
	parallelism := restoreParallelism
	for _, object := range objects {
		parallelism = min(parallelism, 1+2*wire.MaxValueSize/(1+int(object.Size)))
	}
	rpc.RunParallel(len(objects), parallelism, func(index int, done func(error)) {
		p.objects.RestoreCopy(p.newOperation(p.shard), objects[index], func(isRestored bool) {
			if isRestored {
				done(nil)
				return
			}
			p.objects.CheckLoss(p.shard, objects[index], func(isLost bool, _ error) {
				isComplete = isComplete && isLost
				done(nil)
			})
		})
	}, func(error) { done(isComplete) })
}
