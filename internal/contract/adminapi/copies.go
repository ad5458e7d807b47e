package adminapi

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrCopiesUncounted marks an error of CheckCopies that a count of the copies can end.
var ErrCopiesUncounted = errors.New("have not been counted since the last node change")

// CopySummary is wire.CopySummary in JSON.
type CopySummary struct {
	HolderVersion            wire.Version `json:"holder_version,string"`
	MinCopyCount             int          `json:"min_copy_count"`
	UnderReplicatedPageCount int          `json:"under_replicated_page_count"`
	UncountedPageCount       int          `json:"uncounted_page_count"`
}

// GetCopyCount returns the number of copies that an object has while every node is up.
func (status ClusterStatus) GetCopyCount() int {
	return min(status.GetActiveNodeCount(), placement.MaxCopyCount)
}

// SummarizeCopies returns the totals of the available shards.
func (status ClusterStatus) SummarizeCopies() CopySummary {
	total := CopySummary{MinCopyCount: status.GetCopyCount()}
	for _, shard := range status.Shards {
		total.UncountedPageCount += shard.Copies.UncountedPageCount
		if total.UnderReplicatedPageCount += shard.Copies.UnderReplicatedPageCount; shard.Copies.UnderReplicatedPageCount > 0 {
			total.MinCopyCount = min(total.MinCopyCount, shard.Copies.MinCopyCount)
		}
	}
	return total
}

// HasAnswered reports whether the status describes the shard's group and copies.
func (shard ShardStatus) HasAnswered() bool { return shard.IsAvailable || shard.IsRestoring }

// HasCopies reports whether shard confirms that each of its objects has copyCount copies on the current holders.
func (status ClusterStatus) HasCopies(shard ShardStatus, copyCount int) bool {
	copies := shard.Copies
	return shard.areCopiesWaived || shard.HasAnswered() && copies.HolderVersion >= status.HolderVersion && copies.UncountedPageCount == 0 && copies.MinCopyCount >= copyCount
}

