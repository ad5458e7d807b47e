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
