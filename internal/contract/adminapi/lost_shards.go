package adminapi

import (
	"fmt"
	"slices"
)

// CheckSurvivorsRemain returns an error if selection would remove a reachable node that a lost shard cannot leave. A
// reset could then use neither its state nor its copies. status needs NodeHealth.
func (status ClusterStatus) CheckSurvivorsRemain(selection NodeSelection) error {
	survivors := status.SelectNodes(func(node NodeHealth) bool {
		return node.IsReachable && (!node.HasNewDisk || !node.IsRefilling) && slices.Contains(selection.IDs, node.ID)
	})
	for _, shard := range status.Shards {
		if len(survivors) > 0 && !shard.IsAvailable && slices.Contains(selection.LostShards, shard.Shard) {
			return fmt.Errorf("nodes %v are running, and may have the newest state or the last copies of shard %d: remove them after its restore", survivors, shard.Shard)
		}
	}
	return nil
}
