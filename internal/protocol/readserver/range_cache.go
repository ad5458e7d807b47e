package readserver

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A cached range stops growing at maxRangeSize.
	maxRangeSize        = 256 << 10
	maxCachedRangeCount = 16
	// maxExtensionCount bounds the running queries for keys that are not cached, which mostly fetch the same bytes.
	// A first reply often takes longer than the interval between two batches.
	maxExtensionCount = 2
	// rangeLifetime exceeds a turn. It bounds the age of the holder lists, which an update does not renew. No answer depends on it.
	rangeLifetime = 8 * shardTurnDuration
)

// rangeCache holds the locations of the ranges that this node relays, so that a batch costs a member one operation
// for each range and not one for each key.
type rangeCache struct {
	entries        *simplelru.LRU[rangeID, cachedRange]
	extensionCount int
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

// startQuery returns a query for keys or for a prefix of them, or nil. The caller must pass it to finishQuery.
func (c *rangeCache) startQuery(now time.Duration, shard wire.ShardID, keys wire.KeyRange) *rangeQuery {
	query := &rangeQuery{id: rangeID{shard, keys.Start}}
	query.base, _ = c.entries.Get(query.id)
	switch isCached, mayExtend := now < query.base.expiresAt, c.extensionCount < maxExtensionCount; {
	case !isCached && !mayExtend:
		return nil
	case !isCached:
		query.base, query.isExtension = cachedRange{&index.LocatedRange{Keys: keys}, now + rangeLifetime}, true
	case mayExtend && query.base.located.Size < maxRangeSize && query.base.located.Keys.End != keys.End:
		query.isExtension = true
	default:
		keys.End = query.base.located.Keys.End
	}
	if query.request = query.base.located.BuildRequest(keys.End); query.isExtension {
		c.extensionCount++
	}
	return query
}

// finishQuery returns the range in the state behind the query's own barrier, or nil. update may be nil. Only that range
// may answer the batch: the barrier of any other query may have started before one of its reads arrived.
func (c *rangeCache) finishQuery(query *rangeQuery, update *wire.RangeUpdate) (confirmed *index.LocatedRange) {
	if query.isExtension {
		c.extensionCount--
	}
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