// ListRefillingNodes returns the nodes that have not yet verified or refilled their copies, apart from ignored.
func (status ClusterStatus) ListRefillingNodes(ignored ...wire.NodeID) (ids []wire.NodeID) {
	for _, node := range status.NodeHealth {
		if node.IsRefilling && !slices.Contains(ignored, node.ID) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// CheckRefills returns an error while a node other than ignored has not verified or refilled its copies.
func (status ClusterStatus) CheckRefills(ignored ...wire.NodeID) error {
	if ids := status.ListRefillingNodes(ignored...); len(ids) > 0 {
		return newRefillingError(ids)
	}
	return nil
}

// CheckCopies returns an error while a node other than ignored may lack copies, or an object may have lost half of its copies.
func (status ClusterStatus) CheckCopies(ignored ...wire.NodeID) error {
	if err := status.CheckRefills(ignored...); err != nil {
		return err
	}
	if count := status.SummarizeCopies().MinCopyCount; count < placement.GetMajority(status.GetCopyCount()) {
		return fmt.Errorf("an object has only %d of %d copies", count, status.GetCopyCount())
	}
	switch count := status.SummarizeCopies().UncountedPageCount; {
	case count > 0:
		// This holds for an unreachable node too: the pages that only it has stay uncounted.
		return fmt.Errorf("the copies in %d pages %w", count, ErrCopiesUncounted)
	case slices.ContainsFunc(status.Shards, status.hasOutdatedCopyCount):
		return fmt.Errorf("the copies of a shard %w", ErrCopiesUncounted)
	case status.HasReachableNode(ignored):
		return status.checkUnreachableShare()
	}
	return nil
}

// HasReachableNode reports whether any node of ids is reachable.
func (status ClusterStatus) HasReachableNode(ids []wire.NodeID) bool {
	return slices.ContainsFunc(status.NodeHealth, func(node NodeHealth) bool { return node.IsReachable && slices.Contains(ids, node.ID) })
}

// hasOutdatedCopyCount reports that the member that answered for shard may still count copies on absent or draining nodes.
func (status ClusterStatus) hasOutdatedCopyCount(shard ShardStatus) bool {
	return shard.HasAnswered() && shard.Copies.HolderVersion < status.HolderVersion
}

// countUnreachableHolders returns the number of unreachable nodes whose copies SummarizeCopies still includes.
func (status ClusterStatus) countUnreachableHolders() int {
	// The page of a lost object may be lost too, and is then never counted again.
	isCounted := status.SummarizeCopies().UncountedPageCount == 0
	return len(status.SelectNodes(func(node NodeHealth) bool {
		return !node.IsReachable && (!isCounted || !node.IsDraining && !slices.Contains(status.AbsentNodes, node.ID))
	}))
}

// getMinReachableCopyCount returns a lower bound on the copies that each object has on reachable nodes.
func (status ClusterStatus) getMinReachableCopyCount() int {
	return max(0, status.SummarizeCopies().MinCopyCount-status.countUnreachableHolders())
}

// CheckReachableCopies returns an error if the unreachable nodes may hold half of the copies of an object.
func (status ClusterStatus) CheckReachableCopies() error {
	if count := status.getMinReachableCopyCount(); count < placement.GetMajority(status.GetCopyCount()) {
		return fmt.Errorf("%d nodes are unreachable, so an object may have only %d of %d copies", status.countUnreachableHolders(), count, status.GetCopyCount())
	}
	return nil
}

// checkUnreachableShare is CheckReachableCopies for a node change, which must remain possible during an attack. It
// accepts up to placement.DownShare of unreachable nodes, and exactly half of the copies.
func (status ClusterStatus) checkUnreachableShare() error {
	if float64(status.countUnreachableHolders()) <= placement.DownShare*float64(status.GetActiveNodeCount()) || 2*status.getMinReachableCopyCount() >= status.GetCopyCount() {
		return nil
	}
	return status.CheckReachableCopies()
}

// CheckRemainingHolders returns an error if the nodes that are not draining may lack copies that Shards list on them,
// copies in a second zone, or the state of a shard.
func (status ClusterStatus) CheckRemainingHolders() error {
	isIncluded := map[wire.ShardID]bool{}
	for _, shard := range status.Shards {
		if isIncluded[shard.Shard] = !shard.areCopiesWaived; shard.HasDrainingPredecessor {
			return fmt.Errorf("shard %d must rotate once more, because its previous group has a draining node", shard.Shard)
		}
	}
	if ids := status.SelectNodes(func(node NodeHealth) bool {
		return !node.IsDraining && slices.ContainsFunc(node.RefillingShards, func(shard wire.ShardID) bool { return isIncluded[shard] })
	}); len(ids) > 0 {
		return newRefillingError(ids)
	}
	// Objects need no copy in a zone whose nodes are all absent, so their counts say nothing about it.
	if status.CheckZonesAcceptWrites() == nil && status.CheckZonesAcceptWrites(status.AbsentNodes...) != nil {
		return fmt.Errorf("a second zone may lack copies, because its usable nodes are among the absent nodes %v for up to an epoch after their return", status.AbsentNodes)
	}
	return status.checkUnreachableShare()
}

func newRefillingError(ids []wire.NodeID) error {
	return fmt.Errorf("nodes %v are still verifying or refilling their copies", ids)
}

// CheckZonesAcceptWrites returns an error if a write needs a copy in a zone in which no node can take one, without stopped.
func (status ClusterStatus) CheckZonesAcceptWrites(stopped ...wire.NodeID) error {
	var nodes []wire.Node
	for _, node := range status.NodeHealth {
		nodes = append(nodes, wire.Node{ID: node.ID, Zone: node.Zone, IsDraining: node.IsDraining})
	}
	usable := status.SelectNodes(func(node NodeHealth) bool {
		return node.IsReachable && !node.IsDiskFull && !node.IsDiskStalled && !slices.Contains(stopped, node.ID)
	})
	if placement.NewHolderSet(nodes, nil, placement.MaxCopyCount, 0).NeedsOtherZone(usable) {
		return errors.New("a write needs copies in two zones, but only one has usable nodes: start or remove the nodes of the others, or free space on their disks")
	}
	return nil
}

// CheckZonesCanSpare returns an error if stopping ids would end writes, by leaving usable nodes in only one zone.
func (status ClusterStatus) CheckZonesCanSpare(ids []wire.NodeID) error {
	for _, view := range status.ListWriteViews() {
		if view.CheckZonesAcceptWrites() == nil && view.CheckZonesAcceptWrites(ids...) != nil {
			return fmt.Errorf("a write needs copies in two zones, but only one has usable nodes without nodes %v: "+
				"start or add a node in another zone, or accept that writes fail while they are stopped", ids)
		}
	}
	return nil
}
