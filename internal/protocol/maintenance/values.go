package maintenance

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// valueBatchSize bounds the bytes of the values that share their holders. It keeps their message in datagrams.
const valueBatchSize = 48 << 10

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

// putValues stores values around the roots of the first key, and on success makes records refer to them.
func (m *Maintainer) putValues(operation pstore.Operation, records []*wire.Record, values [][]byte, done func([]*wire.Reference, error)) {
	m.objects.PutBatch(operation, records[0].Key, values, func(references []*wire.Reference, err error) {
		for index, reference := range references {
			records[index].Inline, records[index].Value = nil, reference
		}
		done(references, err)
	})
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
		m.putValues(newOperation(), batches[index], values, func(references []*wire.Reference, err error) {
			stored = append(stored, references...)
			done(err)
		})
	}, func(err error) { done(stored, err) })
}

// relocateValues copies the values that were placed before a time under fresh seeds. A value that cannot
// be copied now keeps its reference, so one blocked value does not expose the others.
func (r *rewrite) relocateValues(placedBefore wire.Timestamp, done func(isComplete bool)) {
	bounds := r.maintainer.directory.GetPlacementBounds()
	batches := selectBatches(r.records, func(record *wire.Record) bool {
		return record.Value != nil && bounds.Correct(record.Value.PlacedAt) < placedBefore
	})
	rpc.RunParallel(len(batches), r.parallelism, func(index int, done func(error)) {
		r.fetchValues(batches[index], func(records []*wire.Record, values [][]byte) {
			if len(records) == 0 {
				done(nil)
				return
			}
			var previous []*wire.Reference
			for _, record := range records {
				previous = append(previous, record.Value)
			}
			r.maintainer.putValues(r.maintainer.newOperation(r.view.Shard), records, values, func(references []*wire.Reference, err error) {
				if err != nil {
					r.copyFailureCount++
				} else {
					r.superseded, r.relocated = append(r.superseded, previous...), append(r.relocated, references...)
				}
				done(nil)
			})
		})
	}, func(error) { done(r.copyFailureCount == 0) })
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
