package safety

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CheckDrainWithProbes is checkDrain, and also requires enough remaining nodes without unansweredIDs, whose public URLs
// did not answer a client's probe.
func CheckDrainWithProbes(status adminapi.ClusterStatus, ids, unansweredIDs []wire.NodeID) error {
	return cmp.Or(checkRemainingNodeCount(markUnreachable(status, unansweredIDs), ids), checkDrain(status, ids))
}

// CheckDrainWithReservedStops is checkDrain, both now and after the reserved stops of other nodes.
func CheckDrainWithReservedStops(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	return checkWithReservedStops(status, ids, func(reserved []wire.NodeID) error { return checkDrain(markUnreachable(status, reserved), ids) })
}

// checkDrain returns an error if the active nodes other than ids could not form a group or accept writes.
func checkDrain(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	return cmp.Or(checkRemainingNodeCount(status, ids), CheckRemovalKeepsWrites(status, ids))
}

// checkRemainingNodeCount returns an error if too few active nodes other than ids are usable to store a value or form a group.
func checkRemainingNodeCount(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	status.NodeHealth = slices.DeleteFunc(slices.Clone(status.NodeHealth), func(node adminapi.NodeHealth) bool { return node.IsDraining || slices.Contains(ids, node.ID) })
	nodeCount := len(status.NodeHealth)
	blockedIDs := status.SelectNodes(func(node adminapi.NodeHealth) bool {
		return node.IsReachable && node.HasFaultyPeerPath() && nodeCount > 1
	})
	usableCount := len(status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.IsReachable })) - len(blockedIDs)
	// The group size for one shard is exact below 64 nodes, and a lower bound above.
	var remaining []wire.Node
	for _, node := range status.NodeHealth {
		remaining = append(remaining, wire.Node{Zone: node.Zone})
	}
	groupSize := placement.NewZoneSizes(remaining).GetDimensions(1).GetGroupSize(status.Faults)
	switch requiredCount := max(placement.GetMajority(nodeCount), placement.GetMinGroupSize(groupSize)); {
	case usableCount >= requiredCount:
		return nil
	case len(blockedIDs) > 0:
		return fmt.Errorf("%d of the %d nodes that would remain are usable, and %d must be: nodes %v cannot reach their peers over TCP or with full-size datagrams",
			usableCount, nodeCount, requiredCount, blockedIDs)
	default:
		return fmt.Errorf(`%d of the %d nodes that would remain are running, and %d must be: see "shiftkv node list", and remove the nodes that are down too`,
			usableCount, nodeCount, requiredCount)
	}
}

// CheckRemovalKeepsWrites returns an error if the zones and disks accept writes with ids as active nodes, but not without them.
func CheckRemovalKeepsWrites(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	checkWrites := func(view adminapi.ClusterStatus, isDraining bool) error {
		planned := adminapi.ClusterStatus{NodeCount: len(view.NodeHealth), NodeHealth: slices.Clone(view.NodeHealth)}
		for index := range planned.NodeHealth {
			node := &planned.NodeHealth[index]
			if slices.Contains(ids, node.ID) {
				node.IsDraining = isDraining
			}
			if node.IsDraining {
				planned.InactiveNodeCount++
			}
		}
		return cmp.Or(CheckZonesAcceptWrites(planned), CheckDisksAcceptWrites(planned))
	}
	for _, view := range listWriteViews(status) {
		if err := checkWrites(view, true); err != nil && checkWrites(view, false) == nil {
			return fmt.Errorf("without nodes %v, %w", ids, err)
		}
	}
	return nil
}
