// Package watch tells followers when their keys change, and proves that their copies are current.
//
// Groups hold no subscriptions, because they move every minute. A node merges its followers by key. A few times a second
// it polls one relay for each bundle of shards, and the relay asks a member of each shard, behind one barrier for all
// of its pollers, which keys have changed. The node then reads those keys. So the cost follows nodes and changes.
//
// Every proof is the local time at which this node sent a read or a poll, because the barrier that answers it starts
// later. No other node's clock takes part, and a delayed answer only gives an old proof.
package watch

import (
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/readserver"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Config describes the node of a Service.
type Config struct {
	ClusterID wire.ClusterID
	// MemoryLimit is that of the process, or zero for the default.
	MemoryLimit int64
	// MaxFollowers, unless zero, limits the open watches.
	MaxFollowers int
}

// Service is one node's part in all watches: for its own followers, as a relay, and as a member.
type Service struct {
	followers *followerTable
	keys      *keyTable
	reader    *keyReader
	status    api.WatchStatus
}

// New registers the handlers of watches. A node without followers sends nothing of its own.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, readServer *readserver.Server, groups *groupclient.Client, config Config) *Service {
	s, selector := new(Service), newRelaySelector(endpoint, shards)
	startRelay(endpoint, selector, groups, &s.status)
	serveChangedKeys(endpoint, shards, readServer)

	polls := newPoller(endpoint, selector, &s.status)
	s.reader = newKeyReader(endpoint, shards, objects, readServer, polls.listRelays, &s.status)
	s.keys = newKeyTable(endpoint.Clock, shards.GetShardCount(), s.reader, polls.startPolling)
	s.followers = &followerTable{
		endpoint: endpoint, keys: s.keys, status: &s.status,
		pool:   newFollowerPool(endpoint.Random, config),
		resume: resumeCodec{clusterSeed: binary.LittleEndian.Uint64(config.ClusterID[:])},
	}
	polls.listShards, polls.onChanges, polls.onResults = s.keys.listShards, s.keys.applyChanges, s.followers.refreshFollowers
	s.keys.onState = s.followers.publishState
	return s
}

// Watch implements api.Operations.
func (s *Service) Watch(request api.WatchRequest) (stop func(), err error) {
	return s.followers.addFollower(request)
}

// GetStatus returns api.NodeStatus.Watches.
func (s *Service) GetStatus() api.WatchStatus {
	status := s.status
	status.FollowerCount, status.KeyCount, status.ByteCount = len(s.followers.pool.followers), len(s.keys.byName), s.keys.byteCount
	status.QueuedReadCount = s.reader.coldReads.count + s.reader.changeReads.count
	return status
}

// proof says that a state of a key was current at some moment after the local time at, and after position.
type proof struct {
	at       time.Duration
	position wire.ChangePosition
}
