package safety

import (
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Replacement is the verdict on nodes that are replaced at their own addresses, and so lose their disks without a drain.
type Replacement struct {
	// Err is the reason why the cluster cannot spare the nodes.
	Err error
	// IsWaivable means that Err concerns only the copy counts, and that none of the nodes is running. The operator
	// may then accept the loss of their copies.
	IsWaivable bool
	// ReservationErr is set if the cluster can spare the nodes, but not together with those whose stops are reserved.
	ReservationErr error
}

// EvaluateReplacement returns the verdict on replacing ids at their own addresses.
func EvaluateReplacement(status adminapi.ClusterStatus, ids []wire.NodeID) Replacement {
	if err := checkGroupsCanSpare(status, ids); err != nil {
		return Replacement{Err: err, IsWaivable: !hasRunningNode(status, ids) && checkGroupsCanSpare(omitCopyCounts(status), ids) == nil}
	}
	return Replacement{ReservationErr: checkStopWithReservedStops(status, ids, func(stopped []wire.NodeID) error { return checkGroupsCanSpare(status, stopped) })}
}

func omitCopyCounts(status adminapi.ClusterStatus) adminapi.ClusterStatus {
	status.Shards = slices.Clone(status.Shards)
	for index := range status.Shards {
		status.Shards[index].Copies = adminapi.CopySummary{HolderVersion: status.HolderVersion}
	}
	return status
}

// CheckReplacementLimit returns an error if too many of activeCount nodes would lack their data at once. emptyIDs has
// the nodes to replace, and the earlier replacements that have not joined or refilled.
func CheckReplacementLimit(activeCount int, emptyIDs []wire.NodeID) error {
	if limit := placement.GetUndrainedLimit(activeCount); len(emptyIDs) > limit {
		return fmt.Errorf("nodes %v would lack their data at once, and the limit in this cluster is %d: replace fewer at a time, "+
			"and wait until the others have joined and refilled", emptyIDs, limit)
	}
	return nil
}

// CheckZoneChanges refuses the zones of changedNodes if writes would then need a node that is unusable, or one of
// replaced, which is active before it runs.
func CheckZoneChanges(status adminapi.ClusterStatus, changedNodes []wire.Node, replaced []wire.NodeID) error {
	afterStops := markUnreachable(status, ListReservedStops(status, nil))
	for _, view := range slices.Concat(listWriteViews(status), listWriteViews(afterStops)) {
		planned := adminapi.ClusterStatus{NodeHealth: slices.Clone(view.NodeHealth)}
		var oldZones, newZones []string
		for _, node := range changedNodes {
			if index := slices.IndexFunc(view.NodeHealth, func(old adminapi.NodeHealth) bool { return old.ID == node.ID && old.Zone != node.Zone }); index >= 0 {
				oldZones, newZones = append(oldZones, view.NodeHealth[index].Zone), append(newZones, node.Zone)
				planned.NodeHealth[index].Zone = node.Zone
			}
		}
		if CheckZonesAcceptWrites(view, replaced...) == nil && CheckZonesAcceptWrites(planned, replaced...) != nil {
			return fmt.Errorf("with the zones %q instead of %q, writes would need a node that is down, full, reserved for a stop or being replaced: "+
				"set the old zones in the roster file, and correct them once it is ready", newZones, oldZones)
		}
	}
	return nil
}
