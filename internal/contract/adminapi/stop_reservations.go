package adminapi

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// MaxStopReservation is the greatest duration of a StopReservationRequest.
const MaxStopReservation = 15 * time.Minute

// ReserveStops sets NodeHealth.IsStopReserved.
var ReserveStops = Action[StopReservationRequest, NodeSelection]{"node.reserve-stop", "/v1/nodes/reserve-stop"}

// StopReservationRequest is refused unless CheckedVersion is the current ClusterHealth.StopVersion.
type StopReservationRequest struct {
	IDs []wire.NodeID `json:"ids"`
	// CheckedVersion is the ClusterHealth.StopVersion with which the caller has checked that the cluster can spare IDs.
	CheckedVersion       wire.Version `json:"checked_version,string"`
	DurationMilliseconds int64        `json:"duration_ms"`
}

func (request StopReservationRequest) String() string {
	return fmt.Sprintf("nodes=%v duration_ms=%d", request.IDs, request.DurationMilliseconds)
}

// ListReservedStops returns the nodes outside ignored whose stop is reserved.
func (status ClusterStatus) ListReservedStops(ignored []wire.NodeID) []wire.NodeID {
	return status.SelectNodes(func(node NodeHealth) bool { return node.IsStopReserved && !slices.Contains(ignored, node.ID) })
}

// CheckWithReservedStops requires that check accepts both no node, and the nodes outside ignored whose stop is reserved.
func (status ClusterStatus) CheckWithReservedStops(ignored []wire.NodeID, check func(reserved []wire.NodeID) error) error {
	reserved := status.ListReservedStops(ignored)
	if err := check(nil); err != nil || len(reserved) == 0 {
		return err
	}
	if err := check(reserved); err != nil {
		return fmt.Errorf("the stop of nodes %v is reserved, so they count as down until they restart or the reservation expires: %w", reserved, err)
	}
	return nil
}
