package pstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// The least retention for survivors is 2 minutes by default. It shrinks with the retention of the change feed, and with
	// Config.DeletionDelay.
	survivorRetentionDivisor = 30
	survivorDelayFactor      = 24
	// A batch is written once it has maxRetainedBatchCount values, or at the next of the ticks that also release batches.
	maxRetainedBatchCount = 512
	retentionTickInterval = time.Second
	// maxCommitDelay exceeds the time from the placement of a value to its change.
	maxCommitDelay = 5 * time.Minute
)

// retentionQueue delays the deletion of superseded objects by a part of the retention of the change feed. An hour of references does not fit in memory, so the queue is on the disk of the node
// that would have deleted them. That costs one record for a batch, and no message. The watermark collects the values of
// a queue that is lost.
type retentionQueue struct {
	store *Store
	// The wire.QueueBounds have the key boundsKey, and each wire.RetainedValues follows diskPrefix.
	boundsKey, diskPrefix string
	// awaitsRotation queues a due object again unless its shard has established a later group, which a lost shard never does.
	awaitsRotation bool
	bounds         wire.QueueBounds
	// filling is the batch after bounds.End. head, unless nil, is the batch at bounds.Head.
	filling                    []wire.ShardReference
	head                       *wire.RetainedValues
	isTickScheduled, isReading bool
	// measuredAt, unless zero, is a cluster time after every batch that was written without one.
	measuredAt wire.Timestamp
}

// retentionQueues holds the superseded objects that may still be read.
type retentionQueues struct {
	isDisabled bool
	// feed has the values to which the segments of the change feed refer.
	feed retentionQueue
	// survivors has all others. The state of a member that was cut off refers to them, and a reset may start from it.
	survivors retentionQueue
}

func newRetentionQueues(s *Store, isDisabled bool) retentionQueues {
	return retentionQueues{
		isDisabled: isDisabled,
		feed:       retentionQueue{store: s, boundsKey: "retained-bounds", diskPrefix: "retained/"},
		survivors:  retentionQueue{store: s, boundsKey: "retained-survivor-bounds", diskPrefix: "retained/survivor/", awaitsRotation: true},
	}
}

func (queues *retentionQueues) releaseBatches() {
	queues.survivors.releaseBatches()
	queues.feed.releaseBatches()
}

// DeleteSuperseded is DeleteLater for objects that a state has referred to, but retains them unless space is short.
func (s *Store) DeleteSuperseded(shard wire.ShardID, references ...*wire.Reference) {
	if s.retained.isDisabled || s.IsSpaceShort() {
		s.DeleteLater(shard, references...)
		return
	}
	for _, reference := range references {
		queue := &s.retained.survivors
		if reference.Seed.IsFeedValue() && !s.endpoint.HasPassed(reference.PlacedAt.Add(s.retained.feed.getRetention()+maxCommitDelay)) {
			queue = &s.retained.feed
		}
		queue.addValue(wire.ShardReference{Shard: shard, Object: *reference})
	}
}

// LoadRetainedValues resumes the queues of an earlier process. It is for start-up only.
func (s *Store) LoadRetainedValues() error {
	return errors.Join(s.retained.feed.loadBounds(), s.retained.survivors.loadBounds())
}

func (q *retentionQueue) loadBounds() error {
	defer q.scheduleTick()
	return q.store.endpoint.Disk.Scan([]byte(q.boundsKey), func(_, value []byte) error { return wire.DecodeDiskRecord(value, &q.bounds) })
}

func (q *retentionQueue) getKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(q.diskPrefix), number)
}

func (q *retentionQueue) getRetention() time.Duration {
	retention := q.store.directory.Catalog.Settings.GetFeedRetention()
	if q.awaitsRotation {
		return min(retention/survivorRetentionDivisor, survivorDelayFactor*q.store.collector.delay)
	}
	return retention
}

func (q *retentionQueue) addValue(value wire.ShardReference) {
	if q.filling = append(q.filling, value); len(q.filling) >= maxRetainedBatchCount || q.store.endpoint.Disk.IsNearlyFull() {
		q.writeBatch()
	}
	q.scheduleTick()
}

func (q *retentionQueue) writeBatch() {
	if len(q.filling) == 0 {
		return
	}
	batch := &wire.RetainedValues{Values: q.filling}
	// The previous release would take a batch without a time as due. So an empty last value marks a time that is not measured.
	if batch.SupersededAt = q.store.endpoint.GetUnverifiedTimestamp(); !q.store.endpoint.HasClusterTime() { //nolint:forbidigo // readHead discards it.
		batch.Values = append(batch.Values, wire.ShardReference{})
	}
	q.filling = nil
	q.bounds.End++
	q.writeWithBounds(env.Mutation{Key: q.getKey(q.bounds.End - 1), Value: wire.EncodeDiskRecord(batch)})
}

