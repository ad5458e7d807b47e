package coordinator

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A budget holds one second of its rate. A client with under half of the activity of the median waiter may use
	// reserveFactor times that, so it does not wait behind a flood.
	reserveFactor = 1.5
	// While many nodes are busy, the budget does not apply to a client with up to exemptRequestRate requests a second.
	exemptRequestRate = 1
	maxBudgetWaiters  = 512
)

// forwardingBudget is a token bucket of the peer work that this node's clients cause, so that a flood stops here.
type forwardingBudget struct {
	forwardingRate
	spent     float64
	updatedAt time.Duration
	// activities counts only while the budget is half spent.
	activities clientActivities
	queue      waitQueue
}

func newForwardingBudget(endpoint *rpc.Endpoint, getNodeCount func() int, floor float64, selectRates rateSelector) *forwardingBudget {
	b := &forwardingBudget{activities: newClientActivities(), forwardingRate: forwardingRate{
		endpoint: endpoint, getNodeCount: getNodeCount, floor: floor, selectRates: selectRates,
		demand: hedging.Rate{Window: demandWindow}, firstDemand: hedging.Rate{Window: demandWindow},
	}}
	b.queue = waitQueue{clock: endpoint.Clock, tryCharge: b.tryChargeWaiter, refusalCount: &endpoint.Counters.BudgetRefusals}
	return b
}

// forwardingBudgets keeps small and large values apart.
type forwardingBudgets struct {
	// reads counts keys, and fetches counts the bytes of values above api.MaxAttachedValueSize.
	reads, fetches *forwardingBudget
}

func newForwardingBudgets(endpoint *rpc.Endpoint, getNodeCount func() int) forwardingBudgets {
	reads := newForwardingBudget(endpoint, getNodeCount, minReadRate, selectReadRates)
	fetches := newForwardingBudget(endpoint, getNodeCount, minFetchRate, selectFetchRates)
	rpc.Handle(endpoint, func(caller rpc.Caller, _ *wire.DemandRequest) {
		now := endpoint.Clock.Now()
		caller.Reply(&wire.Demand{
			ReadRate: uint64(reads.demand.Add(now, 0)), FirstReadRate: uint64(reads.firstDemand.Add(now, 0)),
			FetchRate: uint64(fetches.demand.Add(now, 0)), FirstFetchRate: uint64(fetches.firstDemand.Add(now, 0)),
		})
	})
	return forwardingBudgets{reads, fetches}
}

// chargeClient calls done once, possibly before it returns.
func (b *forwardingBudget) chargeClient(origin api.Origin, cost float64, deadline time.Duration, done func(isAdmitted bool)) {
	now := b.endpoint.Clock.Now()
	rate := b.refillBucket(now)
	isHalfSpent := b.spent > rate/2
	if !origin.IsRepeat {
		b.firstDemand.Add(now, cost)
	}
	b.recordDemand(now, cost, isHalfSpent)
	var activity, limit float64
	if isHalfSpent {
		activity = b.activities.recordRequest(origin.Client, now, cost)
	}
	if waiters := b.queue.waiters; now < b.widespreadUntil && activity <= exemptRequestRate*cost {
		limit = math.Inf(1)
	} else if len(waiters) == 0 {
		limit = rate
	} else if activity < waiters[len(waiters)/2].activity/2 {
		limit = reserveFactor * rate
	}
	if b.spent < limit {
		b.spent += cost
		done(true)
		return
	}
	// During a surge, only the listener's limit on reads in progress bounds the waiters.
	if b.queue.addWaiter(activity, cost, deadline, done); len(b.queue.waiters) > maxBudgetWaiters && now >= b.surgeUntil {
		b.queue.refuseLastWaiter()
	}
}

func (b *forwardingBudget) refillBucket(now time.Duration) (rate float64) {
	if rate = b.getRate(now); now > b.updatedAt {
		b.spent, b.updatedAt = max(min(b.spent, reserveFactor*rate)-rate*(now-b.updatedAt).Seconds(), 0), now
	}
	return rate
}

func (b *forwardingBudget) tryChargeWaiter(cost float64) bool {
	now := b.endpoint.Clock.Now()
	rate := b.refillBucket(now)
	if b.spent >= rate {
		b.recordDemand(now, 0, true)
		return false
	}
	b.spent += cost
	return true
}
