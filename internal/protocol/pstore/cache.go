package pstore

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// cacheEntryOverhead approximates the memory of an entry apart from its data.
	cacheEntryOverhead = 200
	// probationDivisor gives the part of the capacity that protected entries cannot use.
	probationDivisor = 8
)

// cache keeps verified objects, up to a total size. Objects are immutable, so it needs no invalidation.
//
// It is a segmented LRU: an entry starts in probation, and a hit moves it to the protected segment. In a plain
// LRU, the objects that are read once would evict the popular ones. journal/speed.md has the measurements.
type cache struct {
	probation, protected cacheSegment
	capacity             int64
}

// cacheEntry holds an object, the result of a lookup, or for a page that is not cached the number of lookups in it.
type cacheEntry struct {
	data        []byte
	lookupCount int
}

func (e *cacheEntry) getSize() int64 { return int64(cacheEntryOverhead + cap(e.data)) }

type cacheSegment struct {
	*simplelru.LRU[wire.Seed, *cacheEntry]
	size int64
}

func newCache(capacity int64) *cache {
	c := &cache{capacity: capacity}
	for _, segment := range []*cacheSegment{&c.probation, &c.protected} {
		// NewLRU fails only for a size that is not positive.
		segment.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ wire.Seed, entry *cacheEntry) { segment.size -= entry.getSize() })
	}
	return c
}

// addEntry requires that the segment has no entry for seed.
func (s *cacheSegment) addEntry(seed wire.Seed, entry *cacheEntry) {
	s.Add(seed, entry)
	s.size += entry.getSize()
}

// getObject returns the cached object, or nil.
func (c *cache) getObject(seed wire.Seed) []byte {
	if entry, isProtected := c.protected.Get(seed); isProtected {
		return entry.data
	}
	entry, isCached := c.probation.Peek(seed)
	if !isCached || entry.data == nil {
		return nil
	}
	c.probation.Remove(seed)
	c.protected.addEntry(seed, entry)
	c.enforceCapacity()
	return entry.data
}

func (c *cache) addEntry(seed wire.Seed, entry *cacheEntry) {
	if c.protected.Contains(seed) {
		return
	}
	c.probation.Remove(seed)
	c.probation.addEntry(seed, entry)
	c.enforceCapacity()
}

func (c *cache) enforceCapacity() {
	for c.protected.size > c.capacity-c.capacity/probationDivisor {
		oldestSeed, oldest, _ := c.protected.RemoveOldest()
		c.probation.addEntry(oldestSeed, oldest)
	}
	for c.probation.size+c.protected.size > c.capacity {
		c.probation.RemoveOldest()
	}
}

// ResizeCache sets the capacity of the cache to the result of computeCapacity, and evicts the excess at once.
func (s *Store) ResizeCache(computeCapacity func(usedSize int64) int64) {
	s.cache.capacity = computeCapacity(s.cache.probation.size + s.cache.protected.size)
	s.cache.enforceCapacity()
}

// countLookup counts one more lookup in a page that is not cached, and returns the total. The counter is
// never refreshed, so it covers one passage through probation.
func (c *cache) countLookup(seed wire.Seed) int {
	entry, isCounted := c.probation.Peek(seed)
	if !isCounted {
		entry = new(cacheEntry)
		c.addEntry(seed, entry)
	}
	entry.lookupCount++
	return entry.lookupCount
}
