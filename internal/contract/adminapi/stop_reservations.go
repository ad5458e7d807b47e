package adminapi

import (
	"context"
	"fmt"
	"net/http"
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

// StopCheckPath is the route of CheckStop.
const StopCheckPath = "/v1/nodes/check-stop"

// StopCheck asks whether the cluster can spare nodes.
type StopCheck struct {
	IDs []wire.NodeID `json:"ids"`
	// SelectsBatch asks for the part of IDs that a rolling restart should stop next, instead of all or none.
	SelectsBatch bool `json:"selects_batch,omitempty"`
	// UnreadyIDs count as down, in addition to the nodes that their peers do not reach. Only a client can tell
	// whether a public URL answers.
	UnreadyIDs []wire.NodeID `json:"unready_ids,omitempty"`
}

// StopVerdict is the result of a StopCheck. It reveals placement.
type StopVerdict struct {
	// IDs may stop together, unless Obstacle is set.
	IDs      []wire.NodeID `json:"ids"`
	Obstacle string        `json:"obstacle,omitempty"`
	// IsPermanent means that Obstacle would remain with every node healthy.
	IsPermanent bool `json:"is_permanent,omitempty"`
	// NeedsRotation means that a reservation of IDs, followed by a rotation, ends Obstacle.
	NeedsRotation bool `json:"needs_rotation,omitempty"`
	// DownIDs have counted as down.
	DownIDs []wire.NodeID `json:"down_ids,omitempty"`
	// StopVersion is the CheckedVersion with which to reserve IDs.
	StopVersion wire.Version `json:"stop_version,string"`
}

// CheckStop changes nothing, and adds no audit entry, so a caller may poll it.
func (client *Client) CheckStop(ctx context.Context, check StopCheck) (StopVerdict, error) {
	return exchangeDocuments[StopVerdict](ctx, client, http.MethodPost, StopCheckPath, Ticket{}, check)
}
