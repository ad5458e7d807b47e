package manage

import (
	"context"
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	defaultStopReservation = time.Minute
	minStopReservation     = time.Second
	// maxReservationAttempts lets a node with an outdated catalog catch up, and a lost response be repeated.
	maxReservationAttempts = 3
	// preparationDelay exceeds the time in which a shrunken group rotates by itself.
	preparationDelay = 15 * time.Second
	// preparationDuration is both the duration of the reservation of prepareStop, and its least interval.
	preparationDuration = time.Minute
)

// stopPreparation is the state of prepareStop.
type stopPreparation struct {
	// nextStartAt is zero before the first call.
	nextStartAt time.Time
}

// approveStop returns the verdict on check, and reserves the stop of its nodes for duration unless that is zero. It repeats
// the check if another stop was reserved, or a node changed, in between.
func (s *session) approveStop(ctx context.Context, check adminapi.StopCheck, duration time.Duration, preparation *stopPreparation) (verdict adminapi.StopVerdict, err error) {
	for range maxReservationAttempts {
		switch verdict, err = s.checkStop(ctx, check); {
		case err != nil:
			return verdict, err
		case verdict.NeedsRotation:
			return verdict, s.prepareStop(ctx, verdict.IDs, verdict.StopVersion, preparation)
		case verdict.Obstacle != "" || duration == 0:
			return verdict, nil
		}
		request := adminapi.StopReservationRequest{IDs: verdict.IDs, CheckedVersion: verdict.StopVersion, DurationMilliseconds: duration.Milliseconds()}
		if _, err = sendAction(ctx, s, adminapi.ReserveStops, request); !errors.Is(err, adminapi.ErrRefused) {
			return verdict, err
		}
		verdict.Obstacle = err.Error()
	}
	return verdict, nil
}

// prepareStop reserves the stop of ids before its approval, and requests a rotation. Each new group then gets a member
// outside a large zone that is not in ids. Random draws may never give one to all shards at once.
func (s *session) prepareStop(ctx context.Context, ids []wire.NodeID, stopVersion wire.Version, preparation *stopPreparation) error {
	if preparation.nextStartAt.IsZero() {
		preparation.nextStartAt = time.Now().Add(preparationDelay)
	}
	if time.Now().Before(preparation.nextStartAt) {
		return nil
	}
	request := adminapi.StopReservationRequest{IDs: ids, CheckedVersion: stopVersion, DurationMilliseconds: preparationDuration.Milliseconds()}
	if _, err := sendAction(ctx, s, adminapi.ReserveStops, request); errors.Is(err, adminapi.ErrRefused) {
		return nil
	} else if err != nil {
		return err
	}
	preparation.nextStartAt = time.Now().Add(preparationDuration)
	s.reportf("Rotating the groups, so that each gets another member in a second zone. Do not stop nodes %s yet.", adminapi.FormatNodeIDs(ids))
	_, err := sendAction(ctx, s, adminapi.RequestMaintenance, adminapi.MaintenanceRequest{Rotate: true})
	return err
}
