package workload

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOpenLoopSendsEveryRequestOnceAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, stallDuration = 1000, 200 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var drawnCount, sentCount atomic.Int64
		runOpenLoop(ctx, rand.New(rand.NewPCG(1, 1)), func(time.Time) float64 { return rate }, func(scheduled time.Time) request {
			if drawnCount.Add(1) == 100 {
				time.Sleep(stallDuration)
			}
			return func(context.Context) {
				sentCount.Add(1)
				if delay := time.Since(scheduled); delay < 0 || delay > stallDuration {
					t.Errorf("a request started %v after its time", delay)
				}
			}
		})
		if sentCount.Load() != drawnCount.Load() || sentCount.Load() < 0.9*rate {
			t.Errorf("%d of %d requests were sent, expected all of about %d", sentCount.Load(), drawnCount.Load(), rate)
		}
	})
}