func (q *retentionQueue) writeWithBounds(mutation env.Mutation) {
	disk := q.store.endpoint.Disk
	var onDurable func()
	// A full cluster does not relocate, so no watermark would collect the values of a batch that a crash loses.
	if disk.IsNearlyFull() {
		onDurable = func() {}
	}
	disk.Write([]env.Mutation{mutation, {Key: []byte(q.boundsKey), Value: wire.EncodeDiskRecord(&q.bounds)}}, onDurable)
}

func (q *retentionQueue) scheduleTick() {
	if q.isTickScheduled || len(q.filling) == 0 && q.bounds.Head == q.bounds.End {
		return
	}
	q.isTickScheduled = true
	q.store.endpoint.Clock.RunAfter(min(retentionTickInterval, q.getRetention()), func() {
		q.isTickScheduled = false
		q.releaseBatches()
		q.scheduleTick()
	})
}

// releaseBatches deletes the values of the batches that are due, as far as the collector has room for them.
func (q *retentionQueue) releaseBatches() {
	s := q.store
	if q.writeBatch(); q.measuredAt == 0 {
		q.measuredAt, _ = s.endpoint.GetClusterTime()
	}
	switch {
	case q.isReading || q.bounds.Head == q.bounds.End:
	case q.head == nil:
		q.readHead(false)
	case q.isDue(q.head) && s.collector.fillingCount < maxQueuedDeletions*3/4:
		batch := q.head
		q.head = nil
		q.bounds.Head++
		q.releaseValues(batch)
		q.writeWithBounds(env.Mutation{Kind: env.MutationDelete, Key: q.getKey(q.bounds.Head - 1)})
		q.releaseBatches()
	}
}

func (q *retentionQueue) releaseValues(batch *wire.RetainedValues) {
	s, supersededAt := q.store, cmp.Or(batch.SupersededAt, q.measuredAt)
	mayDeleteAll := !q.awaitsRotation || s.IsLayoutFrozen || s.IsSpaceShort()
	for _, value := range batch.Values {
		group, reset := s.directory.GetDescriptor(value.Shard), s.directory.Catalog.FindReset(value.Shard)
		// An object that was queued again has a later supersededAt than its real one.
		decidedAt := batch.SupersededAt
		if !mayDeleteAll || decidedAt == 0 {
			decidedAt = value.Object.PlacedAt
		}
		switch {
		case mayDeleteAll:
			s.deleteObject(value.Shard, &value.Object, decidedAt)
		case reset != nil && reset.DrawnAt >= supersededAt:
			// The reset's source may refer to the object, so only the watermark collects it.
		case group.IsEstablished && !group.IsReset() && group.DrawnAt > supersededAt:
			s.deleteObject(value.Shard, &value.Object, decidedAt)
		default:
			q.addValue(value)
		}
	}
}

func (q *retentionQueue) isDue(batch *wire.RetainedValues) bool {
	s := q.store
	supersededAt := cmp.Or(batch.SupersededAt, q.measuredAt)
	now, _ := s.endpoint.GetClusterTime()
	return len(batch.Values) == 0 || s.IsSpaceShort() || q.measuredAt != 0 && supersededAt.IsOutsideRetention(now, q.getRetention())
}

// readHead repeats a read that finds nothing after a sync, because a read need not reflect a write that is not durable.
func (q *retentionQueue) readHead(isSynced bool) {
	disk := q.store.endpoint.Disk
	q.isReading = true
	disk.Read(q.getKey(q.bounds.Head), func(data []byte, err error) {
		isMissing := errors.Is(err, env.ErrNotFound)
		if isMissing && !isSynced {
			disk.Write(nil, func() { q.readHead(true) })
			return
		}
		if q.isReading = false; err != nil && !isMissing && !errors.Is(err, env.ErrDamaged) {
			return
		}
		if q.head = new(wire.RetainedValues); wire.DecodeDiskRecord(data, q.head) != nil {
			// An unreadable batch counts as empty, and is due at once.
			q.head = new(wire.RetainedValues)
		}
		if last := len(q.head.Values) - 1; last >= 0 && q.head.Values[last] == (wire.ShardReference{}) {
			q.head.SupersededAt, q.head.Values = 0, q.head.Values[:last]
		}
		q.releaseBatches()
	})
}
