// Package timing waits for instants and conditions, and converts instants to history time.
package timing

import (
	"context"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// origin anchors history time to the monotonic clock, so a step of the wall clock cannot reorder operations.
var origin = time.Now()

// ToHistoryTime converts instant to the clock of the recorded operations.
func ToHistoryTime(instant time.Time) history.Time {
	return history.NewTime(origin).Add(instant.Sub(origin))
}

// GetHistoryTime returns the current time on the clock of the recorded operations.
func GetHistoryTime() history.Time { return ToHistoryTime(time.Now()) }

// SleepUntil returns true at instant, or false once ctx has ended.
func SleepUntil(ctx context.Context, instant time.Time) bool {
	if delay := time.Until(instant); delay > 0 {
		timer := time.NewTimer(delay)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// RetryUntilSuccess calls attempt, with interval between the calls, until it returns nil. Once ctx has
// ended, it returns the context's error together with the last error of attempt.
func RetryUntilSuccess(ctx context.Context, interval time.Duration, attempt func() error) error {
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if !SleepUntil(ctx, time.Now().Add(interval)) {
			return fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		}
	}
}
