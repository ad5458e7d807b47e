// Package coordinator runs the requests of clients: reads, writes, scans and catalog changes.
package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/readserver"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// ReadTimeout and WriteTimeout also bound this node's own requests.
	ReadTimeout  = api.ReadTimeout
	WriteTimeout = api.WriteTimeout
	// bulkTimeout bounds a scan step, a status request or a catalog change.
	bulkTimeout = 10 * time.Second
)

// Config tunes a Coordinator.
type Config struct {
	// InlineValueSize is the largest value that is stored inside its record.
	InlineValueSize int
	// From LargeGroupSize members, writes go through a relay, and values up to FreshValueSize go in the log.
	LargeGroupSize int
	FreshValueSize int
	// MemoryLimit, unless zero, is that of the process. It limits the tokens that this node creates.
	MemoryLimit int64
}

// Coordinator is one node's entry point for requests.
type Coordinator struct {
	endpoint   *rpc.Endpoint
	directory  *directory.Directory
	objects    *pstore.Store
	store      *tstore.Store
	readServer *readserver.Server
	groups     *groupclient.Client
	config     Config

	reads, smallWrites, largeWrites *admission
	readLimit                       *readLimit
	overload                        *overloadDetector
	budgets                         forwardingBudgets
	refresher                       refresher
	relay                           writeRelay
	storedKeys                      storedKeyCache
	values                          valueTracker
	slowReads                       slowReadLog
}

// New returns the coordinator of a node.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, store *tstore.Store, readServer *readserver.Server, groups *groupclient.Client, config Config) *Coordinator {
	getEpoch := func(shard wire.ShardID) wire.Epoch { return shards.GetDescriptor(shard).Group.Epoch }
	c := &Coordinator{
		endpoint: endpoint, directory: shards, objects: objects, store: store, readServer: readServer, groups: groups, config: config,
		reads:       newAdmission(endpoint, shards.GetShardCount(), getEpoch, readClass),
		smallWrites: newAdmission(endpoint, shards.GetShardCount(), getEpoch, smallWriteClass),
		largeWrites: newAdmission(endpoint, shards.GetShardCount(), getEpoch, largeWriteClass),
		slowReads:   slowReadLog{endpoint: endpoint},
		budgets:     newForwardingBudgets(endpoint, func() int { return len(shards.Catalog.Roster.Order) }),
	}
	c.overload = newOverloadDetector(endpoint)
	c.readLimit = newReadLimit(c.overload.checkCongestion)
	c.initializeRefresher()
	c.values.checkAdmissionUntil = make([]time.Duration, shards.GetShardCount()+1)
	c.relay = writeRelay{queues: map[string]*keyQueue{}, inlineBudgets: make([]inlineBudget, c.directory.GetShardCount()+1)}
	rpc.Handle(endpoint, c.handleRelayWrite)
	return c
}

func (c *Coordinator) getShard(key string) wire.ShardID {
	return wire.GetShard(key, c.directory.GetShardCount())
}

func (c *Coordinator) getDeadline(timeout time.Duration) time.Duration {
	return c.endpoint.Clock.Now() + timeout
}
