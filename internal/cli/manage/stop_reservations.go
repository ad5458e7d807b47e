package manage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	defaultStopReservation = time.Minute
	minStopReservation     = time.Second
	// maxReservationAttempts lets a node with an outdated catalog catch up, and a lost response be repeated.
	maxReservationAttempts = 3
)

// checkWithReservedStops requires that check accepts ids, both alone and with the nodes whose stops are reserved.
func checkWithReservedStops(status adminapi.ClusterStatus, ids []wire.NodeID, check func([]wire.NodeID) error) error {
	return status.CheckWithReservedStops(ids, func(reserved []wire.NodeID) error { return check(slices.Concat(ids, reserved)) })
}

// approveStop checks the stop of ids, and reserves it for duration unless that is zero. It repeats the check if another
// stop was reserved, or a drain started, in between.
func (s *session) approveStop(ctx context.Context, ids []wire.NodeID, duration time.Duration) (obstacle, _ error) {
	for range maxReservationAttempts {
		stopVersion, checkObstacle, err := s.checkStop(ctx, ids)
		if checkObstacle != nil || err != nil || duration == 0 {
			return checkObstacle, err
		}
		_, err = sendAction(ctx, s, adminapi.ReserveStops, adminapi.StopReservationRequest{IDs: ids, CheckedVersion: stopVersion, DurationMilliseconds: duration.Milliseconds()})
		if !errors.Is(err, adminapi.ErrRefused) {
			return nil, err
		}
		obstacle = err
	}
	return obstacle, nil
}
