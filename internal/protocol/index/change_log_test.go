package index

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

type changeFixture struct {
	*testing.T
	state   *State
	now     wire.Timestamp
	idCount uint16
}

func newChangeFixture(t *testing.T) *changeFixture {
	f := &changeFixture{T: t, state: NewGenesisState(1, nil, 0, 0), now: 1_000_000}
	f.applyBody(&wire.NoOp{})
	return f
}

func (f *changeFixture) applyBody(body wire.CommandBody, merged ...wire.MergedWrite) Effect {
	command := &wire.Command{Body: body, Token: 7, ProposedAt: f.now, Merged: merged}
	return applyEntry(f.state, wire.Entry{Position: wire.Position{Term: 1, Index: f.state.Applied.Index + 1}, Command: wire.EncodeCommand(command)})
}

func (f *changeFixture) newWrite(key string, valueSize int) *wire.Write {
	f.idCount++
	return &wire.Write{ID: wire.WriteID{14: byte(f.idCount >> 8), 15: byte(f.idCount)}, Record: wire.Record{Key: key, Inline: make([]byte, valueSize)}}
}

func (f *changeFixture) newSwap(seed byte) *wire.Swap {
	return &wire.Swap{OldSeeds: []wire.Seed{f.state.FindPage("").Object.Seed}, NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed{seed}}}}, Version: f.state.Metadata.Version}
}

func (f *changeFixture) newUpdate(first, last uint64, seed byte) *wire.FeedUpdate {
	segment := wire.Segment{FirstSequence: first, LastSequence: last, Object: wire.Reference{Seed: wire.Seed{seed}, Epoch: 1}, OldestEpoch: 1}
	return &wire.FeedUpdate{Generation: f.state.GetChangePosition().Generation, Segments: []wire.Segment{segment}}
}

func (f *changeFixture) requireChangedKeys(since wire.ChangePosition, expected ...string) {
	f.Helper()
	var actual, expectedHashes []wire.KeyHash
	for _, key := range expected {
		expectedHashes = append(expectedHashes, wire.HashKey(key))
	}
	if isKnown := f.state.VisitChangedKeys(since, func(key wire.KeyHash) { actual = append(actual, key) }); !isKnown || !slices.Equal(actual, expectedHashes) {
		f.Fatalf("the keys after %+v are %x (known: %t), expected those of %q", since, actual, isKnown, expected)
	}
}

func (f *changeFixture) requireUnknown(since wire.ChangePosition) {
	f.Helper()
	if f.state.VisitChangedKeys(since, func(wire.KeyHash) { f.Fatal("an unknown position visited a key") }) {
		f.Fatalf("the keys after %+v are known at %+v", since, f.state.GetChangePosition())
	}
}

func (f *changeFixture) requireSuperseded(effect Effect, expectedSeeds ...byte) {
	f.Helper()
	var seeds []byte
	for _, object := range effect.Superseded {
		seeds = append(seeds, object.Seed[0])
	}
	if !slices.Equal(seeds, expectedSeeds) {
		f.Fatalf("superseded seeds = %v, expected %v", seeds, expectedSeeds)
	}
}

func TestOnlyVisibleChangesAdvanceTheSequence(t *testing.T) {
	f := newChangeFixture(t)
	start, write, failed, deletion := f.state.GetChangePosition(), f.newWrite("a", 1), f.newWrite("a", 1), f.newWrite("b", 0)
	failed.Condition.IfNoneMatch, deletion.Record.IsTombstone = wire.VersionSet{IsPresent: true, IsWildcard: true}, true
	for _, body := range []wire.CommandBody{write, write, failed, deletion} {
		f.applyBody(body)
	}
	f.applyBody(f.newSwap(2))
	restore := f.newSwap(3)
	restore.ImportedKeys, restore.ImportedRecords = []wire.KeyHash{wire.HashKey("c")}, []wire.Record{{Key: "c", Version: restore.Version + 1}}
	f.applyBody(restore)
	f.applyBody(restore)
	f.requireChangedKeys(start, "a", "b", "c")
	f.requireChangedKeys(f.state.GetChangePosition())
	f.requireUnknown(wire.ChangePosition{Generation: start.Generation, Sequence: 4})
	f.requireUnknown(wire.ChangePosition{})
}

