package readserver

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A cached range stops growing at maxRangeSize.
	maxRangeSize        = 256 << 10
	maxCachedRangeCount = 16
	// maxExtensionCount bounds the running queries for keys that are not cached.
	maxExtensionCount = 2
	// rangeLifetime exceeds a turn. It bounds the age of the holder lists, which an update does not renew. No answer depends on it.
	rangeLifetime = 8 * shardTurnDuration
)

// rangeCache holds the locations of the ranges that this node relays, so that a batch costs a member one operation
// for each range and not one for each key.
type rangeCache struct {
	entries *simplelru.LRU[rangeID, cachedRange]
	// extensions has the running queries with isExtension.
	extensions []*rangeQuery
}

type rangeID struct {
	shard wire.ShardID
	start string
}

type cachedRange struct {
	located   *index.LocatedRange
	expiresAt time.Duration
}

// rangeQuery is the part of one batch that updates one cached range.
type rangeQuery struct {
	id          rangeID
	base        cachedRange
	request     wire.RangeRequest
	isExtension bool
}

func newRangeCache() *rangeCache {
	// NewLRU fails only for a size that is not positive.
	entries, _ := simplelru.NewLRU[rangeID, cachedRange](maxCachedRangeCount, nil)
	return &rangeCache{entries: entries}
}

// isFetching reports whether a running query asks for all of span.
func (c *rangeCache) isFetching(shard wire.ShardID, span keySpan) bool {
	return slices.ContainsFunc(c.extensions, func(query *rangeQuery) bool {
		return query.id.shard == shard && query.request.Keys.ContainsKey(span.first) && query.request.Keys.ContainsKey(span.last)
	})
}

// findBase returns the cached range that extends furthest, of those that start at or before first and end after start.
func (c *rangeCache) findBase(now time.Duration, shard wire.ShardID, start, first string) (id rangeID, base cachedRange) {
	for _, candidate := range c.entries.Keys() {
		entry, _ := c.entries.Peek(candidate)
		if end := entry.located.Keys.End; candidate.shard == shard && now < entry.expiresAt && candidate.start <= first && (end == "" || end > start) {
			if id, base, start = candidate, entry, end; end == "" {
				break
			}
		}
	}
	return id, base
}

// startQuery returns a query for span or for a part of it, or nil. If mayExtend allows, the query fetches what the cache
// lacks of span.narrowRange(keys). The caller must pass it to finishQuery.
func (c *rangeCache) startQuery(now time.Duration, shard wire.ShardID, keys wire.KeyRange, span keySpan, mayExtend bool) *rangeQuery {
	keys, mayExtend = span.narrowRange(keys), mayExtend && len(c.extensions) < maxExtensionCount
	query := &rangeQuery{}
	query.id, query.base = c.findBase(now, shard, keys.Start, span.first)
	switch base := query.base.located; {
	case mayExtend && base == nil:
		query.id, query.base, query.isExtension = rangeID{shard, keys.Start}, cachedRange{&index.LocatedRange{Keys: keys}, now + rangeLifetime}, true
	case mayExtend && base.Size < maxRangeSize && !base.Keys.ContainsKey(span.last):
		query.isExtension = true
	case base != nil && base.Keys.ContainsKey(span.first):
		keys.End = base.Keys.End
	default:
		return nil
	}
	if query.request = query.base.located.BuildRequest(keys.End); query.isExtension {
		c.extensions = append(c.extensions, query)
	}
	return query
}

// finishQuery returns the range in the state behind the query's own barrier, or nil. update may be nil. Only that range
// may answer the batch: the barrier of any other query may have started before one of its reads arrived.
func (c *rangeCache) finishQuery(query *rangeQuery, update *wire.RangeUpdate) (confirmed *index.LocatedRange) {
	c.extensions = slices.DeleteFunc(c.extensions, func(running *rangeQuery) bool { return running == query })
	if update == nil {
		return nil
	}
	confirmed = query.base.located.ApplyUpdate(update)
	switch current, _ := c.entries.Peek(query.id); {
	case !query.isExtension && current != query.base:
		// A concurrent query has extended or dropped the range.
	case confirmed == nil:
		c.entries.Remove(query.id)
	default:
		c.entries.Add(query.id, cachedRange{confirmed, query.base.expiresAt})
	}
	return confirmed
}
