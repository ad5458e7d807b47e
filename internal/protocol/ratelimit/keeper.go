package ratelimit

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// retrySpacing separates the retries of the requesters that a keeper has refused. So it refuses at most 200 retries
// a second, at any number of nodes.
const retrySpacing = 5 * time.Millisecond

// burstSeconds is the capacity of a bucket. It exceeds a client's wait after a refusal, which would otherwise lose permits.
const burstSeconds = 2

// keeper grants the permits of one bucket.
type keeper struct {
	// earlier asks the keepers that precede this one.
	earlier *requester
	// areEarlierSilent is set from a timeout of earlier until its next answer, for which isProbing waits.
	areEarlierSilent, isProbing bool
	// spentCount is the number of permits that the bucket lacked at updatedAt.
	spentCount float64
	updatedAt  time.Duration
	// lastRetryAt is the end of the delay of the last refusal, apart from the wait for a permit.
	lastRetryAt time.Duration
}

func newKeeper(endpoint *rpc.Endpoint, bucket uint64, rate uint32) *keeper {
	k := &keeper{earlier: newRequester(endpoint, bucket, rate)}
	k.earlier.isForwarding = true
	return k
}

func (k *keeper) grantPermits(caller rpc.Caller, request *wire.PermitRequest) {
	clock := k.earlier.endpoint.Clock
	reply := func(count uint32, nextPermitAt time.Duration) {
		grant := &wire.PermitGrant{Count: count}
		if now := clock.Now(); count < request.Count {
			k.lastRetryAt = max(k.lastRetryAt, now) + retrySpacing
			grant.RetryDelay = max(k.lastRetryAt, nextPermitAt) - now
		}
		caller.Reply(grant)
	}
	if len(request.EarlierKeepers) == 0 {
		reply(k.takeOwnPermits(request.Count, clock.Now()))
		return
	}
	if k.earlier.keepers = request.EarlierKeepers; k.areEarlierSilent {
		k.probeEarlierKeepers()
		reply(k.takeOwnPermits(request.Count, clock.Now()))
		return
	}
	k.earlier.requestPermits(request.Count, func(count uint32, err error) {
		if k.areEarlierSilent = err != nil; k.areEarlierSilent {
			reply(k.takeOwnPermits(request.Count, clock.Now()))
		} else {
			reply(count, k.earlier.retryAt)
		}
	})
}

func (k *keeper) probeEarlierKeepers() {
	if !k.isProbing {
		k.isProbing = true
		k.earlier.requestPermits(0, func(_ uint32, err error) { k.isProbing, k.areEarlierSilent = false, err != nil })
	}
}

// takeOwnPermits also returns the time at which the bucket has a permit again.
func (k *keeper) takeOwnPermits(count uint32, now time.Duration) (takenCount uint32, nextPermitAt time.Duration) {
	rate := float64(k.earlier.rate)
	k.spentCount, k.updatedAt = max(0, k.spentCount-rate*(now-k.updatedAt).Seconds()), now
	takenCount = min(count, uint32(min(burstSeconds*rate-k.spentCount, math.MaxUint32)))
	k.spentCount += float64(takenCount)
	return takenCount, now + time.Duration((k.spentCount+1-burstSeconds*rate)/rate*float64(time.Second))
}
