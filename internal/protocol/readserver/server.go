// Package readserver carries a read from its coordinator to the shard. It routes the read, merges the reads of a hot
// shard as a relay, and resolves a key as a member.
package readserver

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Config tunes a Server.
type Config struct {
	// HotShardRate, unless zero, replaces the read rate at which a shard is
	// hot, and enables relays in a cluster of any size.
	HotShardRate float64
}

// Server is one node's part of the read path.
type Server struct {
	// OnPagedRead runs on a member for each key that it looks up in a page.
	OnPagedRead func(shard wire.ShardID, page *wire.Page)

	endpoint  *rpc.Endpoint
	directory *directory.Directory
	objects   *pstore.Store
	store     *tstore.Store
	groups    *tstore.Client
	config    Config

	shards []shardState
	// hotReadRate is the sum of the shards' rates of that name.
	hotReadRate hedging.Rate
}

// shardState is what this node has observed of one shard's read traffic.
type shardState struct {
	demand      demand
	routingHint routingHint
	relay       *relay
	// hotReadRate counts the reads of this node's clients while the shard is hot.
	hotReadRate hedging.Rate
}

// New registers the handlers of the read path.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, store *tstore.Store, groups *tstore.Client, config Config) *Server {
	s := &Server{
		endpoint: endpoint, directory: shards, objects: objects, store: store, groups: groups, config: config,
		shards: make([]shardState, shards.GetShardCount()+1),
	}
	rpc.Handle(endpoint, s.handleRead)
	return s
}

func (s *Server) getDeadline(timeout time.Duration) time.Duration {
	return s.endpoint.Clock.Now() + timeout
}
