package maintenance

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// valueBatchSize bounds the bytes of the values whose puts start together, and so share datagrams and syncs.
const valueBatchSize = 48 << 10

// putSpreadDuration is the time over which the puts of a batch start, if they may wait for a sync and share no datagrams.
// Together they are about 1,000 datagrams, behind which the node's reads would queue.
const putSpreadDuration = 250 * time.Millisecond

// maxCopyDuration lets a relocation commit its copies within relocateTimeout, after which a flush may replace its page.
const maxCopyDuration = 4 * stepTimeout

// newCopies collects what has been stored for one command.
type newCopies struct {
	// values are garbage if the command is never proposed.
	values []*wire.Reference
	// sequences covers every copy that the command lists for the first time: of values, of pages and from repairs.
	sequences []wire.CopySequence
}

// newCommand returns the command that proposes the references to the copies, which body must have.
func (c *newCopies) newCommand(body wire.CommandBody, token wire.TokenTag) wire.Command {
	return wire.Command{Body: body, Token: token, CopySequences: pstore.CompactCopySequences(c.sequences)}
}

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

// bundlesCopies reports that the cluster is small enough for the puts of one batch to share holders.
func (m *Maintainer) bundlesCopies() bool {
	return len(m.directory.Catalog.Roster.Order) <= maxBundlingNodeCount
}

// putValues stores each value around the roots of its key, makes its record refer to it, and adds it to copies. done
// receives the references that were replaced, also after an error.
func (m *Maintainer) putValues(operation pstore.Operation, records []*wire.Record, values [][]byte, copies *newCopies, done func(replaced []*wire.Reference, err error)) {
	if len(records) > 1 {
		operation.SyncDelay = max(operation.SyncDelay, pstore.MinSyncDelay)
	}
	var replaced []*wire.Reference
	putValue := func(index int, done func(error)) {
		record := records[index]
		m.objects.Put(operation, record.Key, values[index], func(reference *wire.Reference, sequences []wire.CopySequence, err error) {
			if err == nil {
				copies.values, copies.sequences = append(copies.values, reference), append(copies.sequences, sequences...)
				if record.Value != nil {
					replaced = append(replaced, record.Value)
				}
				record.Inline, record.Value = nil, reference
			}
			done(err)
		})
	}
	isSpread := operation.SyncDelay > pstore.MinSyncDelay && !m.bundlesCopies()
	rpc.RunParallel(len(records), len(records), func(index int, done func(error)) {
		if isSpread {
			m.endpoint.Clock.RunAfter(putSpreadDuration*time.Duration(index)/time.Duration(len(records)), func() { putValue(index, done) })
		} else {
			putValue(index, done)
		}
	}, func(err error) { done(replaced, err) })
}

// storeInlineValues moves the values that are too large for a page from records to the p-store, and adds them to copies.
func (m *Maintainer) storeInlineValues(newOperation func() pstore.Operation, records []wire.Record, copies *newCopies, done func(error)) {
	batches := selectBatches(records, func(record *wire.Record) bool { return len(record.Inline) > m.config.InlineValueSize })
	rpc.RunParallel(len(batches), copyParallelism, func(index int, done func(error)) {
		var values [][]byte
		for _, record := range batches[index] {
			values = append(values, record.Inline)
		}
		m.putValues(newOperation(), batches[index], values, copies, func(_ []*wire.Reference, err error) { done(err) })
	}, done)
}

// isOffRoots reports whether record is from recent, and its write kept the value off the roots of its key.
func (r *rewrite) isOffRoots(record *wire.Record) bool {
	_, isRecent := slices.BinarySearchFunc(r.view.Records, record.Key, func(recent wire.Record, key string) int { return cmp.Compare(recent.Key, key) })
	return isRecent && !r.maintainer.objects.IsPlacedAround(record.Key, record.Value)
}

// relocateValues copies, under fresh seeds, the values that limit selects or that are off their roots. A
// value that cannot be copied now keeps its reference, so one blocked value does not expose the others.
func (r *rewrite) relocateValues(limit wire.PlacementLimit, isDeferrable bool, done func(isComplete bool)) {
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
			operation := r.maintainer.newOperation(r.view.Shard)
			// The delays of successive batches would add up to maxCopyDuration.
			if isDeferrable && len(batches) <= r.parallelism {
				operation.SyncDelay = valueOffloadSyncDelay
			}
			r.maintainer.putValues(operation, records, values, &r.copies, func(replaced []*wire.Reference, err error) {
				if r.superseded = append(r.superseded, replaced...); err != nil {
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
