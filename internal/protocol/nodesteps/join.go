package nodesteps

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// PlanJoins completes wire.StepJoin for nodes. Groups rotate if their size rises, and repairs add the copies that the
// larger roster calls for. All data moves only if the roster more than doubles within one relocation period: it
// would otherwise stay on the oldest nodes, a small and publicly known set, until the periodic scan.
func PlanJoins(catalog api.Catalog, nodes []wire.Node, shardCount int, now wire.Timestamp) (update api.CatalogUpdate) {
	isJoining := map[wire.NodeID]bool{}
	for _, node := range nodes {
		node.IsDraining, node.PendingSteps, isJoining[node.ID] = false, node.PendingSteps&^wire.StepJoin, true
		// The end of an absence also makes the shards count their copies again, which a new zone needs.
		update.PutNodes, update.EndAbsences = append(update.PutNodes, node), append(update.EndAbsences, node.ID)
		if slices.Contains(catalog.UnjoinedNodes, node.ID) {
			update.CompleteFirstJoins = append(update.CompleteFirstJoins, node.ID)
		}
	}
	previousNodes := slices.DeleteFunc(slices.Clone(catalog.Nodes), func(node wire.Node) bool { return node.IsDraining || isJoining[node.ID] })
	settings, previousCount, nodeCount := catalog.Settings, len(previousNodes), len(previousNodes)+len(nodes)
	getGroupSize := func(nodes []wire.Node) int {
		return placement.NewZoneSizes(nodes).GetDimensions(shardCount).GetGroupSize(placement.GetFaults(settings))
	}
	if settings.GrowthStartedAt.Add(settings.RelocationPeriod) < now {
		settings.GrowthBaseCount, settings.GrowthStartedAt = previousCount, now
	}
	if nodeCount > max(2*settings.GrowthBaseCount, placement.MaxCopyCount) {
		settings = settings.RequestRelocation("", now, catalog.Version+1)
		settings.GrowthBaseCount, settings.GrowthStartedAt = nodeCount, now
	} else if getGroupSize(slices.Concat(previousNodes, update.PutNodes)) > getGroupSize(previousNodes) {
		settings = settings.RequestRotation(now, catalog.Version+1)
	}
	settings.RepairBefore = now.Add(wire.CutoffMargin)
	update.Settings = &settings
	return update
}
