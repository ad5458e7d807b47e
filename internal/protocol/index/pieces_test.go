package index

import (
	"bytes"
	"math/rand"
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

func FuzzAddPiece(f *testing.F) {
	state := drawState(3)
	f.Add(encodePieces(state)[0].Items)
	f.Fuzz(func(_ *testing.T, items []byte) { _, _ = assemblePieces(state, []wire.StatePiece{{Items: items}}) })
}
