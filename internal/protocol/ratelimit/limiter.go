// Package ratelimit enforces the rate limit of a token across all nodes.
//
// A write needs a permit from the token's keeper, a node that holds its token bucket in memory. No shard takes part, and
// nothing is sent without a write. Only the token's secret reveals the keeper, so an insider cannot block a chosen
// publisher's. Later keepers forward to earlier ones, so a hedge adds no permits. See journal/cluster-rate-limit.md.
package ratelimit

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// With a third of the nodes down, all keeperCount keepers of a bucket are down with a probability of 1.5 × 10^-4.
	keeperCount = 8
	// keeperPeriod is the time after which a token has new buckets on other keepers.
	keeperPeriod = 10 * time.Minute
	// A limit is divided into up to maxBucketCount buckets of up to maxBucketRate, which bounds the load of a keeper.
	maxBucketRate  = 200
	maxBucketCount = 256
	// maxEmptyBuckets is the number of empty buckets after which TakePermits gives up.
	maxEmptyBuckets = 3
	permitTimeout   = 1500 * time.Millisecond
	// maxCachedBuckets bounds each cache. An evicted bucket is full again.
	maxCachedBuckets = 4096
)

// Limiter obtains permits for this node's clients, and is the keeper of some buckets.
type Limiter struct {
	endpoint   *rpc.Endpoint
	catalog    *directory.Catalog
	requesters *simplelru.LRU[uint64, *requester]
	keepers    *simplelru.LRU[uint64, *keeper]
}

// New returns the limiter of a node.
func New(endpoint *rpc.Endpoint, catalog *directory.Catalog) *Limiter {
	l := &Limiter{endpoint: endpoint, catalog: catalog}
	// The only error is for a size that is not positive.
	l.requesters, _ = simplelru.NewLRU[uint64, *requester](maxCachedBuckets, nil)
	l.keepers, _ = simplelru.NewLRU[uint64, *keeper](maxCachedBuckets, nil)
	rpc.Handle(endpoint, l.handlePermitRequest)
	return l
}

// TakePermits implements api.Operations.
func (l *Limiter) TakePermits(request api.PermitRequest, done func(int, error)) {
	//nolint:forbidigo // A wrong time grants one burst early, or makes the client try another node.
	if request.EmptyAt != 0 && l.endpoint.GetUnverifiedTimestamp() < request.EmptyAt.Add(burstSeconds*time.Second) {
		done(0, nil)
		return
	}
	bucketCount := min(maxBucketCount, (request.RateLimit-1)/maxBucketRate+1)
	first, deadline := l.endpoint.Random.Uint32N(bucketCount), l.endpoint.Clock.Now()+permitTimeout
	takenCount, emptyCount := 0, 0
	var takeFromBucket func(offset uint32)
	takeFromBucket = func(offset uint32) {
		bucket := l.getRequester(request, (first+offset)%bucketCount, bucketCount)
		bucket.requestPermits(uint32(request.Count-takenCount), func(count uint32, err error) {
			if takenCount += int(count); count == 0 {
				emptyCount++
			}
			switch {
			case takenCount < request.Count && offset+1 < bucketCount && emptyCount < maxEmptyBuckets && l.endpoint.Clock.Now() < deadline:
				takeFromBucket(offset + 1)
			case takenCount > 0:
				done(takenCount, nil)
			default:
				done(0, err)
			}
		})
	}
	takeFromBucket(0)
}

// getRequester returns the requester of the token's bucket with the given index, in the current period.
func (l *Limiter) getRequester(request api.PermitRequest, index, bucketCount uint32) *requester {
	// The seed shifts the periods, so that the keepers of all tokens do not change together.
	period := (l.endpoint.GetSlotTimestamp() + uint64(uint32(request.Seed))) / uint64(keeperPeriod.Milliseconds())
	bucket := hashPair(hashPair(request.Seed, period), uint64(index))
	r, isCached := l.requesters.Get(bucket)
	if !isCached {
		// The rates of all indexes add up to the limit.
		r = newRequester(l.endpoint, bucket, uint32((uint64(request.RateLimit)+uint64(index))/uint64(bucketCount)))
		l.requesters.Add(bucket, r)
	}
	if roster := l.catalog.Roster; r.roster != roster {
		r.roster, r.keepers = roster, selectKeepers(bucket, roster.Order)
	}
	return r
}

// selectKeepers uses rendezvous hashing. Nodes with different rosters thus agree on the order of any two keepers, and
// forwarding has no cycle.
func selectKeepers(bucket uint64, nodes []wire.NodeID) (keepers []wire.NodeID) {
	var ranks []uint64
	for _, node := range nodes {
		if rank := hashPair(bucket, uint64(node)); len(ranks) < keeperCount || rank < ranks[keeperCount-1] {
			index, _ := slices.BinarySearch(ranks, rank)
			keptCount := min(len(ranks), keeperCount-1)
			ranks, keepers = slices.Insert(ranks[:keptCount], index, rank), slices.Insert(keepers[:keptCount], index, node)
		}
	}
	return keepers
}

func hashPair(first, second uint64) uint64 {
	var input [16]byte
	binary.BigEndian.PutUint64(input[:], first)
	binary.BigEndian.PutUint64(input[8:], second)
	return xxhash.Sum64(input[:])
}

func (l *Limiter) handlePermitRequest(caller rpc.Caller, request *wire.PermitRequest) {
	if len(request.EarlierKeepers) >= keeperCount || slices.Contains(request.EarlierKeepers, l.endpoint.Self) {
		l.endpoint.Counters.MalformedMessages++
		return
	}
	k, isCached := l.keepers.Get(request.Bucket)
	if !isCached {
		k = newKeeper(l.endpoint, request.Bucket, cmp.Or(request.Rate, 1))
		l.keepers.Add(request.Bucket, k)
	}
	k.grantPermits(caller, request)
}
