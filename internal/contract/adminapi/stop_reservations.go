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

// StopReservationRequest is refused if a stop was reserved after CheckedVersion.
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
