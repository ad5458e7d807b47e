package adminapi

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CheckDrain returns an error if the active nodes other than ids could not form a group or accept writes. status needs NodeHealth.
func (status ClusterStatus) CheckDrain(ids []wire.NodeID) error {
	return cmp.Or(status.CheckRemainingNodeCount(ids), status.CheckRemovalKeepsWrites(ids))
}

// CheckDrainWithReservedStops is CheckDrain, both now and after the reserved stops of other nodes.
func (status ClusterStatus) CheckDrainWithReservedStops(ids []wire.NodeID) error {
	return status.CheckWithReservedStops(ids, func(reserved []wire.NodeID) error { return status.MarkUnreachable(reserved).CheckDrain(ids) })
}

// CheckRemainingNodeCount returns an error if too few active nodes other than ids are usable to store a value or form a group.
func (status ClusterStatus) CheckRemainingNodeCount(ids []wire.NodeID) error {
	status.NodeHealth = slices.DeleteFunc(slices.Clone(status.NodeHealth), func(node NodeHealth) bool { return node.IsDraining || slices.Contains(ids, node.ID) })
	nodeCount := len(status.NodeHealth)
	blockedIDs := status.SelectNodes(func(node NodeHealth) bool { return node.IsReachable && node.AreStreamsBlocked && nodeCount > 1 })
	usableCount := len(status.SelectNodes(func(node NodeHealth) bool { return node.IsReachable })) - len(blockedIDs)
	// The group size for one shard is exact below 64 nodes, and a lower bound above.
	switch requiredCount := max(placement.GetMajority(nodeCount), placement.GetMinGroupSize(placement.GetGroupSize(nodeCount, 1))); {
	case usableCount >= requiredCount:
		return nil
	case len(blockedIDs) > 0:
		return fmt.Errorf("%d of the %d nodes that would remain are usable, and %d must be: nodes %v cannot reach their peers over TCP",
			usableCount, nodeCount, requiredCount, blockedIDs)
	default:
		return fmt.Errorf(`%d of the %d nodes that would remain are running, and %d must be: see "shiftkv node list", and remove the nodes that are down too`,
			usableCount, nodeCount, requiredCount)
	}
}

// CheckRemovalKeepsWrites returns an error if the zones and disks accept writes with ids as active nodes, but not without them.
// status needs NodeHealth.
func (status ClusterStatus) CheckRemovalKeepsWrites(ids []wire.NodeID) error {
	checkWrites := func(view ClusterStatus, isDraining bool) error {
		planned := ClusterStatus{NodeCount: len(view.NodeHealth), NodeHealth: slices.Clone(view.NodeHealth)}
		for index := range planned.NodeHealth {
			node := &planned.NodeHealth[index]
			if slices.Contains(ids, node.ID) {
				node.IsDraining = isDraining
			}
			if node.IsDraining {
				planned.InactiveNodeCount++
			}
		}
		return cmp.Or(planned.CheckZonesAcceptWrites(), planned.CheckDisksAcceptWrites())
	}
	for _, view := range status.ListWriteViews() {
		if err := checkWrites(view, true); err != nil && checkWrites(view, false) == nil {
			return fmt.Errorf("without nodes %v, %w", ids, err)
		}
	}
	return nil
}
