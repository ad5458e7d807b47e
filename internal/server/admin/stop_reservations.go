package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// selectPendingStops returns the reservations of nodes that have neither certainly expired, nor ended with a restart.
// An expiry that no request can have set is from before a backward step of the cluster time.
func selectPendingStops(record wire.StopReservations, nodes []api.ReportedNode, now api.TimeBounds) map[wire.NodeID]wire.StopReservation {
	pending := map[wire.NodeID]wire.StopReservation{}
	for _, stop := range record.Reservations {
		if now.Lower < stop.ExpiresAt && stop.ExpiresAt <= now.Upper.Add(2*adminapi.MaxStopReservation) {
			pending[stop.Node] = stop
		}
	}
	for _, node := range nodes {
		if reserved := pending[node.ID].Incarnation; reserved != 0 && node.Report != nil && node.Report.IsReady && node.Report.Incarnation != reserved {
			delete(pending, node.ID)
		}
	}
	return pending
}

// ReserveStops implements adminapi.ReserveStops.
func (s *Service) ReserveStops(ctx context.Context, actor wire.Token, request adminapi.StopReservationRequest) (adminapi.NodeSelection, error) {
	selection := adminapi.NodeSelection{IDs: request.IDs}
	if limit := adminapi.MaxStopReservation.Milliseconds(); request.DurationMilliseconds <= 0 || request.DurationMilliseconds > limit {
		return selection, publicapi.ErrMalformedRequest.WithDetail("duration_ms is %d; it must be from 1 to %d", request.DurationMilliseconds, limit)
	}
	_, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, _ error) {
		if _, err := planNodeChange(catalog, selection, func(*wire.Node) {}); err != nil {
			return update, err
		}
		if err := checkStopVersion(catalog, &request.CheckedVersion); err != nil {
			return update, err
		}
		nodes, err := api.Call(ctx, s.Backend, api.Operations.CollectRecentNodeReports)
		if err != nil {
			return update, err
		}
		now, err := s.MeasureClusterTime(ctx)
		update.Stops = planStopReservations(catalog.Stops, nodes, now, request)
		return update, err
	})
	return selection, err
}

// checkStopVersion refuses an action whose caller has checked the cluster at another stop version. It accepts nil.
func checkStopVersion(catalog api.Catalog, checkedVersion *wire.Version) error {
	if checkedVersion != nil && *checkedVersion != catalog.StopVersion {
		return adminapi.ErrRefused.WithDetail("a stop was reserved, or a node changed, during the check: stop_version is %d, and checked_version is %d", catalog.StopVersion, *checkedVersion)
	}
	return nil
}

// planStopReservations adds request to the pending stops of record. A node with two approvals may be stopped twice, so no
// restart ends its reservation. Neither does one of a node without a report, whose incarnation is unknown.
func planStopReservations(record wire.StopReservations, nodes []api.ReportedNode, now wire.Timestamp, request adminapi.StopReservationRequest) *wire.StopReservations {
	pending, planned := selectPendingStops(record, nodes, api.TimeBounds{Lower: now, Upper: now}), new(wire.StopReservations)
	expiresAt := now.Add(time.Duration(request.DurationMilliseconds) * time.Millisecond)
	for _, node := range nodes {
		if !slices.Contains(request.IDs, node.ID) {
			continue
		}
		earlier, isRepeated := pending[node.ID]
		stop := wire.StopReservation{Node: node.ID, ExpiresAt: max(expiresAt, earlier.ExpiresAt)}
		if !isRepeated && node.Report != nil {
			stop.Incarnation = node.Report.Incarnation
		}
		pending[node.ID] = stop
	}
	for _, id := range slices.Sorted(maps.Keys(pending)) {
		planned.Reservations = append(planned.Reservations, pending[id])
	}
	return planned
}
