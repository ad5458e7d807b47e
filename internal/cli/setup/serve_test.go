package setup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestStopTimeoutEndsAHungNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime := time.Now()
		err := runWithStopTimeout(ctx, time.Minute, func() error {
			<-t.Context().Done()
			return nil
		})
		if elapsed := time.Since(startTime); !errors.Is(err, errStopTimeout) || elapsed != time.Hour+time.Minute {
			t.Errorf("got %v after %v, expected errStopTimeout a minute after the context ended", err, elapsed)
		}
	})
}
