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
	checkWrites := func(isDraining bool) error {
		planned := ClusterStatus{NodeCount: len(status.NodeHealth), NodeHealth: slices.Clone(status.NodeHealth)}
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
	if err := checkWrites(true); err != nil && checkWrites(false) == nil {
		return fmt.Errorf("without nodes %v, %w", ids, err)
	}
	return nil
}
