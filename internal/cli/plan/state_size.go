package plan

import (
	"encoding/binary"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// measurePieceSizes returns the sizes of the items in a state that is sent or stored, by encoding samples.
// It assumes that a key shares its first half with its neighbor, and that neighbors were written hours apart.
func measurePieceSizes(record wire.Record, reference wire.Reference) encodedSizes {
	const sampleCount, timeStep = 32, 1 << 24
	var pages []wire.Page
	var records []wire.Record
	results := make([]wire.WriteRecord, sampleCount)
	for sample := range sampleCount {
		sharedSize, object := len(record.Key)/2, reference
		record.Key = record.Key[:sharedSize] + strings.Repeat(string(rune('A'+sample)), len(record.Key)-sharedSize)
		record.Version, object.PlacedAt = wire.Version(sample<<14), wire.Timestamp(sample*timeStep)
		if record.Value != nil {
			record.Value = &object
		}
		records = append(records, record)
		pages = append(pages, wire.Page{Start: record.Key, Object: object, OldestPlacedAt: object.PlacedAt - timeStep})
		binary.BigEndian.PutUint64(results[sample].ID[:], uint64(sample)<<22)
	}
	measureItem := func(snapshot wire.State) float64 {
		snapshot.Pages = append(snapshot.Pages, wire.Page{})
		state, _ := index.LoadState(&snapshot) // It has the first page, and no successor.
		size := 0
		for cursor := new(index.PieceCursor); cursor.HasMore(); {
			size += len(state.EncodePiece(cursor).Items)
		}
		return float64(size) / sampleCount
	}
	overhead := measureItem(wire.State{})
	return encodedSizes{
		pageRow: measureItem(wire.State{Pages: pages}) - overhead, record: measureItem(wire.State{Recent: records}) - overhead,
		writeResult: measureItem(wire.State{Results: results}) - overhead,
	}
}

// measureRecordInPage returns what a further record adds to a page, whose keys are assumed to share their first half.
func measureRecordInPage(record wire.Record) float64 {
	records := []wire.Record{record, record, record}
	for sample := range records {
		records[sample].Key = record.Key[:len(record.Key)/2] + strings.Repeat(string(rune('A'+sample)), len(record.Key)-len(record.Key)/2)
	}
	return float64(len(page.Encode(records)) - len(page.Encode(records[1:])))
}
