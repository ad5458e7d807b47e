package maintenance

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// valueBatchSize bounds the bytes of the values whose puts start together, and so share datagrams and syncs.
const valueBatchSize = 48 << 10

// maxCopyDuration lets a relocation commit its copies within relocateTimeout, after which a flush may replace its page.
const maxCopyDuration = 4 * stepTimeout

// selectBatches divides the selected records into runs of at most valueBatchSize bytes of values, or of one value.
func selectBatches(records []wire.Record, isSelected func(*wire.Record) bool) (batches [][]*wire.Record) {
	size := 0
	for index := range records {
		record := &records[index]
		if !isSelected(record) {
			continue
		}
		if size += record.GetValueSize(); size > valueBatchSize || len(batches) == 0 {
			batches, size = append(batches, nil), record.GetValueSize()
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], record)
	}
	return batches
}

// putValues stores each value around the roots of its key, and makes its record refer to it. done receives the new
// references and those that they replace, also after an error.
func (m *Maintainer) putValues(operation pstore.Operation, records []*wire.Record, values [][]byte, done func(stored, replaced []*wire.Reference, err error)) {
	if len(records) > 1 {
		operation.SyncDelay = max(operation.SyncDelay, pstore.MinSyncDelay)
	}
	var stored, replaced []*wire.Reference
	rpc.RunParallel(len(records), len(records), func(index int, done func(error)) {
		record := records[index]
		m.objects.Put(operation, record.Key, values[index], func(reference *wire.Reference, err error) {
			if err == nil {
				if stored = append(stored, reference); record.Value != nil {
					replaced = append(replaced, record.Value)
				}
				record.Inline, record.Value = nil, reference
			}
			done(err)
		})
	}, func(err error) { done(stored, replaced, err) })
}

// storeInlineValues moves the values that are too large for a page from records to the p-store. done receives their
// references, also after an error.
func (m *Maintainer) storeInlineValues(newOperation func() pstore.Operation, records []wire.Record, done func([]*wire.Reference, error)) {
	batches := selectBatches(records, func(record *wire.Record) bool { return len(record.Inline) > m.config.InlineValueSize })
	var stored []*wire.Reference
	rpc.RunParallel(len(batches), copyParallelism, func(index int, done func(error)) {
		var values [][]byte
		for _, record := range batches[index] {
			values = append(values, record.Inline)
		}
		m.putValues(newOperation(), batches[index], values, func(references, _ []*wire.Reference, err error) {
			stored = append(stored, references...)
			done(err)
		})
	}, func(err error) { done(stored, err) })
}

// isOffRoots reports whether record is from recent, and its write kept the value off the roots of its key.
func (r *rewrite) isOffRoots(record *wire.Record) bool {
	_, isRecent := slices.BinarySearchFunc(r.view.Records, record.Key, func(recent wire.Record, key string) int { return cmp.Compare(recent.Key, key) })
	return isRecent && !r.maintainer.objects.IsPlacedAround(record.Key, record.Value)
}

// relocateValues copies, under fresh seeds, the values that limit selects or that are off their roots. A
// value that cannot be copied now keeps its reference, so one blocked value does not expose the others.
func (r *rewrite) relocateValues(limit wire.PlacementLimit, done func(isComplete bool)) {
	bounds := r.maintainer.directory.GetPlacementBounds()
	batches := selectBatches(r.records, func(record *wire.Record) bool {
		return record.Value != nil && (limit.Selects(record.Value.Epoch, bounds.Correct(record.Value.PlacedAt)) || r.isOffRoots(record))
	})
	// The page's seed selects the first batch, so that successive partial relocations cover all of them.
	clock, first := r.maintainer.endpoint.Clock, int(binary.BigEndian.Uint16(r.view.Pages[0].Object.Seed[:]))
	lastStartAt, isPartial := clock.Now()+maxCopyDuration, false
	rpc.RunParallel(len(batches), r.parallelism, func(index int, done func(error)) {
		if clock.Now() > lastStartAt {
			isPartial = true
			done(nil)
			return
		}
		r.fetchValues(batches[(first+index)%len(batches)], func(records []*wire.Record, values [][]byte) {
			r.maintainer.putValues(r.maintainer.newOperation(r.view.Shard), records, values, func(stored, replaced []*wire.Reference, err error) {
				if r.superseded, r.relocated = append(r.superseded, replaced...), append(r.relocated, stored...); err != nil {
					r.copyFailureCount++
				}
				done(nil)
			})
		})
	}, func(error) { done(r.copyFailureCount == 0 && !isPartial) })
}

// fetchValues passes done the records of batch whose values it could read, and those values.
func (r *rewrite) fetchValues(batch []*wire.Record, done func(records []*wire.Record, values [][]byte)) {
	const maxFailureCount = 2 * copyParallelism
	var records []*wire.Record
	var values [][]byte
	rpc.RunParallel(len(batch), r.parallelism, func(index int, done func(error)) {
		if r.copyFailureCount >= maxFailureCount {
			done(nil)
			return
		}
		r.maintainer.objects.Get(r.maintainer.newOperation(r.view.Shard), batch[index].Value, func(value []byte, err error) {
			if err != nil {
				r.copyFailureCount++
			} else {
				records, values = append(records, batch[index]), append(values, value)
			}
			done(nil)
		})
	}, func(error) { done(records, values) })
}
