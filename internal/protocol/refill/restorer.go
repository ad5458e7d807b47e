package refill

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// Each restored copy waits for a sync, so up to maxRestoreParallelism small ones share it.
	minRestoreParallelism = 16
	maxRestoreParallelism = 128
	maxRestoreBytes       = 512 << 10
)

// restorer restores the batches of all shards in order, and bounds the copies in transit.
type restorer struct {
	clock   env.Clock
	objects *pstore.Store
	// queue has the batches with a copy that has not been started.
	queue                      []*restoreBatch
	runningCount, runningBytes int
}

type restoreBatch struct {
	shard           wire.ShardID
	unstarted       []wire.Reference
	unfinishedCount int
	hasFailure      bool
	done            func(isComplete bool)
}

// restoreCopies makes sure that this node has an intact, synced copy of each of references. done runs after it has returned.
func (r *restorer) restoreCopies(shard wire.ShardID, references []wire.Reference, done func(isComplete bool)) {
	if len(references) == 0 {
		r.clock.RunAfterBatch(func() { done(true) })
		return
	}
	r.queue = append(r.queue, &restoreBatch{shard: shard, unstarted: references, unfinishedCount: len(references), done: done})
	r.startCopies()
}

func (r *restorer) hasCapacityFor(size int) bool {
	return r.runningCount < minRestoreParallelism || r.runningCount < maxRestoreParallelism && r.runningBytes+size <= maxRestoreBytes
}

func (r *restorer) startCopies() {
	for len(r.queue) > 0 && r.hasCapacityFor(int(r.queue[0].unstarted[0].Size)) {
		batch := r.queue[0]
		reference := &batch.unstarted[0]
		if batch.unstarted = batch.unstarted[1:]; len(batch.unstarted) == 0 {
			r.queue[0], r.queue = nil, r.queue[1:]
		}
		r.runningCount, r.runningBytes = r.runningCount+1, r.runningBytes+int(reference.Size)
		r.objects.RestoreCopy(newOperation(r.clock, batch.shard), reference, func(isRestored bool) {
			r.runningCount, r.runningBytes = r.runningCount-1, r.runningBytes-int(reference.Size)
			batch.hasFailure = batch.hasFailure || !isRestored
			if batch.unfinishedCount--; batch.unfinishedCount == 0 {
				batch.done(!batch.hasFailure)
			}
			r.startCopies()
		})
	}
}

func newOperation(clock env.Clock, shard wire.ShardID) pstore.Operation {
	return pstore.Operation{Shard: shard, Class: wire.ClassMaintenance, Deadline: clock.Now() + stepTimeout}
}
