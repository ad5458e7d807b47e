package maintenance

import (
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// storeImportSegment replaces many imported records with a segment of the change feed, so that they pass through no
// member's log, tail or snapshot. It never fails: the swap keeps the records if the put does.
//
// The state machine reports the segment of a swap that it finally rejects, and the watermark collects any other.
func (r *rewrite) storeImportSegment(done func(error)) {
	m, records, size := r.maintainer, r.swap.ImportedRecords, 0
	for position := range records {
		size += page.GetRecordSize(&records[position])
	}
	if len(records) == 0 || size < m.config.ImportSegmentSize {
		done(nil)
		return
	}
	// Nobody can compute a holder of a random name.
	name, operation := string(binary.BigEndian.AppendUint64(nil, m.endpoint.Random.Uint64())), m.newImportOperation(r.view.Shard)
	operation.MaxCopyCount = index.MaxFeedCopyCount
	m.objects.Put(operation, name, index.EncodeImportSegment(records, r.token, size), func(object *wire.Reference, sequences []wire.CopySequence, err error) {
		if err == nil {
			segment := &wire.Segment{Object: *object, OldestEpoch: object.Epoch}
			for _, record := range records {
				if record.Value != nil {
					segment.OldestEpoch = min(segment.OldestEpoch, record.Value.Epoch)
				}
			}
			r.swap.ImportedSegment, r.swap.ImportedRecords, r.copies.sequences = segment, nil, append(r.copies.sequences, sequences...)
		}
		done(nil)
	})
}
