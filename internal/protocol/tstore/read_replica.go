package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// PrepareReplica is statetransfer.Replicas.PrepareReplica.
func (s *Store) PrepareReplica(shard wire.ShardID) bool {
	return s.replicas.PrepareReplica(s.directory, shard)
}

// SyncReplica is statetransfer.Replicas.SyncReplica, but also fails in a shard that a divergence has closed.
func (s *Store) SyncReplica(client *groupclient.Client, shard wire.ShardID, weight uint32, deadline time.Duration, done func(state *index.State, isHot bool)) {
	s.replicas.SyncReplica(s.directory, client, shard, weight, deadline, func(state *index.State, isHot bool) {
		if s.IsClosedByDivergence(state) {
			done(nil, false)
		} else {
			done(state, isHot)
		}
	})
}
