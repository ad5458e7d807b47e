package adminapi

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The actions that follow more faults than a group tolerates.
var (
	// RecoverWithoutNodes ends the present waits for the selected nodes, and returns those that were awaited.
	RecoverWithoutNodes = Action[NodeSelection, NodeSelection]{"node.recover_without", "/v1/nodes/recover-without"}
	// AcknowledgeDivergence clears ShardStatus.DivergedEpoch of the selected shards.
	AcknowledgeDivergence = Action[ShardSelection, ShardSelection]{"shard.acknowledge_divergence", "/v1/shards/acknowledge-divergence"}
)

// ShardSelection names shards.
type ShardSelection struct {
	Shards []wire.ShardID `json:"shards"`
}

func (selection ShardSelection) String() string { return fmt.Sprintf("shards=%v", selection.Shards) }

// ListDivergedShards returns the shards that have a DivergedEpoch.
func (status ClusterStatus) ListDivergedShards() (shards []wire.ShardID) {
	for _, shard := range status.Shards {
		if shard.DivergedEpoch != 0 {
			shards = append(shards, shard.Shard)
		}
	}
	return shards
}
