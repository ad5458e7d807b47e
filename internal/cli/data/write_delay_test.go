package data

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestWaitFollowsAMovingHorizon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		horizon := time.Now().Add(wire.MaxWriteIDLead)
		recoveryTimes := []time.Time{time.Now().Add(time.Minute), time.Now().Add(5*time.Minute + 30*time.Second)}
		getDelay := func(context.Context) (time.Duration, error) {
			for ; len(recoveryTimes) > 0 && time.Now().After(recoveryTimes[0]); recoveryTimes = recoveryTimes[1:] {
				horizon = recoveryTimes[0].Add(wire.MaxWriteIDLead)
			}
			return max(time.Until(horizon), 0), nil
		}
		if err := waitForWriteDelay(t.Context(), io.Discard, getDelay); err != nil || len(recoveryTimes) > 0 || time.Until(horizon) > 0 {
			t.Fatalf("the wait returned %v with %d recoveries remaining, %v before the horizon", err, len(recoveryTimes), time.Until(horizon))
		}
	})
}

func TestWaitEndsIfTheHorizonIsAheadOfTheClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*wire.MaxWriteIDLead)
		defer cancel()
		if err := waitForWriteDelay(ctx, io.Discard, func(context.Context) (time.Duration, error) { return wire.MaxWriteIDLead, nil }); err != nil {
			t.Fatal(err)
		}
	})
}
