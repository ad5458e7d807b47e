package index

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// OffloadedValue is a value that an offload has replaced with Reference.
type OffloadedValue struct {
	Reference *wire.Reference
	Data      []byte
}

// GetFreshValueSize returns the size of the record's value if it is fresh, and otherwise zero. A fresh value is inline
// in recent, and too large to stay inline in a page.
func GetFreshValueSize(record *wire.Record) int {
	if len(record.Inline) > DefaultInlineValueSize {
		return len(record.Inline)
	}
	return 0
}

// GetFreshSize returns the part of GetRecentSize that is fresh values.
func (s *State) GetFreshSize() int { return s.recent.GetFreshSize() }

// GetOldestFreshRecords returns the fresh records that were written first from firstVersion on, until their values reach size bytes.
func (s *State) GetOldestFreshRecords(firstVersion wire.Version, size int) (oldest []wire.Record) {
	var fresh []*wire.Record
	s.recent.VisitRecords("", "", func(record *wire.Record) {
		if GetFreshValueSize(record) > 0 && record.Version >= firstVersion {
			fresh = append(fresh, record)
		}
	})
	slices.SortFunc(fresh, func(first, second *wire.Record) int { return cmp.Compare(first.Version, second.Version) })
	for ; size > 0 && len(fresh) > 0; fresh = fresh[1:] {
		oldest, size = append(oldest, *fresh[0]), size-len(fresh[0].Inline)
	}
	return oldest
}

// applyValueOffload records its result, because a duplicate could not tell a reference that it never stored, which is
// garbage, from one that has since moved to a page.
func (s *State) applyValueOffload(offload *wire.ValueOffload, effect *Effect) wire.Result {
	if offload.CorrectionEpoch != s.Metadata.CorrectionEpoch {
		return wire.Result{Status: wire.StatusIDExpired}
	}
	if recorded, isRecorded := s.findInternalResult(offload.ID); isRecorded {
		return getResult(recorded)
	}
	hasCurrentRoster := offload.CatalogVersion >= s.Metadata.CatalogVersion
	stored := make(map[wire.Version]*wire.Record, len(offload.Records))
	for _, record := range offload.Records {
		current := s.FindRecent(record.Key)
		if hasCurrentRoster && current != nil && current.Version == record.Version && GetFreshValueSize(current) > 0 && record.Value != nil && record.Value.Epoch >= s.Watermark {
			effect.Offloaded = append(effect.Offloaded, OffloadedValue{record.Value, current.Inline})
			s.recent.StoreRecord(&record)
			stored[record.Version] = &record
		} else {
			effect.addSuperseded(&record)
		}
	}
	s.changes.replaceValues(stored)
	return s.recordResult(wire.WriteRecord{ID: offload.ID})
}
