package safety

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrCopiesUncounted marks an error of CheckCopies that a count of the copies can end.
var ErrCopiesUncounted = errors.New("have not been counted since the last node change")

// HasCopies reports whether shard confirms that each of its objects has copyCount copies on the current holders.
func HasCopies(status adminapi.ClusterStatus, shard adminapi.ShardStatus, copyCount int) bool {
	copies := shard.Copies
	return shard.HasAnswered() && copies.HolderVersion >= status.HolderVersion && copies.UncountedPageCount == 0 && copies.MinCopyCount >= copyCount
}

// checkRefills returns an error while a node other than ignored has not verified or refilled its copies.
func checkRefills(status adminapi.ClusterStatus, ignored ...wire.NodeID) error {
	if ids := status.ListRefillingNodes(ignored...); len(ids) > 0 {
		return newRefillingError(ids)
	}
	return nil
}

func newRefillingError(ids []wire.NodeID) error {
	return fmt.Errorf("nodes %v are still verifying or refilling their copies", ids)
}

// CheckCopies returns an error while a node other than ignored may lack copies, or an object may have lost half of its copies.
func CheckCopies(status adminapi.ClusterStatus, ignored ...wire.NodeID) error {
	if err := checkRefills(status, ignored...); err != nil {
		return err
	}
	if count := status.SummarizeCopies().MinCopyCount; count < placement.GetMajority(status.GetCopyCount()) {
		return fmt.Errorf("an object has only %d of %d copies", count, status.GetCopyCount())
	}
	switch count := status.SummarizeCopies().UncountedPageCount; {
	case count > 0:
		// This holds for an unreachable node too: the pages that only it has stay uncounted.
		return fmt.Errorf("the copies in %d pages %w", count, ErrCopiesUncounted)
	case slices.ContainsFunc(status.Shards, func(shard adminapi.ShardStatus) bool { return hasOutdatedCopyCount(status, shard) }):
		return fmt.Errorf("the copies of a shard %w", ErrCopiesUncounted)
	case hasReachableNode(status, ignored):
		return checkUnreachableShare(status)
	}
	return nil
}

// omitCopyCountsDuringAbsences returns status without its copy counts if a large cluster has absent nodes that can
// explain them. It is only for decisions that keep every disk, and that limit the nodes that are down to placement.DownShare.
//
// Nodes become absent during a long attack. That outdates every count, and the objects that the attacker has chosen
// are never counted or repaired, although no copy is less reachable than before. The copy count is sized for that share,
// once placement.CrashedPercent is a whole node. See journal/rolling-restart.md.
func omitCopyCountsDuringAbsences(status adminapi.ClusterStatus) adminapi.ClusterStatus {
	// checkDownShare ignores draining nodes, so only the counts show whether the copies of those that are down have been replaced.
	downCount := len(status.SelectNodes(func(node adminapi.NodeHealth) bool { return !node.IsReachable }))
	hasLostDrainingNode := slices.ContainsFunc(status.NodeHealth, func(node adminapi.NodeHealth) bool { return node.IsDraining && !node.IsReachable })
	exceedsDownShare := hasLostDrainingNode && downCount >= getDownLimit(status.GetActiveNodeCount())
	// An absence removes at most one copy from a count, so a greater shortfall has another cause, such as recent joins.
	// HasFewHolders is exact, but only the rows that were counted from wire.SafetyFormat on have it.
	copies := status.SummarizeCopies()
	lacksOtherCopies := copies.HasFewHolders || copies.MinCopyCount+len(status.AbsentNodes) < placement.GetMajority(status.GetCopyCount())
	if len(status.AbsentNodes) == 0 || status.GetActiveNodeCount()*placement.CrashedPercent < 100 || exceedsDownShare || lacksOtherCopies {
		return status
	}
	return omitCopyCounts(status)
}

// hasReachableNode reports whether any node of ids is reachable.
func hasReachableNode(status adminapi.ClusterStatus, ids []wire.NodeID) bool {
	return slices.ContainsFunc(status.NodeHealth, func(node adminapi.NodeHealth) bool { return node.IsReachable && slices.Contains(ids, node.ID) })
}

// hasRunningNode reports whether any node of ids is running, so that its copies are not lost.
func hasRunningNode(status adminapi.ClusterStatus, ids []wire.NodeID) bool {
	return slices.ContainsFunc(status.NodeHealth, func(node adminapi.NodeHealth) bool { return node.IsRunning() && slices.Contains(ids, node.ID) })
}

// hasOutdatedCopyCount reports that the member that answered for shard may still count copies on absent or draining nodes.
func hasOutdatedCopyCount(status adminapi.ClusterStatus, shard adminapi.ShardStatus) bool {
	return shard.HasAnswered() && shard.Copies.HolderVersion < status.HolderVersion
}

// countUnreachableHolders returns the number of unreachable nodes whose copies SummarizeCopies still includes.
func countUnreachableHolders(status adminapi.ClusterStatus) int {
	// The page of a lost object may be lost too, and is then never counted again.
	isCounted := status.SummarizeCopies().UncountedPageCount == 0
	return len(status.SelectNodes(func(node adminapi.NodeHealth) bool {
		return !node.IsReachable && (!isCounted || !node.IsDraining && !slices.Contains(status.AbsentNodes, node.ID))
	}))
}

// getMinReachableCopyCount returns a lower bound on the copies that each object has on reachable nodes.
func getMinReachableCopyCount(status adminapi.ClusterStatus) int {
	return max(0, status.SummarizeCopies().MinCopyCount-countUnreachableHolders(status))
}

// CheckReachableCopies returns an error if the unreachable nodes may hold half of the copies of an object.
func CheckReachableCopies(status adminapi.ClusterStatus) error {
	if count := getMinReachableCopyCount(status); count < placement.GetMajority(status.GetCopyCount()) {
		return fmt.Errorf("%d nodes are unreachable, so an object may have only %d of %d copies", countUnreachableHolders(status), count, status.GetCopyCount())
	}
	return nil
}

// checkUnreachableShare is CheckReachableCopies for a node change, which must remain possible during an attack. It
// accepts as many unreachable nodes as the tolerated faults have, and exactly half of the copies.
func checkUnreachableShare(status adminapi.ClusterStatus) error {
	if float64(countUnreachableHolders(status)) <= status.Faults.GetDownShare()*float64(status.GetActiveNodeCount()) || 2*getMinReachableCopyCount(status) >= status.GetCopyCount() {
		return nil
	}
	return CheckReachableCopies(status)
}
