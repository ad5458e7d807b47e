package adminapi

import (
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrPlacementOmitted is the result of a check that needs the members of groups, for a status without them.
var ErrPlacementOmitted = errors.New("the groups are unknown: the system shard is unavailable, or the token has a prefix")

// OmitPlacement removes the members and the leader of every shard, and the awaited nodes.
func (status *ClusterStatus) OmitPlacement() {
	status.IsPlacementOmitted, status.AwaitedNodes = true, nil
	for index := range status.Shards {
		shard := &status.Shards[index]
		shard.Members, shard.ActiveMembers, shard.Leader = []wire.NodeID{}, []wire.NodeID{}, 0
	}
}

// MarkSystemShardUnavailable records that the system shard has stopped answering since it gave its status.
func (status *ClusterStatus) MarkSystemShardUnavailable() {
	if shard := &status.Shards[wire.SystemShard]; shard.IsAvailable {
		*shard = ShardStatus{Shard: wire.SystemShard, Error: api.ErrUnavailable.Error()}
		status.UnavailableShardCount++
	}
}

// OmitPlacement removes the directory and the node's load.
func (status *NodeStatus) OmitPlacement() {
	status.IsPlacementOmitted = true
	status.Directory, status.GroupCount, status.ClientRequestCount, status.Counters = []GroupSummary{}, 0, 0, api.Counters{}
}

// OmitPlacement removes what differs between members and other nodes: the system shard's members have a catalog version
// first, and only a member with a new disk is refilling after it has its copies.
func (health *ClusterHealth) OmitPlacement() {
	for index := range health.Nodes {
		node := &health.Nodes[index]
		node.CatalogVersion, node.IsRefilling = 0, len(node.RefillingShards) > 0
	}
}
