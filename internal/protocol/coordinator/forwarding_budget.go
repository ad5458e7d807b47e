package coordinator

import (
	"slices"
	"sort"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A budget holds one second of its rate. A client with under half of the activity of the median waiter may use
	// reserveFactor times that, so it does not wait behind a flood.
	reserveFactor = 1.5
	// maxBudgetWait covers a survey, and slows a sequential client down instead of failing it.
	maxBudgetWait     = 500 * time.Millisecond
	maxBudgetWaiters  = 512
	maxTrackedClients = 8192
	dequeueInterval   = 10 * time.Millisecond
)

// forwardingBudget is a token bucket of the peer work that this node's clients cause, so that a flood stops here. Requests
// above it wait, and the client address with the fewest recent requests goes first. Refused requests count too, because
// equal shares would give a flood from 500 addresses nearly everything.
type forwardingBudget struct {
	forwardingRate
	spent     float64
	updatedAt time.Duration
	// activities counts each client's requests while the budget is half spent.
	activities *simplelru.LRU[uint64, hedging.Rate]
	// waiters is sorted by activity, and then from the newest to the oldest.
	waiters     []*budgetWaiter
	isScheduled bool
}

type budgetWaiter struct {
	activity, cost float64
	expiresAt      time.Duration
	done           func(isAdmitted bool)
}

func newForwardingBudget(endpoint *rpc.Endpoint, getNodeCount func() int, floor float64, selectRate func(*wire.Demand) float64) *forwardingBudget {
	// NewLRU fails only for a size that is not positive.
	activities, _ := simplelru.NewLRU[uint64, hedging.Rate](maxTrackedClients, nil)
	return &forwardingBudget{activities: activities, forwardingRate: forwardingRate{
		endpoint: endpoint, getNodeCount: getNodeCount, floor: floor, selectRate: selectRate, demand: hedging.Rate{Window: demandWindow},
	}}
}

// forwardingBudgets keeps small and large values apart.
type forwardingBudgets struct {
	// reads counts keys, and fetches counts the bytes of values above api.MaxAttachedValueSize.
	reads, fetches *forwardingBudget
}

func newForwardingBudgets(endpoint *rpc.Endpoint, getNodeCount func() int) forwardingBudgets {
	reads := newForwardingBudget(endpoint, getNodeCount, minReadRate, selectReadRate)
	fetches := newForwardingBudget(endpoint, getNodeCount, minFetchRate, selectFetchRate)
	rpc.Handle(endpoint, func(caller rpc.Caller, _ *wire.DemandRequest) {
		now := endpoint.Clock.Now()
		caller.Reply(&wire.Demand{ReadRate: uint64(reads.demand.Add(now, 0)), FetchRate: uint64(fetches.demand.Add(now, 0))})
	})
	return forwardingBudgets{reads, fetches}
}

// chargeClient calls done once, possibly before it returns. It waits for at most half of the time until deadline.
func (b *forwardingBudget) chargeClient(client uint64, cost float64, deadline time.Duration, done func(isAdmitted bool)) {
	now := b.endpoint.Clock.Now()
	rate := b.refillBucket(now)
	isHalfSpent := b.spent > rate/2
	b.recordDemand(now, cost, isHalfSpent)
	var activity float64
	if isHalfSpent {
		requests, _ := b.activities.Get(client)
		activity = requests.Add(now, cost)
		b.activities.Add(client, requests)
	}
	if len(b.waiters) == 0 && b.spent < rate || len(b.waiters) > 0 && activity < b.waiters[len(b.waiters)/2].activity/2 && b.spent < reserveFactor*rate {
		b.spent += cost
		done(true)
		return
	}
	index := sort.Search(len(b.waiters), func(index int) bool { return b.waiters[index].activity >= activity })
	b.waiters = slices.Insert(b.waiters, index, &budgetWaiter{activity, cost, now + min(maxBudgetWait, (deadline-now)/2), done})
	b.scheduleDequeue()
	// During a surge, only the listener's limit on reads in progress bounds the waiters.
	if lastIndex := len(b.waiters) - 1; lastIndex >= maxBudgetWaiters && now >= b.surgeUntil {
		evicted := b.waiters[lastIndex]
		b.waiters = slices.Delete(b.waiters, lastIndex, lastIndex+1)
		b.refuseWaiter(evicted)
	}
}

func (b *forwardingBudget) refillBucket(now time.Duration) (rate float64) {
	if rate = b.getRate(now); now > b.updatedAt {
		b.spent, b.updatedAt = max(min(b.spent, reserveFactor*rate)-rate*(now-b.updatedAt).Seconds(), 0), now
	}
	return rate
}

func (b *forwardingBudget) scheduleDequeue() {
	if !b.isScheduled && len(b.waiters) > 0 {
		b.isScheduled = true
		b.endpoint.Clock.RunAfter(dequeueInterval, b.dequeueWaiters)
	}
}

func (b *forwardingBudget) dequeueWaiters() {
	now := b.endpoint.Clock.Now()
	rate := b.refillBucket(now)
	b.recordDemand(now, 0, true)
	var admitted, expired []*budgetWaiter
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *budgetWaiter) bool {
		switch {
		case now >= waiter.expiresAt:
			expired = append(expired, waiter)
		case b.spent < rate:
			b.spent += waiter.cost
			admitted = append(admitted, waiter)
		default:
			return false
		}
		return true
	})
	b.isScheduled = false
	b.scheduleDequeue()
	for _, waiter := range admitted {
		waiter.done(true)
	}
	for _, waiter := range expired {
		b.refuseWaiter(waiter)
	}
}

func (b *forwardingBudget) refuseWaiter(waiter *budgetWaiter) {
	b.endpoint.Counters.BudgetRefusals++
	waiter.done(false)
}
