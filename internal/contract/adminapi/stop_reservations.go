package adminapi

import (
	"fmt"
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
