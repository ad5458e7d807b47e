package adminapi

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrNoOutsideMember marks the error of CheckGroupZonesCanSpare.
var ErrNoOutsideMember = errors.New("would have no active member outside zone")

// CheckGroupsConfirmWrites returns an error if a data shard has no active member outside a critical zone. Usable nodes
// in other zones do not help it before a rotation.
func (status ClusterStatus) CheckGroupsConfirmWrites() error {
	if shard, zone, exists := status.findCriticalZone(func(outside []wire.NodeID) bool { return len(outside) == 0 }); exists {
		return fmt.Errorf("shard %d has no active member outside zone %q, and refuses writes: if that lasts, start or remove the nodes that are down, and free space on full ones", shard, zone)
	}
	return nil
}

// CheckGroupZonesCanSpare returns an error if ids are all the active members that a data shard has outside a critical zone.
// It accepts any stop while no second zone has a usable node, because writes already fail, and no rotation can help.
func (status ClusterStatus) CheckGroupZonesCanSpare(ids []wire.NodeID) error {
	if status.CheckZonesAcceptWrites() == nil {
		return status.checkOutsideMembersRemain(ids)
	}
	return nil
}

func (status ClusterStatus) checkOutsideMembersRemain(ids []wire.NodeID) error {
	if shard, zone, exists := status.findCriticalZone(func(outside []wire.NodeID) bool {
		return len(outside) > 0 && !slices.ContainsFunc(outside, func(member wire.NodeID) bool { return !slices.Contains(ids, member) })
	}); exists {
		return fmt.Errorf(`shard %d %w %q, and refuse writes: "shiftkv node ok-to-stop --wait" has it draw another, unless --reserve is 0`, shard, ErrNoOutsideMember, zone)
	}
	return nil
}

// findCriticalZone returns a critical zone of a data shard, such that the active members outside it satisfy predicate.
func (status ClusterStatus) findCriticalZone(predicate func(outside []wire.NodeID) bool) (_ wire.ShardID, zone string, exists bool) {
	var nodes []wire.Node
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
