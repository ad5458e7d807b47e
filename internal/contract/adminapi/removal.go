package adminapi

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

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
