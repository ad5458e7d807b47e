package manage

import (
	"context"
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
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

// approveStop checks the stop of ids, and reserves it for duration unless that is zero. It repeats the check if another
// stop was reserved, or a node changed, in between.
func (s *session) approveStop(ctx context.Context, ids []wire.NodeID, duration time.Duration, preparation *stopPreparation) (checkError, _ error) {
	for range maxReservationAttempts {
		stopVersion, stopError, err := s.checkStop(ctx, ids)
		if duration != 0 && errors.Is(stopError, safety.ErrNoOutsideMember) {
			return stopError, s.prepareStop(ctx, ids, stopVersion, preparation)
		}
		if stopError != nil || err != nil || duration == 0 {
			return stopError, err
		}
		_, err = sendAction(ctx, s, adminapi.ReserveStops, adminapi.StopReservationRequest{IDs: ids, CheckedVersion: stopVersion, DurationMilliseconds: duration.Milliseconds()})
		if !errors.Is(err, adminapi.ErrRefused) {
			return nil, err
		}
		checkError = err
	}
	return checkError, nil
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
