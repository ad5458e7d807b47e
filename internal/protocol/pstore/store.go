// Package pstore stores immutable objects, values and index pages, as copies in nested regions of the
// roster. It never decides what is current: a missing copy proves nothing, and every copy is verified
// against the digest in its reference.
package pstore

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Config tunes a Store.
type Config struct {
	CacheSize int64
	// DeletionDelay is how long a superseded object stays readable.
	DeletionDelay time.Duration
	// SkipsValueRetention deletes superseded values although the change feed refers to them. It is for tests, in which
	// the retention would hide a deletion that is too early.
	SkipsValueRetention bool
}

// Store is one node's part of the p-store: it holds copies, and puts and gets objects for this node.
type Store struct {
	// IsLayoutFrozen means that no group rotates, so no deletion waits for a rotation.
	IsLayoutFrozen bool

	// OnUnverifiedPut must lead to VerifySequence or DropWaitingPuts for the shard.
	OnUnverifiedPut func(wire.ShardID)

	endpoint          *rpc.Endpoint
	directory         *directory.Directory
	cache             *cache
	inbound, outbound link
	fetches           map[wire.Seed]*fetch
	// distributions holds the running puts of large objects.
	distributions  map[wire.Seed]*put
	unsyncedCopies map[wire.ObjectID]*unsyncedCopy
	putLatency     hedging.Latency
	collector      collector
	retained       retentionQueues
	space          spaceMonitor
	// shards is indexed by shard.
	shards          []shardState
	waitingPutCount int
}

// Operation holds what every put and get needs to know about its purpose.
type Operation struct {
	Shard    wire.ShardID
	Class    wire.Class
	Deadline time.Duration
	// Trace is nil unless the operation serves a client's read.
	Trace *rpc.Trace
	// FreesSpace sets wire.PutRequest.FreesSpace.
	FreesSpace bool
	// MaxCopyCount, unless zero, lowers the roster's copy count for a put. The zones may need further copies.
	MaxCopyCount int
	// IsFeedValue marks the seed of a put, as wire.Seed.IsFeedValue describes.
	IsFeedValue bool
	// SyncDelay, unless zero, marks a put as one of a batch, whose copies share datagrams and syncs. It is at least
	// MinSyncDelay, and sets wire.PutRequest.SyncDelayMillis in the first round.
	SyncDelay time.Duration
}

// New registers the holder's handlers, and starts collection.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, config Config) *Store {
	s := &Store{
		endpoint: endpoint, directory: shards, cache: newCache(config.CacheSize),
		fetches: map[wire.Seed]*fetch{}, distributions: map[wire.Seed]*put{}, unsyncedCopies: map[wire.ObjectID]*unsyncedCopy{},
		inbound: link{roundTrip: &endpoint.RoundTrip}, outbound: link{roundTrip: &endpoint.RoundTrip},
		putLatency: hedging.Latency{Minimum: 40 * time.Millisecond, Maximum: time.Second, DeviationCount: 4},
		collector: collector{
			delay: config.DeletionDelay, watermarks: make([]wire.Epoch, shards.GetShardCount()+1), unconfirmed: map[wire.NodeID][]wire.Deletion{},
		},
	}
	s.retained = newRetentionQueues(s, config.SkipsValueRetention)
	s.space = spaceMonitor{endpoint: endpoint, directory: shards, onShortage: s.retained.releaseBatches}
	rpc.Handle(endpoint, s.space.handleRequest)
	rpc.Handle(endpoint, s.handlePut)
	rpc.Handle(endpoint, s.handleFetchCopy)
	rpc.Handle(endpoint, s.handleCopyReceived)
	rpc.Handle(endpoint, s.handleGet)
	rpc.Handle(endpoint, s.handleLookup)
	rpc.Handle(endpoint, s.handleDelete)
	rpc.Handle(endpoint, s.handleSuperseded)
	rpc.Handle(endpoint, s.handleAddCopy)
	rpc.Handle(endpoint, s.handleInspectPage)
	s.scheduleSweep()
	return s
}

// DrawSeed returns a fresh seed of 111 random bits. Its first 16 bits are the time in steps of 16 ms, so that
// the disk keys of an epoch ascend, which saves compactions. A wrong clock costs only that saving.
func (s *Store) DrawSeed() (seed wire.Seed) {
	binary.BigEndian.PutUint64(seed[:8], s.endpoint.Random.Uint64())
	binary.BigEndian.PutUint64(seed[8:], s.endpoint.Random.Uint64())
	binary.BigEndian.PutUint16(seed[:2], uint16(s.endpoint.GetSlotTimestamp()/16))
	seed.SetFeedValue(false)
	return seed
}

func getObjectID(shard wire.ShardID, reference *wire.Reference) wire.ObjectID {
	return wire.ObjectID{Shard: shard, Epoch: reference.Epoch, Seed: reference.Seed}
}

func hasDigest(data []byte, digest wire.Digest) bool { return sha256.Sum256(data) == digest }

// getDiskKey orders a shard's copies by epoch, so that the watermark deletes one key range.
func getDiskKey(object wire.ObjectID) []byte {
	key := binary.BigEndian.AppendUint16(append(make([]byte, 0, 27), env.CopyKeyPrefix...), uint16(object.Shard))
	return append(binary.BigEndian.AppendUint64(key, uint64(object.Epoch)), object.Seed[:]...)
}

// OverlapsShard reports whether a copy of shard can have a disk key from firstKey to lastKey, inclusive.
func OverlapsShard(firstKey, lastKey []byte, shard wire.ShardID) bool {
	return string(lastKey) >= string(getDiskKey(wire.ObjectID{Shard: shard})) && string(firstKey) <= string(getDiskKey(wire.ObjectID{Shard: shard, Epoch: ^wire.Epoch(0)}))
}
