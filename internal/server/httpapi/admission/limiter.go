// Package admission divides a fixed capacity fairly among clients.
package admission

import (
	"slices"
	"sync"
	"time"
)

// Config sizes a Limiter. The unit of cost is the caller's choice, such as requests or bytes.
type Config struct {
	// Capacity is the total cost in progress. One client alone can use all of it.
	Capacity int
	// Reserve is additional capacity for clients that have less than ReserveThreshold in progress. It lets
	// them start at once while a flood of slow requests holds all of Capacity.
	Reserve, ReserveThreshold int
	// MaxWait is the timeout of Acquire.
	MaxWait time.Duration
	// IsMemoryShort, unless nil, divides Capacity by shortageDivisor while it returns true.
	IsMemoryShort func() bool
}

const shortageDivisor = 4

// Limiter is a weighted semaphore with max-min fairness: free capacity goes to the waiting client that has
// the least in progress. A waiter is a blocked goroutine, so the caller's limit on connections and streams
// bounds the queue.
type Limiter[Key comparable] struct {
	config Config

	mutex     sync.Mutex
	totalCost int
	costs     map[Key]int
	// queues has one entry for each client with a waiter, least recently served first.
	queues []*clientQueue[Key]
}

type clientQueue[Key comparable] struct {
	key Key
	// cost non-voting replicas Limiter.costs[key], so that choosing a client needs no map lookups.
	cost    int
	waiters []*waiter
}

type waiter struct {
	cost     int
	admitted chan struct{}
}

func (entry *waiter) awaitAdmission(maxWait time.Duration) {
	timer := time.NewTimer(maxWait)
	defer timer.Stop()
	select {
	case <-entry.admitted:
	case <-timer.C:
	}
}

func (entry *waiter) isAdmitted() bool {
	select {
	case <-entry.admitted:
		return true
	default:
		return false
	}
}

// NewLimiter returns an idle limiter.
func NewLimiter[Key comparable](config Config) *Limiter[Key] {
	return &Limiter[Key]{config: config, costs: make(map[Key]int)}
}

// TryAcquire is like Acquire, but never waits.
func (limiter *Limiter[Key]) TryAcquire(key Key, cost int) bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return len(limiter.queues) == 0 && limiter.tryCharge(key, cost)
}

// Acquire reports whether cost was charged to key within MaxWait. If so, the caller must Release it.
func (limiter *Limiter[Key]) Acquire(key Key, cost int) bool {
	return limiter.AcquireWithin(key, cost, limiter.config.MaxWait)
}

// AcquireWithin is like Acquire, with a timeout of its own.
func (limiter *Limiter[Key]) AcquireWithin(key Key, cost int, maxWait time.Duration) bool {
	if limiter.TryAcquire(key, cost) {
		return true
	}
	entry := &waiter{cost: cost, admitted: make(chan struct{})}
	limiter.enqueueWaiter(key, entry)
	entry.awaitAdmission(maxWait)
	return !limiter.removeWaiter(key, entry)
}

// Release returns all or part of the cost that key acquired.
func (limiter *Limiter[Key]) Release(key Key, cost int) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.totalCost -= cost
	remaining := addCost(limiter.costs, key, -cost)
	if index := limiter.findQueue(key); index >= 0 {
		limiter.queues[index].cost = remaining
	}
	limiter.admitWaiters()
}

func (limiter *Limiter[Key]) tryCharge(key Key, cost int) bool {
	capacity, current := limiter.config.Capacity, limiter.costs[key]
	if isShort := limiter.config.IsMemoryShort; isShort != nil && limiter.totalCost+cost > capacity/shortageDivisor && isShort() {
		capacity /= shortageDivisor
	}
	if current < limiter.config.ReserveThreshold {
		capacity += limiter.config.Reserve
	}
	if limiter.totalCost+cost > capacity {
		return false
	}
	limiter.totalCost += cost
	limiter.costs[key] = current + cost
	return true
}

func (limiter *Limiter[Key]) findQueue(key Key) int {
	return slices.IndexFunc(limiter.queues, func(queue *clientQueue[Key]) bool { return queue.key == key })
}

func (limiter *Limiter[Key]) enqueueWaiter(key Key, entry *waiter) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	index := limiter.findQueue(key)
	if index < 0 {
		index = len(limiter.queues)
		limiter.queues = append(limiter.queues, &clientQueue[Key]{key: key, cost: limiter.costs[key]})
	}
	limiter.queues[index].waiters = append(limiter.queues[index].waiters, entry)
	limiter.admitWaiters()
}

// removeWaiter returns false if entry has been admitted in the meantime.
func (limiter *Limiter[Key]) removeWaiter(key Key, entry *waiter) bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if entry.isAdmitted() {
		return false
	}
	index := limiter.findQueue(key)
	queue := limiter.queues[index]
	queue.waiters = slices.DeleteFunc(queue.waiters, func(other *waiter) bool { return other == entry })
	if len(queue.waiters) == 0 {
		limiter.queues = slices.Delete(limiter.queues, index, index+1)
	}
	limiter.admitWaiters()
	return true
}

// admitWaiters stops at the first waiter that does not fit, so small requests cannot starve a large one.
func (limiter *Limiter[Key]) admitWaiters() {
	for len(limiter.queues) > 0 {
		selected := 0
		for index, queue := range limiter.queues {
			if queue.cost < limiter.queues[selected].cost {
				selected = index
			}
		}
		queue := limiter.queues[selected]
		entry := queue.waiters[0]
		if !limiter.tryCharge(queue.key, entry.cost) {
			return
		}
		close(entry.admitted)
		queue.cost += entry.cost
		queue.waiters = queue.waiters[1:]
		limiter.queues = slices.Delete(limiter.queues, selected, selected+1)
		if len(queue.waiters) > 0 {
			limiter.queues = append(limiter.queues, queue)
		}
	}
}
