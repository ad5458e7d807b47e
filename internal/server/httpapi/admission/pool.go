package admission

import (
	"container/list"
	"sync"
	"time"
)

// maxSkippedWaiters bounds the work of one Release.
const maxSkippedWaiters = 8

// Pool is a weighted semaphore that is fair in two dimensions, such as client and shard. It admits a request only
// while its client and its group together hold no more than what stays free. So one client can use half of the
// capacity, or a third within one group, and n clients or groups that never finish leave at least 1/(n+1) of it free.
type Pool[Client, Group comparable] struct {
	// IsMemoryShort, unless nil, divides the capacity by shortageDivisor while it returns true.
	IsMemoryShort func() bool

	mutex       sync.Mutex
	capacity    int
	freeCost    int
	clientCosts map[Client]int
	groupCosts  map[Group]int
	// waiters holds values of type *poolWaiter.
	waiters list.List
}

type poolWaiter[Client, Group comparable] struct {
	waiter
	client Client
	group  Group
}

// NewPool returns an idle pool.
func NewPool[Client, Group comparable](capacity int) *Pool[Client, Group] {
	return &Pool[Client, Group]{capacity: capacity, freeCost: capacity, clientCosts: make(map[Client]int), groupCosts: make(map[Group]int)}
}

// Acquire reports whether cost was charged within maxWait. If so, the caller must Release it.
func (pool *Pool[Client, Group]) Acquire(client Client, group Group, cost int, maxWait time.Duration) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if isCharged := pool.tryCharge(client, group, cost); isCharged || maxWait <= 0 {
		return isCharged
	}
	entry := &poolWaiter[Client, Group]{waiter{cost: cost, admitted: make(chan struct{})}, client, group}
	element := pool.waiters.PushBack(entry)
	pool.mutex.Unlock()
	entry.awaitAdmission(maxWait)
	pool.mutex.Lock()
	pool.waiters.Remove(element)
	return entry.isAdmitted()
}

// Release returns a cost that Acquire has charged. It never blocks for long, so an event loop may call it.
func (pool *Pool[Client, Group]) Release(client Client, group Group, cost int) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.charge(client, group, -cost)
	for skippedCount := 0; skippedCount < min(maxSkippedWaiters, pool.waiters.Len()); {
		element := pool.waiters.Front()
		if entry := element.Value.(*poolWaiter[Client, Group]); pool.tryCharge(entry.client, entry.group, entry.cost) {
			pool.waiters.Remove(element)
			close(entry.admitted)
		} else {
			pool.waiters.MoveToBack(element)
			skippedCount++
		}
	}
}

func (pool *Pool[Client, Group]) tryCharge(client Client, group Group, cost int) bool {
	remaining := pool.freeCost - pool.clientCosts[client] - pool.groupCosts[group] - cost
	if remaining < 0 || pool.IsMemoryShort != nil && remaining < pool.capacity-pool.capacity/shortageDivisor && pool.IsMemoryShort() {
		return false
	}
	pool.charge(client, group, cost)
	return true
}

func (pool *Pool[Client, Group]) charge(client Client, group Group, cost int) {
	pool.freeCost -= cost
	addCost(pool.clientCosts, client, cost)
	addCost(pool.groupCosts, group, cost)
}

// addCost returns the new cost of key, and keeps no entry for a cost of zero.
func addCost[Key comparable](costs map[Key]int, key Key, cost int) int {
	sum := costs[key] + cost
	if sum == 0 {
		delete(costs, key)
	} else {
		costs[key] = sum
	}
	return sum
}