func TestMergedWritesAreChangesWithoutValues(t *testing.T) {
	f := newChangeFixture(t)
	final, merged := f.newWrite("a", 1), wire.MergedWrite{Write: *f.newWrite("", 0), Token: 8}
	f.applyBody(final, merged, merged, wire.MergedWrite{Write: wire.Write{ID: final.ID}})
	expected := []wire.Change{
		{Sequence: 1, Record: wire.Record{Key: "a", Version: 2}, IsOverwritten: true, Token: 8, Time: f.now},
		{Sequence: 2, Record: wire.Record{Key: "a", Version: 3, Inline: []byte{0}}, Token: 7, Time: f.now},
	}
	changes := reloadState(t, f.state).GetSnapshot().Changes
	decoded, err := DecodeSegment(&wire.Segment{FirstSequence: 1, LastSequence: 2}, EncodeSegment(changes))
	if err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("changes = %+v with error %v, expected %+v", decoded, err, expected)
	}
	if _, err := DecodeSegment(&wire.Segment{FirstSequence: 2, LastSequence: 3}, EncodeSegment(changes)); err == nil {
		t.Error("DecodeSegment accepted the changes of another row")
	}
}

func TestWindowOutlastsSegmentsExpiryAndRotation(t *testing.T) {
	f := newChangeFixture(t)
	start := f.state.GetChangePosition()
	var keys []string
	for index := range 2 * minWindowCount {
		keys = append(keys, fmt.Sprint(index))
		f.applyBody(f.newWrite(keys[index], 1))
	}
	update := f.newUpdate(1, 10, 1)
	update.ExpiredSequence = uint64(len(keys))
	f.applyBody(update)
	f.applyBody(&wire.Seal{Successor: wire.Descriptor{Group: wire.GroupAddress{Shard: 1, Epoch: 2}, Members: []wire.Member{{}}}})
	next := f.state.StartSuccessor()
	var err error
	if f.state, err = assemblePieces(next, encodePieces(next)); err != nil {
		t.Fatal(err)
	}
	f.requireChangedKeys(start, keys...)

	f.now = f.now.Add(windowDuration + time.Second)
	f.applyBody(f.newWrite("last", 1))
	start.Sequence = uint64(len(keys) - minWindowCount)
	f.requireUnknown(start)
	start.Sequence++
	f.requireChangedKeys(start, append(keys[start.Sequence:], "last")...)
}

func TestReplacedStateMakesEarlierPositionsUnknown(t *testing.T) {
	for name, replaceState := range map[string]func(*changeFixture){
		"reset": func(f *changeFixture) {
			f.state = f.state.StartReset(&wire.Descriptor{Group: wire.GroupAddress{Shard: 1, Epoch: wire.Generation(1).GetFirstEpoch()}, Source: &wire.ResetSource{}})
		},
		"divergence": func(f *changeFixture) { f.applyBody(&wire.DivergenceReport{Epoch: 1}) },
		"lost page": func(f *changeFixture) {
			f.applyBody(&wire.RestoreStart{RestoringGeneration: 1})
			swap := f.newSwap(2)
			swap.IsSalvage, swap.LostRanges = true, []wire.KeyRange{{}}
			f.applyBody(swap)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newChangeFixture(t)
			f.applyBody(f.newWrite("a", 1))
			before := f.state.GetChangePosition()
			replaceState(f)
			f.requireUnknown(before)
			if f.state.GetChangePosition().Generation == before.Generation && f.state.GetChangeLog().GetExpiredSequence() <= before.Sequence {
				t.Errorf("a cursor can continue from %+v", before)
			}
		})
	}
}

