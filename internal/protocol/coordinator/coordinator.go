// Package coordinator runs the requests of clients: reads, writes, scans and catalog changes. It also
// serves the two other roles of the read path, the member that resolves a key and the relay that merges
// the reads of a hot shard.
package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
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
	// HotShardRate, unless zero, replaces the read rate at which a shard is
	// hot, and enables relays in a cluster of any size.
	HotShardRate float64
}

// Coordinator is one node's entry point for requests.
type Coordinator struct {
	// OnPagedRead runs on a member for each key that it looks up in a page.
	OnPagedRead func(shard wire.ShardID, page *wire.Page)

	endpoint  *rpc.Endpoint
	directory *directory.Directory
	objects   *pstore.Store
	store     *tstore.Store
	groups    *tstore.Client
	config    Config

	shards        []shardState
	reads, writes admission
	refresher     refresher
	// hotReadRate is the sum of the shards' rates of that name.
	hotReadRate rpc.Rate
}

// shardState is what this node has observed of one shard's read traffic.
type shardState struct {
	demand      demand
	routingHint routingHint
	relay       *relay
	// hotReadRate counts the reads of this node's clients while the shard is hot.
	hotReadRate rpc.Rate
}

// New registers the handlers of the read path.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, store *tstore.Store, groups *tstore.Client, config Config) *Coordinator {
	c := &Coordinator{
		endpoint: endpoint, directory: shards, objects: objects, store: store, groups: groups, config: config,
		shards: make([]shardState, shards.GetShardCount()+1),
	}
	c.initializeRefresher()
	rpc.Handle(endpoint, c.handleRead)
	return c
}

func (c *Coordinator) getShard(key string) wire.ShardID {
	return wire.GetShard(key, c.directory.GetShardCount())
}

func (c *Coordinator) getDeadline(timeout time.Duration) time.Duration {
	return c.endpoint.Clock.Now() + timeout
}
