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
	isJoining, previousCount := map[wire.NodeID]bool{}, 0
	for _, node := range nodes {
		node.IsDraining, node.PendingSteps, isJoining[node.ID] = false, node.PendingSteps&^wire.StepJoin, true
		// The end of an absence also makes the shards count their copies again, which a new zone needs.
		update.PutNodes, update.EndAbsences = append(update.PutNodes, node), append(update.EndAbsences, node.ID)
		if slices.Contains(catalog.UnjoinedNodes, node.ID) {
			update.CompleteFirstJoins = append(update.CompleteFirstJoins, node.ID)
		}
	}
	for _, node := range catalog.Nodes {
		if !node.IsDraining && !isJoining[node.ID] {
			previousCount++
		}
	}
	settings, nodeCount := catalog.Settings, previousCount+len(nodes)
	if settings.GrowthStartedAt.Add(settings.RelocationPeriod) < now {
		settings.GrowthBaseCount, settings.GrowthStartedAt = previousCount, now
	}
	if nodeCount > max(2*settings.GrowthBaseCount, placement.MaxCopyCount) {
		settings = settings.RequestRelocation("", now, catalog.Version+1)
		settings.GrowthBaseCount, settings.GrowthStartedAt = nodeCount, now
	} else if placement.GetGroupSize(nodeCount, shardCount) > placement.GetGroupSize(previousCount, shardCount) {
		settings = settings.RequestRotation(now, catalog.Version+1)
	}
	settings.RepairBefore = now.Add(wire.CutoffMargin)
	update.Settings = &settings
	return update
}
