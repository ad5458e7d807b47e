package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneClientUsesAllCapacityAndOthersUseTheReserve(t *testing.T) {
	limiter := NewLimiter[string](Config{Capacity: 10, Reserve: 2, ReserveThreshold: 1})
	if !limiter.TryAcquire("flood", 10) || limiter.TryAcquire("flood", 1) {
		t.Error("expected one client to get exactly Capacity")
	}
	if !limiter.TryAcquire("a", 1) || limiter.TryAcquire("a", 1) || !limiter.TryAcquire("b", 1) || limiter.TryAcquire("c", 1) {
		t.Error("expected the reserve to admit one request each of two clients")
	}
}

func TestAcquireTimesOutAtMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter[int](Config{Capacity: 1, MaxWait: time.Second})
		startedAt := time.Now()
		if !limiter.Acquire(1, 1) || limiter.Acquire(1, 1) || time.Since(startedAt) != time.Second {
			t.Errorf("expected a refusal after 1s, got %s", time.Since(startedAt))
		}
	})
}

// A flood of 200 goroutines competes with 4 goroutines of another client, one of which has a large cost.
func TestFloodDoesNotStarveAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 16
		limiter := NewLimiter[string](Config{Capacity: capacity, MaxWait: 50 * time.Millisecond})
		var costInProgress, refusalCount, floodCount atomic.Int64
		var workers sync.WaitGroup
		endAt := time.Now().Add(time.Second)
		runWorker := func(key string, cost int) {
			for time.Now().Before(endAt) {
				if !limiter.Acquire(key, cost) {
					if key == "other" {
						refusalCount.Add(1)
					}
					continue
				}
				if total := costInProgress.Add(int64(cost)); total > capacity {
					t.Errorf("cost in progress is %d", total)
				}
				if key == "flood" {
					floodCount.Add(1)
				}
				time.Sleep(5*time.Millisecond + rand.N(10*time.Millisecond))
				costInProgress.Add(-int64(cost))
				limiter.Release(key, cost)
			}
		}
		for range 200 {
			workers.Go(func() { runWorker("flood", 1) })
		}
		for _, cost := range []int{1, 1, 1, 4} {
			workers.Go(func() { runWorker("other", cost) })
		}
		workers.Wait()
		if refusalCount.Load() != 0 || floodCount.Load() < 600 {
			t.Errorf("other client had %d refusals, flood completed %d requests", refusalCount.Load(), floodCount.Load())
		}
		if limiter.totalCost != 0 || len(limiter.costs) != 0 || len(limiter.queues) != 0 {
			t.Errorf("idle limiter keeps cost %d, %d clients, %d queues", limiter.totalCost, len(limiter.costs), len(limiter.queues))
		}
	})
}
