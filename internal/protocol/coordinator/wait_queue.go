package coordinator

import (
	"slices"
	"sort"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

const (
	// A request waits for at most the time until its deadline divided by waitDivisor. That covers a survey or a burst,
	// and slows a sequential client down instead of failing it.
	waitDivisor       = 3
	maxTrackedClients = 8192
	pollInterval      = 10 * time.Millisecond
)

// clientActivities counts the recent requests of client addresses.
type clientActivities struct {
	rates *simplelru.LRU[uint64, hedging.Rate]
}

func newClientActivities() clientActivities {
	// NewLRU fails only for a size that is not positive.
	rates, _ := simplelru.NewLRU[uint64, hedging.Rate](maxTrackedClients, nil)
	return clientActivities{rates}
}

func (a clientActivities) recordRequest(client uint64, now time.Duration, cost float64) (activity float64) {
	rate, _ := a.rates.Get(client)
	activity = rate.Add(now, cost)
	a.rates.Add(client, rate)
	return activity
}

type waiter struct {
	activity, cost float64
	expiresAt      time.Duration
	done           func(isAdmitted bool)
}

// waitQueue holds the requests above a limit. The least active client goes first. Its refused requests count too,
// because equal shares would give a flood from 500 addresses nearly everything. Among equals the newest request goes
// first, whose client has not asked another node yet.
type waitQueue struct {
	clock env.Clock
	// tryCharge reports whether the limit admits cost now.
	tryCharge    func(cost float64) bool
	refusalCount *uint64
	waiters      []*waiter
	isScheduled  bool
}

func (q *waitQueue) addWaiter(activity, cost float64, deadline time.Duration, done func(isAdmitted bool)) {
	now := q.clock.Now()
	index := sort.Search(len(q.waiters), func(index int) bool { return q.waiters[index].activity >= activity })
	q.waiters = slices.Insert(q.waiters, index, &waiter{activity, cost, now + (deadline-now)/waitDivisor, done})
	q.schedulePoll()
}

func (q *waitQueue) schedulePoll() {
	if !q.isScheduled && len(q.waiters) > 0 {
		q.isScheduled = true
		q.clock.RunAfter(pollInterval, q.pollWaiters)
	}
}

func (q *waitQueue) pollWaiters() {
	now := q.clock.Now()
	var expired []*waiter
	q.waiters = slices.DeleteFunc(q.waiters, func(entry *waiter) bool {
		if now >= entry.expiresAt {
			expired = append(expired, entry)
		}
		return now >= entry.expiresAt
	})
	for _, entry := range expired {
		q.refuseRequest(entry.done)
	}
	for len(q.waiters) > 0 && q.tryCharge(q.waiters[0].cost) {
		first := q.waiters[0]
		q.waiters[0], q.waiters = nil, q.waiters[1:]
		first.done(true)
	}
	q.isScheduled = false
	q.schedulePoll()
}

func (q *waitQueue) refuseLastWaiter() {
	lastIndex := len(q.waiters) - 1
	last := q.waiters[lastIndex]
	q.waiters = slices.Delete(q.waiters, lastIndex, lastIndex+1)
	q.refuseRequest(last.done)
}

func (q *waitQueue) refuseRequest(done func(isAdmitted bool)) {
	*q.refusalCount++
	done(false)
}
