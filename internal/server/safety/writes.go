package safety

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CheckDisksAcceptWrites returns an error if full or stalled disks leave too few nodes for a write, without stopped.
func CheckDisksAcceptWrites(status adminapi.ClusterStatus, stopped ...wire.NodeID) error {
	usableCount, unusableCount := 0, 0
	for _, node := range status.NodeHealth {
		switch {
		case !node.IsReachable || node.IsDraining:
		case node.IsDiskFull || node.IsDiskStalled:
			unusableCount++
		case !slices.Contains(stopped, node.ID):
			usableCount++
		}
	}
	nodeCount := status.GetActiveNodeCount()
	if requiredCount := placement.GetRequiredCopyCount(nodeCount, placement.MaxCopyCount); unusableCount > 0 && usableCount < requiredCount {
		return fmt.Errorf("a write needs %d disks, but %d are full or stalled, which leaves %d", requiredCount, unusableCount, usableCount)
	}
	return nil
}

// CanPathsCarryWrites reports whether the nodes without a faulty peer path have the disks and zones for a value of any size.
func CanPathsCarryWrites(status adminapi.ClusterStatus) bool {
	faultyIDs := status.SelectNodes(adminapi.NodeHealth.HasFaultyPeerPath)
	usableIDs := status.SelectNodes(func(node adminapi.NodeHealth) bool {
		return node.IsReachable && !node.IsDraining && !node.IsDiskFull && !node.IsDiskStalled && !node.HasFaultyPeerPath()
	})
	requiredCount := placement.GetRequiredCopyCount(status.GetActiveNodeCount(), placement.MaxCopyCount)
	return len(faultyIDs) == 0 || len(usableIDs) >= requiredCount && CheckZonesAcceptWrites(status, faultyIDs...) == nil
}

// CheckZonesAcceptWrites returns an error if a write needs a copy in a zone in which no node can take one, without stopped.
func CheckZonesAcceptWrites(status adminapi.ClusterStatus, stopped ...wire.NodeID) error {
	nodes := make([]wire.Node, 0, len(status.NodeHealth))
	for _, node := range status.NodeHealth {
		nodes = append(nodes, wire.Node{ID: node.ID, Zone: node.Zone, IsDraining: node.IsDraining})
	}
	usable := status.SelectNodes(func(node adminapi.NodeHealth) bool {
		return node.IsReachable && !node.IsDiskFull && !node.IsDiskStalled && !slices.Contains(stopped, node.ID)
	})
	if placement.NewHolderSet(nodes, nil, placement.MaxCopyCount, 0).NeedsOtherZone(usable) {
		return errors.New("a write needs copies in two zones, but only one has usable nodes: start or remove the nodes of the others, or free space on their disks")
	}
	return nil
}

// CheckGroupsConfirmWrites returns an error if a data shard has no active member outside a critical zone. Usable nodes
// in other zones do not help it before a rotation.
func CheckGroupsConfirmWrites(status adminapi.ClusterStatus) error {
	if shard, zone, exists := findCriticalZone(status, func(outside []wire.NodeID) bool { return len(outside) == 0 }); exists {
		return fmt.Errorf("shard %d has no active member outside zone %q, and refuses writes: if that lasts, start or remove the nodes that are down, and free space on full ones", shard, zone)
	}
	return nil
}

// findCriticalZone returns a critical zone of a data shard, such that the active members outside it satisfy predicate.
func findCriticalZone(status adminapi.ClusterStatus, predicate func(outside []wire.NodeID) bool) (_ wire.ShardID, zone string, exists bool) {
	nodes := make([]wire.Node, 0, len(status.NodeHealth))
	nodeZones := map[wire.NodeID]string{}
	for _, node := range status.NodeHealth {
		nodes, nodeZones[node.ID] = append(nodes, wire.Node{Zone: node.Zone, IsDraining: node.IsDraining}), node.Zone
	}
	sizes := placement.NewZoneSizes(nodes)
	for _, shard := range status.Shards {
		if shard.Shard == wire.SystemShard || !shard.IsAvailable {
			continue
		}
		var memberZones []string
		for _, member := range shard.Members {
			memberZones = append(memberZones, nodeZones[member])
		}
		for _, zone := range sizes.ListCriticalZones(memberZones) {
			if predicate(slices.DeleteFunc(slices.Clone(shard.ActiveMembers), func(member wire.NodeID) bool { return nodeZones[member] == zone })) {
				return shard.Shard, zone, true
			}
		}
	}
	return 0, "", false
}

// listWriteViews returns status as it applies to small values, and to large ones, which reach no node without peer TCP.
// A node change must stop the writes of neither.
func listWriteViews(status adminapi.ClusterStatus) []adminapi.ClusterStatus {
	return []adminapi.ClusterStatus{status, markUnreachable(status, status.SelectNodes(adminapi.NodeHealth.HasFaultyPeerPath))}
}

// markUnreachable returns status with a copy of NodeHealth in which ids are not reachable.
func markUnreachable(status adminapi.ClusterStatus, ids []wire.NodeID) adminapi.ClusterStatus {
	status.NodeHealth = slices.Clone(status.NodeHealth)
	for index, node := range status.NodeHealth {
		status.NodeHealth[index].IsReachable = node.IsReachable && !slices.Contains(ids, node.ID)
	}
	return status
}
