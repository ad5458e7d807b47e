package admin

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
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
	return newRefusal(safety.CheckReplacementLimit(countActiveNodes(catalog.Nodes, nil), mergeNodeLists([][]wire.NodeID{replaced, pending})))
}

// hasZoneChange reports whether update moves an active node to another zone.
func hasZoneChange(catalog api.Catalog, update api.CatalogUpdate) bool {
	return slices.ContainsFunc(update.PutNodes, func(node wire.Node) bool {
		old, exists := FindNode(catalog.Nodes, node.ID)
		return exists && !old.IsDraining && old.Zone != node.Zone
	})
}

func checkReplacementZones(health adminapi.ClusterHealth, update api.CatalogUpdate, replaced []wire.NodeID) error {
	return newRefusal(safety.CheckZoneChanges(adminapi.ClusterStatus{NodeHealth: health.Nodes}, update.PutNodes, replaced))
}
