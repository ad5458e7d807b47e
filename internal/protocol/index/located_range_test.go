package index

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// locatedState changes the items of a state directly, as writes and swaps do.
type locatedState struct {
	*State
	random   *rand.Rand
	keyCount int
}

func newLocatedState(seed uint64, keyCount int) locatedState {
	return locatedState{NewGenesisState(1, nil, 0, 0), rand.New(rand.NewPCG(seed, 0)), keyCount}
}

func (locatedState) getKey(position int) string {
	return fmt.Sprintf("https://example.org/stories/%012d", position)
}

func (s locatedState) drawKey() string { return s.getKey(s.random.IntN(s.keyCount)) }

func (s locatedState) writeKey() {
	s.Metadata.Version++
	s.recent.StoreRecord(&wire.Record{Key: s.drawKey(), Version: s.Metadata.Version, IsTombstone: s.random.IntN(4) == 0, Inline: make([]byte, 100)})
}

// replacePage stores a new page at start, and flushes the record of start.
func (s locatedState) replacePage(start string) {
	page := &wire.Page{Start: start, Object: wire.Reference{Holders: wire.NewHolders(make([]wire.NodeID, 16))}}
	for position := range page.Object.Seed {
		page.Object.Seed[position] = byte(s.random.Uint32())
	}
	if s.storePage(page); s.FindRecent(start) != nil {
		s.recent.DeleteRecord(s.FindRecent(start))
	}
}

func (s locatedState) requireLocation(t *testing.T, locations wire.Locations, key string) {
	t.Helper()
	if location, _ := FindLocation(locations, key); !reflect.DeepEqual(location, s.LocateKey(key)) {
		t.Fatalf("key %q has the location %+v, expected %+v", key, location, s.LocateKey(key))
	}
}

func TestLocatedKeysMatchTheState(t *testing.T) {
	for seed := range uint64(100) {
		s, keys := newLocatedState(seed, 40), map[string]bool{}
		for range 10 {
			s.writeKey()
			s.replacePage(s.drawKey())
			keys[s.drawKey()] = true
		}
		locations := s.LocateKeys(slices.Sorted(maps.Keys(keys)))
		for key := range keys {
			s.requireLocation(t, locations, key)
		}
	}
}

// An updated range must match the state, and only the change of a page may drop it.
func TestUpdatedRangeMatchesTheState(t *testing.T) {
	const keyCount, maxSize = 60, 600
	completeCount, droppedCount := 0, 0
	for seed := range uint64(200) {
		s := newLocatedState(seed, keyCount)
		keys := wire.KeyRange{Start: []string{"", s.getKey(10)}[seed%2], End: []string{"", s.getKey(50)}[seed/2%2]}
		cached := &LocatedRange{Keys: keys}
		for range 100 {
			changesPage := s.random.IntN(8) == 0
			if s.writeKey(); changesPage {
				s.replacePage(s.drawKey())
			}
			update, addedSize := s.LocateRange(cached.BuildRequest(keys.End), maxSize)
			if addedSize > 2*maxSize {
				t.Fatalf("seed %d: the update has %d bytes, expected about %d", seed, addedSize, maxSize)
			}
			if cached = cached.ApplyUpdate(update); cached == nil {
				if cached, droppedCount = (&LocatedRange{Keys: keys}), droppedCount+1; !changesPage {
					t.Fatalf("seed %d: a write dropped the range", seed)
				}
				continue
			}
			if cached.Keys == keys {
				completeCount++
			}
			for position := range keyCount {
				if key := s.getKey(position); cached.Keys.ContainsKey(key) {
					s.requireLocation(t, cached.Locations, key)
				}
			}
		}
	}
	if completeCount < 1000 || droppedCount < 1000 {
		t.Errorf("%d updates completed a range and %d dropped one, expected at least 1000 each", completeCount, droppedCount)
	}
}

