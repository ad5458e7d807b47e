package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestGroupsThatNeverFinishLeaveCapacityForOthers(t *testing.T) {
	for _, clientCount := range []int{1, 10000} {
		for _, groupCount := range []int{1, 2, 8} {
			pool := NewPool[int, int](1024)
			for index := range 10000 {
				pool.Acquire(index%clientCount, index%groupCount, 1, 0)
			}
			if !pool.Acquire(0, groupCount, 32, 0) {
				t.Errorf("%d clients of %d groups exclude another group", clientCount, groupCount)
			}
		}
	}
}

func TestClientThatNeverFinishesLeavesCapacityInItsGroup(t *testing.T) {
	pool, count := NewPool[string, int](900), 0
	for pool.Acquire("flood", 1, 1, 0) {
		count++
	}
	if count != 300 || !pool.Acquire("other", 1, 100, 0) {
		t.Errorf("expected the first client to get 300 and the second to be admitted; the first got %d", count)
	}
}

func TestPoolAdmitsWaitersAndForgetsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool[int, int](30)
		var workers sync.WaitGroup
		for range 100 {
			workers.Go(func() {
				if !pool.Acquire(1, 1, 1, time.Second) {
					t.Error("a waiter timed out")
					return
				}
				time.Sleep(100 * time.Millisecond)
				pool.Release(1, 1, 1)
			})
		}
		synctest.Wait()
		if pool.Acquire(1, 1, 1, 50*time.Millisecond) {
			t.Error("expected a timeout before the first release")
		}
		workers.Wait()
		if pool.freeCost != 30 || len(pool.clientCosts)+len(pool.groupCosts)+pool.waiters.Len() != 0 {
			t.Errorf("the idle pool has freeCost %d and %d waiters", pool.freeCost, pool.waiters.Len())
		}
	})
}
