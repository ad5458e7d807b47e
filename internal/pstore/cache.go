package pstore

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/wire"
)

// cacheEntryOverhead approximates the memory of an entry apart from its data.
const cacheEntryOverhead = 200

// cache keeps verified objects, up to a total size. Objects are immutable, so it needs no invalidation.
type cache struct {
	entries  *simplelru.LRU[wire.Seed, cacheEntry]
	size     int64
	capacity int64
}

// cacheEntry holds an object, or for a page that is not cached the number of remote lookups in it.
type cacheEntry struct {
	data        []byte
	lookupCount int
}

func newCache(capacity int64) *cache {
	c := &cache{capacity: capacity}
	// NewLRU fails only for a size that is not positive.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ wire.Seed, entry cacheEntry) {
		c.size -= int64(cap(entry.data) + cacheEntryOverhead)
	})
	return c
}

// getObject returns the cached object, or nil.
func (c *cache) getObject(seed wire.Seed) []byte {
	entry, _ := c.entries.Get(seed)
	return entry.data
}

func (c *cache) addEntry(seed wire.Seed, entry cacheEntry) {
	c.entries.Remove(seed)
	c.entries.Add(seed, entry)
	c.size += int64(cap(entry.data) + cacheEntryOverhead)
	for c.size > c.capacity {
		c.entries.RemoveOldest()
	}
}

// countLookup counts one more remote lookup in a page, and returns the total.
func (c *cache) countLookup(seed wire.Seed) int {
	entry, _ := c.entries.Peek(seed)
	entry.lookupCount++
	c.addEntry(seed, entry)
	return entry.lookupCount
}