func TestCachedRecordSurvivesOnlyItsOffload(t *testing.T) {
	newReference := func(value string) *wire.Reference { return &wire.Reference{Digest: sha256.Sum256([]byte(value))} }
	for name, test := range map[string]struct {
		cached, current wire.Record
		isKept          bool
	}{
		"offload":         {wire.Record{Inline: []byte("a")}, wire.Record{Value: newReference("a")}, true},
		"other value":     {cached: wire.Record{Inline: []byte("a")}, current: wire.Record{Inline: []byte("b")}},
		"other reference": {cached: wire.Record{Value: newReference("a")}, current: wire.Record{Value: newReference("b")}},
		"empty value":     {cached: wire.Record{IsTombstone: true}},
	} {
		cached := &LocatedRange{}
		for _, record := range []wire.Record{test.cached, test.current} {
			s := NewGenesisState(1, nil, 0, 0)
			record.Key, record.Version, s.Metadata.Version = "key", 2, 2
			s.recent.StoreRecord(&record)
			update, _ := s.LocateRange(cached.BuildRequest(""), 1<<10)
			cached = cached.ApplyUpdate(update)
		}
		if isKept := cached != nil; isKept != test.isKept {
			t.Errorf("%s: isKept = %t, expected %t", name, isKept, test.isKept)
		}
	}
}

// newFullLocatedState has the pages and the recent records of a shard of 780,000 keys.
func newFullLocatedState() locatedState {
	s := newLocatedState(1, 780_000)
	for position := 0; position < s.keyCount; position += 110 {
		s.replacePage(s.getKey(position))
	}
	for range 13_000 {
		s.writeKey()
	}
	return s
}

func TestSplitKeysGiveRangesOfEqualSize(t *testing.T) {
	const rangeCount = 16
	s := newFullLocatedState()
	splitKeys, sizes := s.GetSplitKeys(rangeCount, wire.MaxKeySize), []int(nil)
	for position, end := range append(slices.Clone(splitKeys[1:]), "") {
		_, size := s.LocateRange(wire.RangeRequest{Keys: wire.KeyRange{Start: splitKeys[position], End: end}}, 1<<30)
		sizes = append(sizes, size)
	}
	if len(sizes) != rangeCount || slices.Max(sizes)-slices.Min(sizes) > 1000 {
		t.Errorf("the ranges have %v bytes, expected %d of about equal size", sizes, rangeCount)
	}
	if truncated := s.GetSplitKeys(rangeCount, 5); !slices.Equal(truncated, []string{"", "https"}) {
		t.Errorf("the split keys of 5 bytes are %q", truncated)
	}
}

func TestSplitKeysIgnoreFreshValues(t *testing.T) {
	s := newLocatedState(1, 1000)
	for position := 0; position < s.keyCount; position += 10 {
		s.replacePage(s.getKey(position))
	}
	var splitKeys [][]string
	for _, record := range []wire.Record{{Inline: make([]byte, DefaultFreshValueSize)}, {Value: new(wire.Reference)}} {
		record.Key, record.Version = s.getKey(1), 1
		s.recent.StoreRecord(&record)
		splitKeys = append(splitKeys, s.GetSplitKeys(2, wire.MaxKeySize))
	}
	// The reference is about as large as the row of one page.
	if splitKeys[0][1] < s.getKey(480) || splitKeys[1][1] > s.getKey(520) {
		t.Errorf("the split keys are %q, expected both near the middle", splitKeys)
	}
}

// BenchmarkLocate includes the encoding. The range is one of 128.
func BenchmarkLocate(b *testing.B) {
	s := newFullLocatedState()
	keys := wire.KeyRange{Start: s.getKey(0), End: s.getKey(s.keyCount / 128)}
	for name, locate := range map[string]func() wire.Value{
		"key": func() wire.Value { return new(s.LocateKeys([]string{s.drawKey()})) },
		"cached range": func() wire.Value {
			update, _ := s.LocateRange(wire.RangeRequest{Keys: keys, CachedVersion: s.Metadata.Version, CachedEnd: keys.End}, 1<<20)
			return update
		},
		"new range": func() wire.Value {
			update, _ := s.LocateRange(wire.RangeRequest{Keys: keys}, 1<<20)
			return update
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				wire.AppendValue(nil, locate())
			}
		})
	}
}

func TestFullUpdateShrinksTheRange(t *testing.T) {
	s := newLocatedState(1, 60)
	cached := &LocatedRange{}
	for _, maxSize := range []int{1 << 20, 600} {
		for range 30 {
			s.writeKey()
		}
		update, _ := s.LocateRange(cached.BuildRequest(""), maxSize)
		if cached = cached.ApplyUpdate(update); cached == nil {
			t.Fatalf("an update of at most %d bytes dropped the range", maxSize)
		}
	}
	if cached.Keys.End == "" {
		t.Fatal("the last update was not full")
	}
	for position := 0; cached.Keys.ContainsKey(s.getKey(position)); position++ {
		s.requireLocation(t, cached.Locations, s.getKey(position))
	}
}
