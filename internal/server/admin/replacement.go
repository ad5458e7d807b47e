package admin

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// listReplacedNodes returns the active nodes whose ID update gives to a new node.
func listReplacedNodes(catalog api.Catalog, update api.CatalogUpdate) (ids []wire.NodeID) {
	for _, key := range update.PutInitialKeys {
		if node, exists := FindNode(catalog.Nodes, key.Node); exists && !node.IsDraining {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// checkReplacementLimit counts replaced together with the earlier replacements that have not joined or refilled.
// The update is conditional on catalog, so concurrent requests cannot all pass.
func checkReplacementLimit(catalog api.Catalog, health adminapi.ClusterHealth, replaced []wire.NodeID) error {
	pending := adminapi.ClusterStatus{NodeHealth: health.Nodes}.SelectNodes(func(node adminapi.NodeHealth) bool { return node.IsRefilling && !node.IsDraining })
	for _, node := range catalog.Nodes {
		if !node.IsDraining && node.PendingSteps&wire.StepJoin != 0 {
			pending = append(pending, node.ID)
		}
	}
	ids := mergeNodeLists([][]wire.NodeID{replaced, pending})
	if limit := placement.GetUndrainedLimit(countActiveNodes(catalog.Nodes, nil)); len(ids) > limit {
		return adminapi.ErrRefused.WithDetail("nodes %v would lack their data at once, and the limit in this cluster is %d: wait until the others have joined and refilled", ids, limit)
	}
	return nil
}

// hasZoneChange reports whether update moves an active node to another zone.
func hasZoneChange(catalog api.Catalog, update api.CatalogUpdate) bool {
	return slices.ContainsFunc(update.PutNodes, func(node wire.Node) bool {
		old, exists := FindNode(catalog.Nodes, node.ID)
		return exists && !old.IsDraining && old.Zone != node.Zone
	})
}

// checkReplacementZones refuses zones with which writes would need a node that is unusable, or one of replaced, which is active before it runs.
func checkReplacementZones(health adminapi.ClusterHealth, update api.CatalogUpdate, replaced []wire.NodeID) error {
	current := adminapi.ClusterStatus{NodeHealth: slices.Clone(health.Nodes)}
	afterStops := current.MarkUnreachable(current.ListReservedStops(nil))
	for _, status := range slices.Concat(current.ListWriteViews(), afterStops.ListWriteViews()) {
		acceptsWrites := status.CheckZonesAcceptWrites(replaced...) == nil
		var oldZones, newZones []string
		for _, node := range update.PutNodes {
			if index := slices.IndexFunc(health.Nodes, func(old adminapi.NodeHealth) bool { return old.ID == node.ID && old.Zone != node.Zone }); index >= 0 {
				oldZones, newZones = append(oldZones, health.Nodes[index].Zone), append(newZones, node.Zone)
				status.NodeHealth[index].Zone = node.Zone
			}
		}
		if acceptsWrites && status.CheckZonesAcceptWrites(replaced...) != nil {
			return adminapi.ErrRefused.WithDetail("with the zones %q instead of %q, writes would need a node that is down, full, reserved for a stop or being replaced: "+
				"set the old zones in the roster file, and correct them once it is ready", newZones, oldZones)
		}
	}
	return nil
}
