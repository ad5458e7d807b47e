package index

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// newSnapshot returns a snapshot with itemCount pages, records and results.
func newSnapshot(itemCount int) *wire.State {
	snapshot := &wire.State{Applied: wire.InitialPosition, Pages: []wire.Page{{}}}
	for index := range itemCount {
		key, reference := fmt.Sprintf("key-%032d", index), wire.Reference{Holders: wire.NewHolders(make([]wire.NodeID, 16))}
		var id wire.WriteID
		binary.BigEndian.PutUint64(id[:], uint64(index))
		snapshot.Pages = append(snapshot.Pages, wire.Page{Start: key, Object: reference})
		snapshot.Recent = append(snapshot.Recent, wire.Record{Key: key, Value: &reference})
		snapshot.Results = append(snapshot.Results, wire.WriteRecord{ID: id})
	}
	return snapshot
}

func TestDigestCoversEveryPartOfTheState(t *testing.T) {
	original := newState(newSnapshot(3)).GetCheckpoint().Digest
	for part, change := range map[string]func(*wire.State){
		"a page":        func(snapshot *wire.State) { snapshot.Pages[1].RecordCount++ },
		"a record":      func(snapshot *wire.State) { snapshot.Recent[1].Version++ },
		"a result":      func(snapshot *wire.State) { snapshot.Results[1].Status++ },
		"a floor":       func(snapshot *wire.State) { snapshot.Metadata.Version++ },
		"the watermark": func(snapshot *wire.State) { snapshot.Watermark++ },
	} {
		snapshot := newSnapshot(3)
		if change(snapshot); !newState(snapshot).GetCheckpoint().Digest.Contradicts(original) {
			t.Errorf("a change of %s keeps the digest", part)
		}
	}
}

func BenchmarkLoadState(b *testing.B) {
	snapshot := newSnapshot(10_000)
	b.SetBytes(int64(len(wire.AppendValue(nil, snapshot))))
	for b.Loop() {
		newState(snapshot)
	}
}

func BenchmarkGetCheckpoint(b *testing.B) {
	state := newState(newSnapshot(10_000))
	for b.Loop() {
		state.GetCheckpoint()
	}
}
