package ratelimit

import (
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// minHedgeDelay is long, because both a request and its hedge may take permits.
const minHedgeDelay = 150 * time.Millisecond

// requester asks the keepers of one bucket. It has one request in progress, and none during a refusal's delay, so
// the rate of a node's clients does not reach a keeper.
type requester struct {
	endpoint *rpc.Endpoint
	bucket   uint64
	rate     uint32
	keepers  []wire.NodeID
	// roster is the source of keepers, unless isForwarding.
	roster *directory.Roster
	// isForwarding is set for the requester of a keeper. It gives up after one pass over keepers and one repeat.
	isForwarding bool
	// preferredIndex is that of the keeper that answered last.
	preferredIndex int
	retryAt        time.Duration
	batcher        rpc.Batcher[permitWaiter]
}

type permitWaiter struct {
	count uint32
	done  func(grantedCount uint32, err error)
}

func newRequester(endpoint *rpc.Endpoint, bucket uint64, rate uint32) *requester {
	r := &requester{endpoint: endpoint, bucket: bucket, rate: rate}
	r.batcher = rpc.Batcher[permitWaiter]{Clock: endpoint.Clock, MaxRunning: 1, RunBatch: r.requestForBatch}
	return r
}

// requestPermits passes up to count permits to done, or api.ErrUnavailable if no keeper answers.
func (r *requester) requestPermits(count uint32, done func(grantedCount uint32, err error)) {
	r.batcher.Add(permitWaiter{count, done})
}

func (r *requester) requestForBatch(waiters []permitWaiter) {
	clock := r.endpoint.Clock
	distribute := func(remainingCount uint32, err error) {
		r.batcher.FinishBatch()
		for _, waiter := range waiters {
			count := min(waiter.count, remainingCount)
			remainingCount -= count
			waiter.done(count, err)
		}
	}
	if clock.Now() < r.retryAt || len(r.keepers) == 0 {
		distribute(0, nil)
		return
	}
	var totalCount uint64
	for _, waiter := range waiters {
		totalCount += uint64(waiter.count)
	}
	keepers, candidates := r.keepers, r.endpoint.OrderCandidates(r.keepers, r.preferredIndex)
	race := &rpc.Race{
		Class: wire.ClassWrite, Delay: minHedgeDelay + r.endpoint.RoundTrip.Excess.GetTimeout(), Deadline: clock.Now() + permitTimeout,
		OnTimeout: func() { distribute(0, api.ErrUnavailable) },
	}
	race.RunRound = func(round int) {
		if r.isForwarding && round > len(keepers) {
			race.Cancel()
			race.OnTimeout()
			return
		}
		index := slices.Index(keepers, candidates[round%len(candidates)])
		request := &wire.PermitRequest{Bucket: r.bucket, Rate: r.rate, Count: uint32(min(totalCount, math.MaxUint32)), EarlierKeepers: keepers[:index]}
		race.Call(keepers[index], request, func(reply wire.Value) {
			if grant, isGrant := reply.(*wire.PermitGrant); isGrant {
				race.Finish()
				r.preferredIndex, r.retryAt = index, clock.Now()+grant.RetryDelay
				distribute(grant.Count, nil)
			}
		})
	}
	r.endpoint.StartRace(race)
}
