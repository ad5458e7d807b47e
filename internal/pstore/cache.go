package pstore

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/wire"
)

const (
	// cacheEntryOverhead approximates the memory of an entry apart from its data, and cachedRecordOverhead
	// that of a record and its reference apart from the key and the inline value.
	cacheEntryOverhead   = 200
	cachedRecordOverhead = 180
	// probationDivisor gives the part of the capacity that protected entries cannot use.
	probationDivisor = 8
)

// cache keeps verified objects, and records of verified pages, up to a total size. Objects are immutable,
// so it needs no invalidation.
//
// It is a segmented LRU: an entry starts in probation, and a hit moves it to the protected segment. In a plain
// LRU, the keys that are read once would evict the popular ones. journal/speed.md has the measurements.
type cache struct {
	probation, protected cacheSegment
	capacity             int64
}

// cacheKey identifies an object, or with a key that is not empty one record of a page.
type cacheKey struct {
	seed wire.Seed
	key  string
}

// cacheEntry holds an object, a record, or for a page that is not cached the number of lookups in it.
type cacheEntry struct {
	data        []byte
	record      *wire.Record
	lookupCount int32
	// staysInProbation marks an entry that is worth only the space that no other entry has earned.
	staysInProbation bool
}

func (e *cacheEntry) getSize() int64 {
	size := cacheEntryOverhead + cap(e.data)
	if e.record != nil {
		size += cachedRecordOverhead + len(e.record.Key) + cap(e.record.Inline)
	}
	return int64(size)
}

type cacheSegment struct {
	*simplelru.LRU[cacheKey, *cacheEntry]
	size int64
}

func newCache(capacity int64) *cache {
	c := &cache{capacity: capacity}
	for _, segment := range []*cacheSegment{&c.probation, &c.protected} {
		// NewLRU fails only for a size that is not positive.
		segment.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, entry *cacheEntry) { segment.size -= entry.getSize() })
	}
	return c
}

func (s *cacheSegment) addEntry(key cacheKey, entry *cacheEntry) {
	s.Add(key, entry)
	s.size += entry.getSize()
}

// getEntry returns nil for a miss.
func (c *cache) getEntry(key cacheKey) *cacheEntry {
	entry, isProtected := c.protected.Get(key)
	if isProtected {
		return entry
	}
	entry, isCached := c.probation.Peek(key)
	switch {
	case !isCached || entry.lookupCount > 0:
	case entry.staysInProbation:
		c.probation.Get(key)
	default:
		c.probation.Remove(key)
		c.protected.addEntry(key, entry)
		for c.protected.size > c.capacity-c.capacity/probationDivisor {
			oldestKey, oldest, _ := c.protected.RemoveOldest()
			c.probation.addEntry(oldestKey, oldest)
		}
	}
	return entry
}

// getObject returns the cached object, or nil.
func (c *cache) getObject(seed wire.Seed) []byte {
	if entry := c.getEntry(cacheKey{seed: seed}); entry != nil {
		return entry.data
	}
	return nil
}

func (c *cache) addEntry(key cacheKey, entry *cacheEntry) {
	if c.protected.Contains(key) {
		return
	}
	c.probation.Remove(key)
	c.probation.addEntry(key, entry)
	for c.probation.size+c.protected.size > c.capacity {
		c.probation.RemoveOldest()
	}
}

// countLookup counts one more lookup in a page that is not cached, and returns the total. The counter is
// never refreshed, so it covers one passage through probation.
func (c *cache) countLookup(seed wire.Seed) int32 {
	key := cacheKey{seed: seed}
	entry, isCounted := c.probation.Peek(key)
	if !isCounted {
		entry = new(cacheEntry)
		c.addEntry(key, entry)
	}
	entry.lookupCount++
	return entry.lookupCount
}
