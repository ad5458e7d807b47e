package pstore

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCacheKeepsAnObjectWithAHitThroughAScan(t *testing.T) {
	c, popular := newCache(16<<10), wire.Seed{0, 1}
	c.addEntry(popular, &cacheEntry{data: make([]byte, 1000)})
	c.getObject(popular)
	for index := range byte(200) {
		c.addEntry(wire.Seed{index}, &cacheEntry{data: make([]byte, 1000)})
		if size := c.probation.size + c.protected.size; size > c.capacity {
			t.Fatalf("size = %d, expected at most %d", size, c.capacity)
		}
	}
	if c.getObject(popular) == nil {
		t.Fatal("objects without a hit evicted one with a hit")
	}
}

func TestDerivedValuesCountAgainstTheCapacityAndAreNoObjects(t *testing.T) {
	s := &Store{cache: newCache(16 << 10)}
	for index := range byte(200) {
		for _, value := range []string{"old", "new"} {
			s.AddDerived(wire.Seed{index}, value, 1000)
			if cached := s.GetDerived(wire.Seed{index}); cached != value || s.cache.getObject(wire.Seed{index}) != nil {
				t.Fatalf("GetDerived returned %v, expected %q and no object", cached, value)
			}
		}
	}
	if count := s.cache.probation.Len() + s.cache.protected.Len(); count > 16 {
		t.Errorf("the cache has %d values of 1,000 bytes, expected at most 16", count)
	}
}