func TestSegmentIsSupersededExactlyWhenNoLaterStateRefersToIt(t *testing.T) {
	f := newChangeFixture(t)
	for range 4 {
		f.applyBody(f.newWrite("a", 1))
	}
	first, replacement, log := f.newUpdate(1, 2, 1), f.newUpdate(1, 2, 3), f.state.GetChangeLog()
	replacement.ReplacedSeeds = []wire.Seed{{1}}
	f.requireSuperseded(f.applyBody(first))
	f.requireSuperseded(f.applyBody(first))
	f.requireSuperseded(f.applyBody(f.newUpdate(1, 3, 2)), 2)
	f.requireSuperseded(f.applyBody(replacement), 1)
	f.requireSuperseded(f.applyBody(first), 1)
	f.requireSuperseded(f.applyBody(replacement))
	if log.GetExpiredSequence() != 0 || log.GetTailStart() != 3 {
		t.Fatalf("expired sequence = %d and tail start = %d, expected 0 and 3", log.GetExpiredSequence(), log.GetTailStart())
	}
	f.requireSuperseded(f.applyBody(&wire.FeedUpdate{Generation: first.Generation + 1, ExpiredSequence: 3}))
	f.requireSuperseded(f.applyBody(&wire.FeedUpdate{Generation: first.Generation, ExpiredSequence: 1}))
	f.requireSuperseded(f.applyBody(&wire.FeedUpdate{Generation: first.Generation, ExpiredSequence: 3}), 3)
	if log.GetExpiredSequence() != 3 {
		t.Fatalf("expired sequence = %d, expected 3", log.GetExpiredSequence())
	}
}

func TestRetainedChangesHoldTheWatermarkBack(t *testing.T) {
	for _, hasSegment := range []bool{false, true} {
		f, write := newChangeFixture(t), &wire.Write{Record: wire.Record{Key: "a", Value: &wire.Reference{Epoch: 1}}}
		f.applyBody(write)
		f.applyBody(f.newWrite("a", 1))
		if hasSegment {
			f.applyBody(f.newUpdate(1, 2, 1))
		}
		f.applyBody(&wire.Seal{Successor: wire.Descriptor{Group: wire.GroupAddress{Shard: 1, Epoch: 9}, Members: []wire.Member{{}}, Watermark: 5}})
		if f.state.Watermark != 1 {
			t.Errorf("watermark = %d with hasSegment = %t, expected the epoch 1 of the superseded value", f.state.Watermark, hasSegment)
		}
	}
}

func TestTailTakesTheReferenceOfAnOffloadedValue(t *testing.T) {
	f := newChangeFixture(t)
	f.applyBody(f.newWrite("a", 1000))
	offloaded := wire.Record{Key: "a", Version: 2, Value: &wire.Reference{Size: 1000, Epoch: 1}}
	f.applyBody(&wire.ValueOffload{ID: wire.WriteID{1}, Records: []wire.Record{offloaded}})
	if changes := f.state.GetSnapshot().Changes; !reflect.DeepEqual(changes[0].Record, offloaded) || f.state.GetChangeLog().GetTailSize() != GetChangeSize(&changes[0]) {
		t.Errorf("tail = %+v of size %d, expected %+v", changes, f.state.GetChangeLog().GetTailSize(), offloaded)
	}
}

func TestFullTailDropsItsOldestChangesAndRefusesNoWrite(t *testing.T) {
	f := newChangeFixture(t)
	f.applyBody(f.newWrite("a", 1))
	f.applyBody(f.newUpdate(1, 1, 1))
	var effect Effect
	for range 4 {
		effect = f.applyBody(f.newWrite("a", MaxTailSize/4))
	}
	f.requireSuperseded(effect, 1)
	if log := f.state.GetChangeLog(); effect.Result.Status != wire.StatusApplied || log.GetExpiredSequence() != 2 || log.GetTailSize() > MaxTailSize {
		t.Errorf("status = %d, expired sequence = %d, tail size = %d, expected 0, 2 and at most %d", effect.Result.Status, log.GetExpiredSequence(), log.GetTailSize(), MaxTailSize)
	}
}

func TestTimesAscendExceptAfterAWrongClock(t *testing.T) {
	f := newChangeFixture(t)
	start := f.now
	for _, offset := range []time.Duration{0, -time.Second, time.Hour, time.Second} {
		f.now = start.Add(offset)
		f.applyBody(f.newWrite("a", 1))
	}
	for index, expected := range []wire.Timestamp{start, start, start.Add(time.Hour), start.Add(time.Second)} {
		if actual := f.state.GetSnapshot().Changes[index].Time; actual != expected {
			t.Errorf("change %d has the time %d, expected %d", index, actual, expected)
		}
	}
}
