package pstore

import (
	"math"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// cacheEntryOverhead approximates the memory of an entry apart from its data.
	cacheEntryOverhead = 200
	// probationDivisor gives the part of the capacity that protected entries cannot use.
	probationDivisor = 8
	// recentDivisor gives the newest part of the protected segment, in which a hit moves nothing. A move writes to three entries.
	recentDivisor = 4
)

// cache keeps verified objects, up to a total size. Objects are immutable, so it needs no invalidation.
//
// It is a segmented LRU: an entry starts in probation, and a hit moves it to the protected segment. In a plain
// LRU, the objects that are read once would evict the popular ones. journal/speed.md has the measurements.
type cache struct {
	probation, protected cacheSegment
	capacity             int64
	refreshCount         int
}

// cacheEntry holds an object, the result of a lookup, a value of AddDerived, or for a page that is not cached the number
// of lookups in it.
type cacheEntry struct {
	data                     []byte
	derived                  any
	derivedSize, lookupCount int32
	// refreshedAt is cache.refreshCount when the entry last became the newest of the protected segment.
	refreshedAt int
}

func (e *cacheEntry) getSize() int64 {
	return int64(cacheEntryOverhead + cap(e.data) + int(e.derivedSize))
}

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
	if entry := c.getEntry(seed); entry != nil {
		return entry.data
	}
	return nil
}

// getEntry counts a hit, or returns nil.
func (c *cache) getEntry(seed wire.Seed) *cacheEntry {
	entry, isProtected := c.protected.Peek(seed)
	switch {
	case isProtected && c.refreshCount-entry.refreshedAt < c.protected.Len()/recentDivisor:
		return entry
	case isProtected:
		c.protected.Get(seed)
	default:
		if entry, _ = c.probation.Peek(seed); entry == nil || entry.data == nil && entry.derived == nil {
			return nil
		}
		c.probation.Remove(seed)
		c.protected.addEntry(seed, entry)
		c.enforceCapacity()
	}
	c.refreshCount++
	entry.refreshedAt = c.refreshCount
	return entry
}

// CacheObject caches a copy of data as the object of reference, if it has that digest.
func (s *Store) CacheObject(reference *wire.Reference, data []byte) {
	if hasDigest(data, reference.Digest) {
		s.cache.addEntry(reference.Seed, &cacheEntry{data: slices.Clone(data)})
	}
}

// GetDerived returns the value that AddDerived has cached under seed, or nil.
func (s *Store) GetDerived(seed wire.Seed) any {
	if entry := s.cache.getEntry(seed); entry != nil {
		return entry.derived
	}
	return nil
}

// AddDerived caches a value of size bytes that the caller has computed from objects, and replaces the previous one.
func (s *Store) AddDerived(seed wire.Seed, value any, size int) {
	s.cache.protected.Remove(seed)
	s.cache.addEntry(seed, &cacheEntry{derived: value, derivedSize: int32(size)})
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
	return int(entry.lookupCount)
}
