package watch

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/readserver"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A node starts clusterColdReadRate cold reads a second, divided by the number of nodes, and at least minColdReadRate.
	// It starts changeReadFactor times as many reads of changed keys.
	minColdReadRate, clusterColdReadRate = 50, 12_800
	changeReadFactor                     = 4
	// congestionDivisor reduces the cold reads, and so the new followers, while requests to peers wait in queues.
	congestionDivisor = 4
	// maxImpairedCount bounds the reads in progress on a node that loses its requests, each of which causes many hedges.
	maxImpairedCount = 4
	// After maxColdReadWait, a client would ask another node too.
	maxColdReadWait = 500 * time.Millisecond
	// minRelayHedgeDelay lets a relay wait for its batch and a barrier, and hedge once itself.
	minRelayHedgeDelay = 120 * time.Millisecond
	// maxFetchBytes bounds the values on their way from their holders. Each bytesPerRead of them count as one more read.
	maxFetchBytes = 8 << 20
	bytesPerRead  = 128 << 10
)

// keyReader reads followed keys within budgets of its own, so that followers and readers cannot displace each other.
type keyReader struct {
	// startRead runs when it is the turn of a key that needs a read.
	startRead func(*followedKey)

	endpoint               *rpc.Endpoint
	objects                *pstore.Store
	readServer             *readserver.Server
	listRelays             func(wire.ShardID) func() wire.NodeID
	status                 *api.WatchStatus
	coldReads, changeReads readQueue
	relayLatency           hedging.Latency
	// waitingFetches has those that would exceed maxFetchBytes, oldest first.
	waitingFetches []func()
	fetchBytes     int
	lookupCount    int
}

func newKeyReader(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, readServer *readserver.Server,
	listRelays func(wire.ShardID) func() wire.NodeID, status *api.WatchStatus,
) *keyReader {
	r := &keyReader{
		endpoint: endpoint, objects: objects, readServer: readServer, listRelays: listRelays, status: status,
		relayLatency: hedging.Latency{Minimum: minRelayHedgeDelay, DeviationCount: 2},
	}
	getBaseRate := func() float64 {
		return max(minColdReadRate, clusterColdReadRate/float64(max(1, len(shards.Catalog.Roster.Order))))
	}
	startRead := func(key *followedKey) { r.startRead(key) }
	r.changeReads = readQueue{
		need: needsChangeRead, freeCount: math.Inf(1), clock: endpoint.Clock, startRead: startRead, isSaturated: r.isSaturated,
		getRate: func() float64 { return changeReadFactor * getBaseRate() },
	}
	r.coldReads = r.changeReads
	r.coldReads.need, r.coldReads.getRate = needsColdRead, func() float64 {
		if endpoint.GetBackoff() > 0 || endpoint.IsImpaired() {
			return getBaseRate() / congestionDivisor
		}
		return getBaseRate()
	}
	return r
}

func (r *keyReader) isSaturated() bool {
	return r.lookupCount >= maxImpairedCount && r.endpoint.IsImpaired()
}

func (r *keyReader) getQueue(need readNeed) *readQueue {
	if need == needsChangeRead {
		return &r.changeReads
	}
	return &r.coldReads
}

// enqueueKey takes a key that needs a read and has none. It never starts the read before it returns.
func (r *keyReader) enqueueKey(key *followedKey, charged *client) {
	r.getQueue(key.need).addKey(key, charged)
}

// readKey passes done the key's own state if that is still current, or a new one. The state remains nil if the value
// would need a fetch, and every follower has it.
func (r *keyReader) readKey(key *followedKey, need readNeed, done func(state *api.KeyState, hasSucceeded bool)) {
	r.status.Reads++
	r.lookupCount++
	operation := pstore.Operation{Shard: key.shard.id, Class: wire.ClassRead, Deadline: r.endpoint.Clock.Now() + api.ReadTimeout}
	lookup, known := wire.ReadRequest{Key: key.name, Weight: 1}, key.state
	if known != nil {
		lookup.KnownVersion = known.Version
	}
	handleReply := func(reply *wire.ReadReply) {
		switch r.lookupCount--; {
		case reply == nil || key.index < 0:
			done(nil, false)
		case known != nil && reply.Version == known.Version:
			done(known, true)
		case reply.Reference == nil:
			done(&api.KeyState{Key: key.name, Version: reply.Version, Value: reply.Value}, true)
		case known == nil && key.confirmVersion(reply.Version):
			done(nil, true)
		default:
			r.getQueue(need).chargeReads(key.selectClient(need), int(reply.Reference.Size)/bytesPerRead)
			r.fetchValue(operation, key, reply, done)
		}
	}
	if need == needsChangeRead {
		// The other nodes of the lane have just learned of the change from the same relay, which merges their reads.
		r.readServer.SendReadThrough(operation, lookup, &r.relayLatency, r.listRelays(key.shard.id), handleReply)
	} else {
		r.readServer.SendClientRead(operation, lookup, handleReply)
	}
}

func (r *keyReader) fetchValue(operation pstore.Operation, key *followedKey, reply *wire.ReadReply, done func(*api.KeyState, bool)) {
	size := int(reply.Reference.Size)
	r.waitingFetches = append(r.waitingFetches, func() {
		if key.index < 0 || r.endpoint.Clock.Now() >= operation.Deadline {
			done(nil, false)
			return
		}
		r.fetchBytes += size
		r.objects.Get(operation, reply.Reference, func(value []byte, err error) {
			if r.fetchBytes -= size; err != nil {
				done(nil, false)
			} else {
				done(&api.KeyState{Key: key.name, Version: reply.Version, Value: value}, true)
			}
			r.startFetches()
		})
	})
	r.startFetches()
}

func (r *keyReader) startFetches() {
	for len(r.waitingFetches) > 0 && r.fetchBytes < maxFetchBytes {
		start := r.waitingFetches[0]
		r.waitingFetches[0], r.waitingFetches = nil, r.waitingFetches[1:]
		start()
	}
}
