package safety

import (
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Removal is the progress of a drain, without the shards that the operator has declared lost.
type Removal struct {
	// Status lacks the lost shards that are unavailable, so its Shards are not indexed by shard.
	Status adminapi.ClusterStatus
	// isWaived has the lost shards whose copies the removal does not wait for.
	isWaived map[wire.ShardID]bool
}

// NewRemoval omits the unavailable data shards of lostShards. If no draining node is running, it also waives the
// copies of the available ones: a page with no other holder is never counted or repaired, and a restore can replace it
// only after the removal.
func NewRemoval(status adminapi.ClusterStatus, lostShards []wire.ShardID) Removal {
	removal := Removal{Status: status.OmitLostShards(lostShards), isWaived: map[wire.ShardID]bool{}}
	drainingIDs := status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.IsDraining })
	if len(drainingIDs) == 0 || hasRunningNode(status, drainingIDs) {
		return removal
	}
	for index, shard := range removal.Status.Shards {
		if shard.Shard != wire.SystemShard && slices.Contains(lostShards, shard.Shard) {
			removal.Status.Shards[index].Copies, removal.isWaived[shard.Shard] = adminapi.CopySummary{}, true
		}
	}
	return removal
}

// HasCopies is the function HasCopies, except that a waived shard passes, and that a drained shard needs
// only a current count.
func (removal Removal) HasCopies(shard adminapi.ShardStatus, copyCount int) bool {
	if shard.Copies.IsDrained {
		copyCount = 0
	}
	return removal.isWaived[shard.Shard] || HasCopies(removal.Status, shard, copyCount)
}

// GetAttainableCopyCount returns the number of copies of an object that the remaining nodes can hold now, at least 1.
func (removal Removal) GetAttainableCopyCount() int {
	holders := removal.Status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.IsReachable && !node.IsDraining && !node.IsDiskFull })
	return max(1, min(removal.Status.GetCopyCount(), len(holders)))
}

// CheckDrained returns an error while a group or an object depends on the draining nodes ids.
func (removal Removal) CheckDrained(ids []wire.NodeID) error {
	requiredCount := placement.GetRequiredCopyCount(removal.Status.GetActiveNodeCount(), removal.Status.GetCopyCount())
	for _, shard := range removal.Status.Shards {
		if !removal.HasCopies(shard, requiredCount) || shard.HasAnyMember(ids) {
			return fmt.Errorf("shard %d has not confirmed that it has left the draining nodes", shard.Shard)
		}
	}
	return removal.CheckRemainingHolders()
}

// CheckRemainingHolders returns an error if the nodes that are not draining may lack copies that the shards list on them,
// copies in a second zone, or the state of a shard.
func (removal Removal) CheckRemainingHolders() error {
	status := removal.Status
	isIncluded := map[wire.ShardID]bool{}
	for _, shard := range status.Shards {
		if isIncluded[shard.Shard] = !removal.isWaived[shard.Shard]; shard.HasDrainingPredecessor {
			return fmt.Errorf("shard %d must rotate once more, because its previous group has a draining node", shard.Shard)
		}
	}
	if ids := status.SelectNodes(func(node adminapi.NodeHealth) bool {
		return !node.IsDraining && slices.ContainsFunc(node.RefillingShards, func(shard wire.ShardID) bool { return isIncluded[shard] })
	}); len(ids) > 0 {
		return newRefillingError(ids)
	}
	// Objects need no copy in a zone whose nodes are all absent, so their counts say nothing about it.
	if CheckZonesAcceptWrites(status) == nil && CheckZonesAcceptWrites(status, status.AbsentNodes...) != nil {
		return fmt.Errorf("a second zone may lack copies, because its usable nodes are among the absent nodes %v for up to an epoch after their return", status.AbsentNodes)
	}
	return checkUnreachableShare(status)
}

// CheckSurvivorsRemain returns an error if selection would remove a running node that a lost shard cannot leave. A
// reset could then use neither its state nor its copies.
func CheckSurvivorsRemain(status adminapi.ClusterStatus, selection adminapi.NodeSelection) error {
	survivors := status.SelectNodes(func(node adminapi.NodeHealth) bool {
		return node.IsRunning() && (!node.HasNewDisk || !node.IsRefilling) && slices.Contains(selection.IDs, node.ID)
	})
	for _, shard := range status.Shards {
		if len(survivors) > 0 && !shard.IsAvailable && slices.Contains(selection.LostShards, shard.Shard) {
			return fmt.Errorf("nodes %v are running, and may have the newest state or the last copies of shard %d: remove them after its restore", survivors, shard.Shard)
		}
	}
	return nil
}
