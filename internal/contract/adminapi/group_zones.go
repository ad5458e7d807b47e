package adminapi

import (
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CheckGroupsConfirmWrites returns an error if a data shard has no active member outside a critical zone. Usable nodes
// in other zones do not help it before a rotation.
func (status ClusterStatus) CheckGroupsConfirmWrites() error {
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
			if !slices.ContainsFunc(shard.ActiveMembers, func(member wire.NodeID) bool { return nodeZones[member] != zone }) {
				return fmt.Errorf("shard %d has no active member outside zone %q, and refuses writes: if that lasts, start or remove the nodes that are down, and free space on full ones", shard.Shard, zone)
			}
		}
	}
	return nil
}
