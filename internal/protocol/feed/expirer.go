package feed

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// Changes of the tail wait until the oldest is overdue by the retention over expirySlackDivisor, to share an update.
	expirySlackDivisor = 16
	// shortageRetention lets a consumer that has caught up continue while disks are nearly full.
	shortageRetention = 10 * time.Second
	// One update expires at most maxExpiredSegments, and no further segment after maxExpiredChanges changes.
	maxExpiredSegments = 16
	maxExpiredChanges  = 4096
	lookupParallelism  = 32
)

// ValueCollector deletes the values of expiring changes.
type ValueCollector interface {
	// CheckSuperseded reports whether neither state nor a later one of its history refers to value as that of key.
	CheckSuperseded(state *index.State, key string, value *wire.Reference, done func(isSuperseded bool, err error))
	// DeleteSuperseded dates the deletion at its call, so the history must be current.
	DeleteSuperseded(shard wire.ShardID, values ...*wire.Reference)
	// HasDeletionCapacity reports that further deletions displace no others.
	HasDeletionCapacity() bool
}

// expirer ends the retention of the changes in the shards that this node leads.
//
// The deletion of a superseded value waits on the disk of one node, which may be lost. So the expiry of its change deletes
// it again. A failed fetch, lookup or commit leaves that value to its first deletion and to the watermark, because a blocked
// object must not stop the expiry.
type expirer struct {
	services
	store     *tstore.Store
	collector ValueCollector
	// nextPlanAt is as in keeper.
	nextPlanAt []time.Duration
}

func (e *expirer) schedule(state *index.State) {
	shard, now, log := state.Shard, e.endpoint.Clock.Now(), state.GetChangeLog()
	if now < e.nextPlanAt[shard] {
		return
	}
	e.nextPlanAt[shard] = now + planInterval
	expiredSequence, isOverdue := e.findExpiredChanges(log)
	segments, expiredSequence := selectExpiredSegments(log, expiredSequence)
	if len(segments) == 0 && !isOverdue || !e.collector.HasDeletionCapacity() {
		return
	}
	e.nextPlanAt[shard] = math.MaxInt64
	u := e.newUpdate(state)
	u.body.ExpiredSequence = expiredSequence
	e.listSupersededValues(state.Clone(), segments, expiredSequence, func(values []*wire.Reference) {
		u.commit(func(isCommitted bool) {
			if e.nextPlanAt[shard] = 0; !isCommitted {
				e.nextPlanAt[shard] = e.endpoint.Clock.Now() + failureBackoff
				return
			}
			// Only this commit proves that no generation switch has ended the history of state, as during a pause of this node.
			if len(values) > 0 {
				e.collector.DeleteSuperseded(shard, values...)
			}
			if current := e.store.GetLedState(shard); current != nil {
				e.schedule(current)
			}
		})
	})
}

// findExpiredChanges returns the wire.FeedUpdate.ExpiredSequence of the present, and whether a change is overdue.
func (e *expirer) findExpiredChanges(log *index.ChangeLog) (expiredSequence uint64, isOverdue bool) {
	retention := e.directory.Catalog.Settings.GetFeedRetention()
	if e.objects.IsSpaceShort() {
		retention = min(retention, shortageRetention)
	}
	// One wrong clock must not expire the feed.
	now, isExpired := e.endpoint.GetClusterTime()
	log.AscendTimes(func(sequence uint64, changedAt wire.Timestamp) bool {
		if isExpired = isExpired && changedAt.IsOutsideRetention(now, retention); isExpired {
			expiredSequence, isOverdue = sequence, isOverdue || changedAt.IsOutsideRetention(now, retention+retention/expirySlackDivisor)
		}
		return isExpired
	})
	return expiredSequence, isOverdue
}

// selectExpiredSegments returns the segments up to maxSequence that one update expires, and that update's ExpiredSequence.
func selectExpiredSegments(log *index.ChangeLog, maxSequence uint64) (segments []wire.Segment, expiredSequence uint64) {
	log.AscendSegments(0, func(segment wire.Segment) bool {
		if segment.LastSequence > maxSequence {
			return false
		}
		segments = append(segments, segment)
		if len(segments) == maxExpiredSegments || segment.LastSequence-log.GetExpiredSequence() >= maxExpiredChanges {
			maxSequence = segment.LastSequence
		}
		return true
	})
	return segments, maxSequence
}

// listSupersededValues passes done the superseded values of the readable segments, and of the tail up to expiredSequence.
func (e *expirer) listSupersededValues(state *index.State, segments []wire.Segment, expiredSequence uint64, done func([]*wire.Reference)) {
	var records []wire.Record
	addChange := func(change wire.Change) bool {
		if change.Sequence <= expiredSequence && change.Record.Value != nil {
			records = append(records, change.Record)
		}
		return change.Sequence < expiredSequence
	}
	state.GetChangeLog().AscendTail(0, addChange)
	operation := e.newOperation(state.Shard)
	rpc.RunParallel(len(segments), segmentParallelism, func(position int, done func(error)) {
		e.loadSegment(operation, &segments[position], func(changes []wire.Change, _ error) {
			for _, change := range changes {
				addChange(change)
			}
			done(nil)
		})
	}, func(error) { e.selectSupersededValues(state, records, done) })
}

// selectSupersededValues omits the records that remain after stepTimeout.
func (e *expirer) selectSupersededValues(state *index.State, records []wire.Record, done func([]*wire.Reference)) {
	var values []*wire.Reference
	deadline := e.endpoint.Clock.Now() + stepTimeout
	rpc.RunParallel(len(records), lookupParallelism, func(position int, done func(error)) {
		if e.endpoint.Clock.Now() >= deadline {
			done(api.ErrUnavailable)
			return
		}
		e.collector.CheckSuperseded(state, records[position].Key, records[position].Value, func(isSuperseded bool, _ error) {
			if isSuperseded {
				values = append(values, records[position].Value)
			}
			done(nil)
		})
	}, func(error) { done(values) })
}
