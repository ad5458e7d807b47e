package refill

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	batchPageCount        = 32
	inspectionParallelism = 8
	maxRequestRanges      = 16
	// maxRunningBatches and minBatchInterval bound the work for a shard whose waiters need different batches.
	maxRunningBatches = 8
	minBatchInterval  = 16 * time.Millisecond
	// maxSharedByteRate bounds the bytes per second that a member receives for a shard, beyond those of one waiter.
	maxSharedByteRate = 512 << 10
)

// inventoryServer tells nodes about their copies in the shards that this node is a member of. The nodes that wait for
// one batch of pages share its barrier and its inspections. See journal/copies.md.
type inventoryServer struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	objects   *pstore.Store
	store     *tstore.Store
	queues    map[wire.ShardID]*waitQueue
}

// waitQueue has the waiters of one shard, at most one for each node.
//
// A waiter gets only a batch whose barrier started after its request arrived. Once its allowance ends, a batch in its
// own ranges follows, so no other node can starve it.
type waitQueue struct {
	server       *inventoryServer
	waiters      map[wire.NodeID]*waiter
	hasBarrier   bool
	runningCount int
	nextBatchAt  time.Duration
	// timer, unless nil, calls startDueBatch at timerAt.
	timer   env.Timer
	timerAt time.Duration
}

type waiter struct {
	caller    rpc.Caller
	request   *wire.InventoryRequest
	dueAt     time.Duration
	isInBatch bool
}

// ServeInventories registers the handlers of a member.
func ServeInventories(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, store *tstore.Store) {
	s := &inventoryServer{endpoint: endpoint, directory: shards, objects: objects, store: store, queues: map[wire.ShardID]*waitQueue{}}
	rpc.Handle(endpoint, s.handleCopySequence)
	rpc.Handle(endpoint, s.handleInventory)
}

func (s *inventoryServer) handleCopySequence(caller rpc.Caller, request *wire.CopySequenceRequest) {
	s.store.ServeBehindBarrier(caller, request.Group, func(state *index.State) {
		caller.Reply(&wire.CopySequenceReply{Sequence: state.GetCommittedCopySequence(caller.Node)})
	})
}

func (s *inventoryServer) handleInventory(caller rpc.Caller, request *wire.InventoryRequest) {
	shard := request.Group.Shard
	hasEmptyRange := slices.ContainsFunc(request.Ranges, func(keys wire.KeyRange) bool { return !keys.ContainsKey(keys.Start) })
	if shard == wire.SystemShard || !s.directory.HasShard(shard) || len(request.Ranges) == 0 || len(request.Ranges) > maxRequestRanges || hasEmptyRange {
		caller.Refuse(wire.RefusalUnavailable)
		return
	}
	q := s.queues[shard]
	if q == nil {
		q = &waitQueue{server: s, waiters: map[wire.NodeID]*waiter{}}
		s.queues[shard] = q
	}
	if existing := q.waiters[caller.Node]; existing != nil && existing.request.Nonce == request.Nonce && existing.request.Group == request.Group {
		return
	}
	allowance := min(time.Duration(request.WaitMillis)*time.Millisecond, getWaitAllowance(s.directory.GetShardCount()))
	added := &waiter{caller: caller, request: request, dueAt: s.endpoint.Clock.Now() + allowance}
	q.waiters[caller.Node] = added
	q.scheduleBatch(added.dueAt)
}

func (q *waitQueue) scheduleBatch(startAt time.Duration) {
	if q.timer != nil {
		if q.timerAt <= startAt {
			return
		}
		q.timer.Stop()
	}
	clock := q.server.endpoint.Clock
	q.timerAt, q.timer = startAt, clock.RunAfter(startAt-clock.Now(), func() {
		q.timer = nil
		q.startDueBatch()
	})
}

// listIdleWaiters returns the waiters that are in no batch, ordered by node.
func (q *waitQueue) listIdleWaiters() (idle []*waiter) {
	for _, node := range slices.Sorted(maps.Keys(q.waiters)) {
		if !q.waiters[node].isInBatch {
			idle = append(idle, q.waiters[node])
		}
	}
	return idle
}

// startDueBatch runs one barrier at a time, because only the state behind it tells which waiters a batch serves.
func (q *waitQueue) startDueBatch() {
	idle, endpoint := q.listIdleWaiters(), q.server.endpoint
	if len(idle) == 0 || q.hasBarrier || q.runningCount >= maxRunningBatches {
		return
	}
	due := slices.MinFunc(idle, func(first, second *waiter) int { return cmp.Compare(first.dueAt, second.dueAt) })
	if startAt := max(due.dueAt, q.nextBatchAt); endpoint.Clock.Now() < startAt {
		q.scheduleBatch(startAt)
		return
	}
	candidates := slices.DeleteFunc(idle, func(other *waiter) bool {
		return other.request.Group != due.request.Group || other.request.NeedsDatagrams != due.request.NeedsDatagrams
	})
	q.hasBarrier, q.nextBatchAt = true, endpoint.Clock.Now()+minBatchInterval
	q.server.store.PassBarrier(due.request.Group, tstore.Reader{From: endpoint.Self, NeedsAllKeys: true, Done: func(state *index.State, refusal *wire.Refusal) {
		if refusal == nil {
			q.runBatch(newBatch(state, due, candidates))
		} else {
			for _, refused := range candidates {
				q.sendReply(refused, refusal)
			}
		}
		q.hasBarrier = false
		q.scheduleBatch(endpoint.Clock.Now())
	}})
}

func (q *waitQueue) sendReply(to *waiter, reply wire.Value) {
	if q.waiters[to.caller.Node] == to {
		delete(q.waiters, to.caller.Node)
	}
	to.caller.Reply(reply)
}

func (q *waitQueue) runBatch(b *batch) {
	clock, startedAt := q.server.endpoint.Clock, q.server.endpoint.Clock.Now()
	q.runningCount++
	rpc.RunParallel(len(b.pages), inspectionParallelism, func(position int, done func(error)) {
		q.server.objects.InspectPage(newOperation(clock, b.shard), &b.pages[position], b.holders, func(inspection *wire.InspectPageReply, err error) {
			b.addInspection(inspection, err)
			done(nil)
		})
	}, func(error) {
		q.runningCount--
		for _, served := range b.waiters {
			q.sendReply(served, b.replies[served.caller.Node])
		}
		q.nextBatchAt = max(q.nextBatchAt, startedAt) + time.Duration(b.getSharedByteCount())*time.Second/maxSharedByteRate
		q.scheduleBatch(clock.Now())
	})
}
