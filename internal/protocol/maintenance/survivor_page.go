package maintenance

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// SurvivorPage is a run of keys from one page. It sets the fields of the result up to KnownKeys.
type SurvivorPage struct {
	api.SurvivorScanResult
	// LostObjects have no copy on any of their holders that remain.
	LostObjects []wire.Reference
}

func excludeHolders(reference wire.Reference, sortedNodes []wire.NodeID) *wire.Reference {
	reference.Holders = wire.NewHolders(slices.DeleteFunc(reference.Holders.GetNodes(), func(holder wire.NodeID) bool {
		_, isExcluded := slices.BinarySearch(sortedNodes, holder)
		return isExcluded
	}))
	return &reference
}

// ReadSurvivorPage reads up to about maxSalvageBytes of view, which has one page, from request.Start on. It needs no group.
func (m *Maintainer) ReadSurvivorPage(view *wire.View, request api.SurvivorScanRequest, done func(SurvivorPage, error)) {
	readable, object := *view, excludeHolders(view.Pages[0].Object, request.LostNodes)
	readable.Pages = slices.Clone(view.Pages)
	readable.Pages[0].Object = *object
	m.objects.LoadView(m.newOperation(view.Shard), &readable, func(records []wire.Record, _ []*wire.Reference, err error) {
		if err == nil {
			m.readSurvivorValues(view, records, false, request, done)
			return
		}
		m.objects.CheckLoss(view.Shard, object, func(isLost bool, _ error) {
			if recent, _ := page.MergeRecords(nil, view.Records); isLost {
				m.readSurvivorValues(view, recent, true, request, done)
			} else {
				done(SurvivorPage{}, err)
			}
		})
	})
}

// selectSurvivorRecords returns the records of one step, and the part of keys that they cover.
func selectSurvivorRecords(records []wire.Record, keys wire.KeyRange) ([]wire.Record, wire.KeyRange) {
	records = slices.DeleteFunc(records, func(record wire.Record) bool { return record.Key < keys.Start })
	byteCount := 0
	for position, record := range records {
		if byteCount >= maxSalvageBytes {
			return records[:position], wire.KeyRange{Start: keys.Start, End: record.Key}
		}
		byteCount += len(record.Key) + record.GetValueSize()
	}
	return records, keys
}

func (m *Maintainer) readSurvivorValues(view *wire.View, records []wire.Record, isPageLost bool, request api.SurvivorScanRequest, done func(SurvivorPage, error)) {
	var page SurvivorPage
	records, keys := selectSurvivorRecords(records, wire.KeyRange{Start: request.Start, End: view.End})
	if page.NextStart = keys.End; isPageLost {
		page.LostRanges, page.LostObjects = []wire.KeyRange{keys}, []wire.Reference{view.Pages[0].Object}
	}
	// An incomplete restore has dropped these ranges, and may not have filled them.
	if view.Salvage != nil && request.Start == "" {
		page.LostRanges = append(page.LostRanges, view.Salvage.LostRanges...)
	}
	addKnownKey := func(key string) {
		if isPageLost || view.Salvage != nil && index.IsKeyLost(*view.Salvage, key) {
			page.KnownKeys = append(page.KnownKeys, key)
		}
	}
	for _, record := range view.Records {
		if record.IsTombstone && keys.ContainsKey(record.Key) {
			addKnownKey(record.Key)
		}
	}
	rpc.RunParallel(len(records), importParallelism, func(position int, done func(error)) {
		record := &records[position]
		m.readSurvivorValue(record, request, func(value []byte, isLost bool, err error) {
			if isLost {
				page.LostRanges, page.LostObjects = append(page.LostRanges, wire.NewSingleKeyRange(record.Key)), append(page.LostObjects, *record.Value)
			} else {
				page.Entries = append(page.Entries, api.ImportEntry{Key: record.Key, Value: value})
				addKnownKey(record.Key)
			}
			done(err)
		})
	}, func(err error) { done(page, err) })
}

// maxUndecidedBytes bounds the values of ReadUndecidedWrites.
const maxUndecidedBytes = 16 << 20

// ReadUndecidedWrites returns the writes of the records within keys, in their order. It omits those whose value is lost.
func (m *Maintainer) ReadUndecidedWrites(records []wire.Record, keys wire.KeyRange, request api.SurvivorScanRequest, done func([]api.UndecidedWrite, error)) {
	byteCount := 0
	records = slices.DeleteFunc(slices.Clone(records), func(record wire.Record) bool {
		if !keys.ContainsKey(record.Key) {
			return true
		}
		byteCount += record.GetValueSize()
		return byteCount > maxUndecidedBytes
	})
	writes := make([]api.UndecidedWrite, len(records))
	rpc.RunParallel(len(records), importParallelism, func(position int, done func(error)) {
		record := &records[position]
		m.readSurvivorValue(record, request, func(value []byte, isLost bool, err error) {
			if !isLost {
				writes[position] = api.UndecidedWrite{ImportEntry: api.ImportEntry{Key: record.Key, Value: value}, IsDeletion: record.IsTombstone}
			}
			done(err)
		})
	}, func(err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(slices.DeleteFunc(writes, func(write api.UndecidedWrite) bool { return write.Key == "" }), nil)
		}
	})
}

func (m *Maintainer) readSurvivorValue(record *wire.Record, request api.SurvivorScanRequest, done func(value []byte, isLost bool, err error)) {
	if record.Value == nil {
		done(record.Inline, false, nil)
	} else {
		m.objects.GetUnlessLost(m.newOperation(request.Shard), excludeHolders(*record.Value, request.LostNodes), done)
	}
}
