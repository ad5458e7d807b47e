package admission

import "testing"

func TestMemoryShortageLowersTheCapacityUntilItEnds(t *testing.T) {
	var isShort bool
	isMemoryShort := func() bool { return isShort }
	limiter, pool := NewLimiter[int](Config{Capacity: 16, IsMemoryShort: isMemoryShort}), NewPool[int, int](16)
	pool.IsMemoryShort = isMemoryShort
	for name, tryAcquire := range map[string]func(client int) bool{
		"Limiter": func(client int) bool { return limiter.TryAcquire(client, 1) },
		"Pool":    func(client int) bool { return pool.Acquire(client, client, 1, 0) },
	} {
		count := 0
		for _, expected := range []int{4, 16} {
			for isShort = expected == 4; tryAcquire(count); {
				count++
			}
			if count != expected {
				t.Errorf("%s admitted %d requests with isShort %t, expected %d", name, count, isShort, expected)
			}
		}
	}
}
