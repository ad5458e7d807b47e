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
	// The queue's wire.QueueBounds have the key retainedBoundsKey, and each wire.RetainedValues follows retainedDiskPrefix.
	retainedBoundsKey  = "retained-bounds"
	retainedDiskPrefix = "retained/"
	// A batch is written once it has maxRetainedBatchCount values, or at the next of the ticks that also release batches.
	maxRetainedBatchCount = 512
	retentionTickInterval = time.Second
	// maxCommitDelay exceeds the time from the placement of a value to its change.
	maxCommitDelay = 5 * time.Minute
)

// retentionQueue delays the deletion of superseded values by the retention of the change feed, whose segments refer to
// values instead of copying them. An hour of references does not fit in memory, so the queue is on the disk of the node
// that would have deleted them. That costs one record for a batch, and no message. The watermark collects the values of
// a queue that is lost.
type retentionQueue struct {
	store      *Store
	isDisabled bool
	bounds     wire.QueueBounds
	// filling is the batch after bounds.End. head, unless nil, is the batch at bounds.Head.
	filling                    []wire.ShardReference
	head                       *wire.RetainedValues
	isTickScheduled, isReading bool
	// measuredAt, unless zero, is a cluster time after every batch that was written without one.
	measuredAt wire.Timestamp
}

// DeleteSuperseded is DeleteLater for objects that a state has referred to. It keeps those that the change feed may need.
func (s *Store) DeleteSuperseded(shard wire.ShardID, references ...*wire.Reference) {
	retention := s.directory.Catalog.Settings.GetFeedRetention()
	for _, reference := range references {
		mayBeInFeed := reference.Seed.IsFeedValue() && !s.endpoint.HasPassed(reference.PlacedAt.Add(retention+maxCommitDelay))
		if mayBeInFeed && !s.retained.isDisabled && !s.IsSpaceShort() {
			s.retained.addValue(wire.ShardReference{Shard: shard, Object: *reference})
		} else {
			s.DeleteLater(shard, reference)
		}
	}
}

// LoadRetainedValues resumes the queue of an earlier process. It is for start-up only.
func (s *Store) LoadRetainedValues() error {
	defer s.retained.scheduleTick()
	return s.endpoint.Disk.Scan([]byte(retainedBoundsKey), func(_, value []byte) error { return wire.DecodeDiskRecord(value, &s.retained.bounds) })
}

func getRetainedKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(retainedDiskPrefix), number)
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
	if q.store.endpoint.HasClusterTime() {
		batch.SupersededAt = q.store.endpoint.GetTimestamp()
	}
	q.filling = nil
	q.bounds.End++
	q.writeWithBounds(env.Mutation{Key: getRetainedKey(q.bounds.End - 1), Value: wire.EncodeDiskRecord(batch)})
}

func (q *retentionQueue) writeWithBounds(mutation env.Mutation) {
	disk := q.store.endpoint.Disk
	var onDurable func()
	// A full cluster does not relocate, so no watermark would collect the values of a batch that a crash loses.
	if disk.IsNearlyFull() {
		onDurable = func() {}
	}
	disk.Write([]env.Mutation{mutation, {Key: []byte(retainedBoundsKey), Value: wire.EncodeDiskRecord(&q.bounds)}}, onDurable)
}

func (q *retentionQueue) scheduleTick() {
	if q.isTickScheduled || len(q.filling) == 0 && q.bounds.Head == q.bounds.End {
		return
	}
	q.isTickScheduled = true
	q.store.endpoint.Clock.RunAfter(min(retentionTickInterval, q.store.directory.Catalog.Settings.GetFeedRetention()), func() {
		q.isTickScheduled = false
		q.releaseBatches()
		q.scheduleTick()
	})
}

// releaseBatches deletes the values of the batches that are due, as far as the collector has room for them.
func (q *retentionQueue) releaseBatches() {
	s := q.store
	if q.writeBatch(); q.measuredAt == 0 && s.endpoint.HasClusterTime() {
		q.measuredAt = s.endpoint.GetTimestamp()
	}
	switch {
	case q.isReading || q.bounds.Head == q.bounds.End:
	case q.head == nil:
		q.readHead(false)
	case q.isDue(q.head) && s.collector.fillingCount < maxQueuedDeletions*3/4:
		for index := range q.head.Values {
			s.DeleteLater(q.head.Values[index].Shard, &q.head.Values[index].Object)
		}
		q.head = nil
		q.bounds.Head++
		q.writeWithBounds(env.Mutation{Kind: env.MutationDelete, Key: getRetainedKey(q.bounds.Head - 1)})
		q.releaseBatches()
	}
}

func (q *retentionQueue) isDue(batch *wire.RetainedValues) bool {
	s := q.store
	retention := s.directory.Catalog.Settings.GetFeedRetention()
	supersededAt := cmp.Or(batch.SupersededAt, q.measuredAt)
	return len(batch.Values) == 0 || s.IsSpaceShort() || q.measuredAt != 0 && supersededAt.IsOutsideRetention(s.endpoint.GetTimestamp(), retention)
}

// readHead repeats a read that finds nothing after a sync, because a read need not reflect a write that is not durable.
func (q *retentionQueue) readHead(isSynced bool) {
	disk := q.store.endpoint.Disk
	q.isReading = true
	disk.Read(getRetainedKey(q.bounds.Head), func(data []byte, err error) {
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
		q.releaseBatches()
	})
}
