package safety

import (
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ListReservedStops returns the nodes outside ignored whose stop is reserved.
func ListReservedStops(status adminapi.ClusterStatus, ignored []wire.NodeID) []wire.NodeID {
	return status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.IsStopReserved && !slices.Contains(ignored, node.ID) })
}

// checkWithReservedStops requires that check accepts both no node, and the nodes outside ignored whose stop is reserved.
func checkWithReservedStops(status adminapi.ClusterStatus, ignored []wire.NodeID, check func(reserved []wire.NodeID) error) error {
	reserved := ListReservedStops(status, ignored)
	if err := check(nil); err != nil || len(reserved) == 0 {
		return err
	}
	if err := check(reserved); err != nil {
		return fmt.Errorf("the stop of nodes %v is reserved, so they count as down until they restart or the reservation expires: %w", reserved, err)
	}
	return nil
}

// checkStopWithReservedStops requires that check accepts ids, both alone and with the nodes whose stops are reserved.
func checkStopWithReservedStops(status adminapi.ClusterStatus, ids []wire.NodeID, check func(stopped []wire.NodeID) error) error {
	return checkWithReservedStops(status, ids, func(reserved []wire.NodeID) error { return check(slices.Concat(ids, reserved)) })
}
