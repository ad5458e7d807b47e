package index

import (
	"bytes"
	"encoding/hex"
	"math/rand"
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/quick"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// drawItems sets every field by reflection, so a field that the encoding omits fails the test.
func drawItems[Item any](random *rand.Rand, count int) []Item {
	items := make([]Item, count)
	for index := range items {
		value, _ := quick.Value(reflect.TypeFor[Item](), random)
		items[index] = value.Interface().(Item)
	}
	return items
}

func drawState(itemCount int) *State {
	random := rand.New(rand.NewSource(1))
	snapshot := &wire.State{
		Pages: drawItems[wire.Page](random, itemCount), Recent: drawItems[wire.Record](random, itemCount),
		Results: drawItems[wire.WriteRecord](random, itemCount), CopySequences: drawItems[uint64](random, itemCount),
	}
	snapshot.Pages[0].Start = ""
	snapshot.Changes = drawItems[wire.Change](random, itemCount)
	for index := 0; index < itemCount; index += 2 {
		snapshot.Changes[index].Record = snapshot.Recent[index]
	}
	return newState(snapshot)
}

func encodePieces(state *State) (pieces []wire.StatePiece) {
	for cursor := new(PieceCursor); cursor.HasMore(); {
		pieces = append(pieces, state.EncodePiece(cursor))
	}
	return pieces
}

func assemblePieces(original *State, pieces []wire.StatePiece) (*State, error) {
	builder, err := NewBuilder(original.GetHeader())
	if err != nil {
		return nil, err
	}
	for _, piece := range pieces {
		if err := builder.AddPiece(piece); err != nil {
			return nil, err
		}
	}
	return builder.GetState(original.GetCheckpoint())
}

func TestPiecesRestoreEveryFieldInAnyOrder(t *testing.T) {
	for _, itemCount := range []int{1, maxPieceItemCount + 1} {
		state := drawState(itemCount)
		pieces := encodePieces(state)
		for range 2 {
			slices.Reverse(pieces)
			loaded, err := assemblePieces(state, pieces)
			if err != nil || !bytes.Equal(wire.AppendValue(nil, loaded.GetSnapshot()), wire.AppendValue(nil, state.GetSnapshot())) {
				t.Fatalf("%d items of each kind gave another state, or the error %v", itemCount, err)
			}
		}
	}
}

func TestMissingOrTruncatedPieceIsDetected(t *testing.T) {
	state := drawState(400)
	pieces := encodePieces(state)
	for index, piece := range pieces {
		for _, size := range []int{0, 1, len(piece.Items) / 2} {
			damaged := slices.Clone(pieces)
			damaged[index].Items = piece.Items[:size]
			if _, err := assemblePieces(state, damaged); err == nil {
				t.Errorf("piece %d was accepted with %d of %d bytes", index, size, len(piece.Items))
			}
		}
	}
}

func newStateWithChange(current, changed wire.Record) *State {
	return newState(&wire.State{Pages: []wire.Page{{}}, Recent: []wire.Record{current}, Changes: []wire.Change{{Sequence: 1, Record: changed}}})
}

func TestFreshValueOfRecentAndTailIsSentAndLoadedOnce(t *testing.T) {
	record := wire.Record{Key: "key", Version: 7, Inline: bytes.Repeat([]byte("value"), 200)}
	state := newStateWithChange(record, record)
	pieces := encodePieces(state)
	if copyCount := bytes.Count(pieces[0].Items, record.Inline); len(pieces) != 1 || copyCount != 1 {
		t.Errorf("the first of %d pieces has %d copies of the value, expected one piece with one copy", len(pieces), copyCount)
	}
	loaded, err := assemblePieces(state, pieces)
	if err != nil {
		t.Fatal(err)
	}
	if change, _ := loaded.changes.tail.getOldest(); &change.Record.Inline[0] != &loaded.FindRecent(record.Key).Inline[0] {
		t.Error("the loaded tail does not share the value with recent")
	}
}

func TestChangeThatDiffersFromRecentKeepsItsRecord(t *testing.T) {
	current := wire.Record{Key: "key", Version: 7, Value: &wire.Reference{Holders: wire.NewHolders([]wire.NodeID{1, 2})}}
	for name, editRecord := range map[string]func(*wire.Record){
		"version":      func(record *wire.Record) { record.Version-- },
		"tombstone":    func(record *wire.Record) { record.IsTombstone = true },
		"inline value": func(record *wire.Record) { record.Inline = []byte("value") },
		"no reference": func(record *wire.Record) { record.Value = nil },
		"holders": func(record *wire.Record) {
			record.Value = &wire.Reference{Holders: wire.NewHolders([]wire.NodeID{1, 3})}
		},
	} {
		changed := current
		editRecord(&changed)
		state := newStateWithChange(current, changed)
		if _, err := assemblePieces(state, encodePieces(state)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A snapshot on a disk has no checkpoint to compare with.
func TestChangeWithoutItsRecentRecordIsRejected(t *testing.T) {
	record := wire.Record{Key: "key", Version: 7, Inline: []byte("value")}
	piece := newStateWithChange(record, record).EncodePiece(&PieceCursor{kind: kindChange})
	for _, recent := range [][]wire.Record{nil, {{Key: record.Key, Version: record.Version + 1}}} {
		builder, _ := NewBuilder(&wire.State{Pages: []wire.Page{{}}, Recent: recent})
		if err := builder.AddPiece(piece); err != nil {
			t.Fatal(err)
		}
		if _, err := builder.GetState(wire.Checkpoint{}); err == nil {
			t.Errorf("the state with the recent records %v was accepted", recent)
		}
	}
}

// The program of format 6 wrote the piece.
func TestPieceWithUnpackedHoldersIsRead(t *testing.T) {
	encoded, err := os.ReadFile("testdata/piece_format_6.hex")
	items, decodeError := hex.DecodeString(string(bytes.TrimSpace(encoded)))
	if err != nil || decodeError != nil {
		t.Fatal(err, decodeError)
	}
	reference := wire.Reference{Size: 300, Holders: wire.NewHolders([]wire.NodeID{9, 4095, 0}), Epoch: 3}
	expected := newState(&wire.State{
		Pages: []wire.Page{{Object: reference}}, Recent: []wire.Record{{Key: "a", Version: 1, Value: &reference}, {Key: "b", Version: 2, Value: &reference}},
	})
	if _, err := assemblePieces(expected, []wire.StatePiece{{Items: items}}); err != nil {
		t.Error(err)
	}
}

func FuzzAddPiece(f *testing.F) {
	state := drawState(3)
	f.Add(encodePieces(state)[0].Items)
	f.Fuzz(func(_ *testing.T, items []byte) { _, _ = assemblePieces(state, []wire.StatePiece{{Items: items}}) })
}
