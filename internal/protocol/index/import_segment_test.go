package index

import (
	"reflect"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// newSegmentSwap imports keys with a segment whose seed is the page's plus 100.
func (f *changeFixture) newSegmentSwap(seed byte, keys ...string) *wire.Swap {
	swap := f.newSwap(seed)
	swap.ImportedSegment = &wire.Segment{Object: wire.Reference{Seed: wire.Seed{seed + 100}, Epoch: 1}, OldestEpoch: 1}
	for _, key := range keys {
		swap.ImportedKeys = append(swap.ImportedKeys, wire.HashKey(key))
	}
	return swap
}

func TestImportSegmentFollowsChangesOfTheTail(t *testing.T) {
	f := newChangeFixture(t)
	start := f.state.GetChangePosition()
	f.applyBody(f.newWrite("a", 1))
	swap := f.newSegmentSwap(2, "b", "c")
	f.applyBody(swap)
	f.requireSuperseded(f.applyBody(swap))
	f.applyBody(f.newWrite("d", 1))
	f.state = reloadState(t, f.state)
	f.requireChangedKeys(start, "a", "b", "c", "d")
	log := f.state.GetChangeLog()
	for expected := []uint64{1, 3, 4}; len(expected) > 0; expected = expected[:len(expected)-1] {
		var sequences []uint64
		log.AscendTimes(func(sequence uint64, changedAt wire.Timestamp) bool {
			sequences = append(sequences, sequence)
			return changedAt == f.now && len(sequences) < len(expected)
		})
		if !slices.Equal(sequences, expected) || log.GetExpiredSequence() != 0 {
			t.Fatalf("sequences = %v and expired sequence = %d, expected %v and 0", sequences, log.GetExpiredSequence(), expected)
		}
	}
	for _, last := range []uint64{2, 3, 4} {
		f.requireSuperseded(f.applyBody(f.newUpdate(1, last, 9)), 9)
	}
	f.requireSuperseded(f.applyBody(f.newUpdate(1, 1, 10)))
	update := f.newUpdate(4, 4, 11)
	update.ExpiredSequence = 3
	f.requireSuperseded(f.applyBody(update), 10, 102)
}

func TestSegmentOfARejectedSwapIsSuperseded(t *testing.T) {
	f := newChangeFixture(t)
	start, conflicting := f.state.GetChangePosition(), f.newSegmentSwap(2, "a")
	f.applyBody(f.newWrite("a", 1))
	f.requireSuperseded(f.applyBody(conflicting), 102)
	f.state.Watermark = 2
	f.requireSuperseded(f.applyBody(f.newSegmentSwap(3, "b")), 103)
	f.requireChangedKeys(start, "a")
}

func TestImportSegmentTakesSequencesAndTimeFromItsRow(t *testing.T) {
	records := []wire.Record{{Key: "a", Version: 4, Inline: []byte{1}}, {Key: "b", Version: 4, IsTombstone: true}}
	expected := []wire.Change{{Sequence: 8, Record: records[0], Token: 7, Time: 99}, {Sequence: 9, Record: records[1], Token: 7, Time: 99}}
	changes, err := DecodeSegment(&wire.Segment{FirstSequence: 8, LastSequence: 9, LastTime: 99}, EncodeImportSegment(records, 7, 0))
	if err != nil || !reflect.DeepEqual(changes, expected) {
		t.Fatalf("changes = %+v with error %v, expected %+v", changes, err, expected)
	}
}
