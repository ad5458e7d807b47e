package api

import (
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// HorizonError is an ErrWriteIDExpired that also holds for a new ID, until Horizon.
type HorizonError struct{ Horizon wire.Timestamp }

// NewExpiryError returns ErrWriteIDExpired if horizon is zero, and otherwise a HorizonError.
func NewExpiryError(horizon wire.Timestamp) error {
	if horizon == 0 {
		return ErrWriteIDExpired
	}
	return &HorizonError{horizon}
}

func (e *HorizonError) Error() string {
	return fmt.Sprintf("a recovery may have lost the results of the write IDs before %s: send the write with a new ID from then on", FormatHorizon(e.Horizon.ToTime()))
}

// FormatHorizon rounds horizon up to a second, so that the shards accept an ID of the printed time.
func FormatHorizon(horizon time.Time) string {
	return horizon.Add(time.Second - 1).UTC().Format(time.RFC3339)
}

func (e *HorizonError) Unwrap() error { return ErrWriteIDExpired }
