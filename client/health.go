package client

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// An endpoint that fails is avoided for minAvoidDuration, doubled at most maxAvoidDoublings times.
	minAvoidDuration  = time.Second
	maxAvoidDoublings = 2
	// With more endpoints each is drawn less often, so those times are multiplied by one for each
	// endpointsPerAvoidFactor, up to maxAvoidFactor.
	endpointsPerAvoidFactor, maxAvoidFactor = 256, 8
	// maxRetryAfter limits how long one response can exclude an endpoint.
	maxRetryAfter = 10 * time.Second
	// sampleCount is the number of random draws for one attempt. It is also the greatest factor by which
	// avoiding other endpoints can raise an endpoint's share of first attempts.
	sampleCount = 8
	// choiceCount is the number of loaded endpoints of which an attempt takes the least loaded. A purely random choice
	// would grow each endpoint's pool to its largest coincidence of attempts.
	choiceCount = 3
)

// health is what a client remembers about one endpoint. It is advisory, so its fields change separately.
type health struct {
	// avoidUntil is nil while the endpoint is not suspected.
	avoidUntil   atomic.Pointer[time.Time]
	failureCount atomic.Int32
	// endpointCount is the length of the client's list of endpoints.
	endpointCount atomic.Int64
	// The ends of Retry-After are separate, because a limit on a token's writes says nothing about reads.
	readsBusyUntil, writesBusyUntil atomic.Pointer[time.Time]
}

// recordFailure suspects the endpoint. Failures within one period of avoidance count once.
func (health *health) recordFailure(now time.Time) {
	if !isPending(&health.avoidUntil, now) {
		health.extendAvoidance(health.avoidUntil.Load(), now)
	}
}

func (health *health) extendAvoidance(previous *time.Time, now time.Time) bool {
	doublings := health.failureCount.Load()
	factor := min(max(health.endpointCount.Load()/endpointsPerAvoidFactor, 1), maxAvoidFactor)
	until := now.Add(addJitter(time.Duration(factor) * minAvoidDuration << doublings))
	if !health.avoidUntil.CompareAndSwap(previous, &until) {
		return false
	}
	health.failureCount.Store(min(doublings+1, maxAvoidDoublings))
	return true
}

// recordSuccess ends the suspicion. The failure count only decays, so an endpoint that loses most of its
// packets is avoided for longer than one that failed once.
func (health *health) recordSuccess() {
	if health.isSuspected() {
		health.avoidUntil.Store(nil)
	}
	if count := health.failureCount.Load(); count > 0 {
		health.failureCount.CompareAndSwap(count, count-1)
	}
}

func (health *health) isSuspected() bool { return health.avoidUntil.Load() != nil }

// admitProbe admits one attempt once a period of avoidance has ended, and starts the next period, which a prompt
// reply ends.
func (health *health) admitProbe(now time.Time) bool {
	until := health.avoidUntil.Load()
	return until == nil || (!now.Before(*until) && health.extendAvoidance(until, now))
}

func (health *health) getBusyUntil(request *request) *atomic.Pointer[time.Time] {
	if request.needsToken {
		return &health.writesBusyUntil
	}
	return &health.readsBusyUntil
}

// isBusy reports that the endpoint is within a Retry-After that applies to request.
func (health *health) isBusy(request *request, now time.Time) bool {
	return isPending(health.getBusyUntil(request), now)
}

func isPending(instant *atomic.Pointer[time.Time], now time.Time) bool {
	until := instant.Load()
	return until != nil && now.Before(*until)
}

// getLoad ranks an endpoint by its Retry-After, and then by its attempts in progress, to which the need of a
// further connection adds one. Retry-After does not exclude it: if many nodes refuse, that would overload the others too.
func (endpoint *endpoint) getLoad(request *request, now time.Time) int {
	load := endpoint.pool.PendingRequests()
	if load > 0 && load >= endpoint.pool.ConnsCount() {
		load++
	}
	if endpoint.isBusy(request, now) {
		load += maxConnections
	}
	return load
}

// pickEndpoint returns a random eligible endpoint, preferably one that is neither suspected nor loaded, or nil.
func pickEndpoint(endpoints []*endpoint, request *request, now time.Time, isEligible func(*endpoint) bool) *endpoint {
	var suspected, leastLoaded *endpoint
	var leastLoad int
	for drawCount, loadedCount := 0, 0; drawCount < sampleCount && loadedCount < choiceCount; drawCount++ {
		switch candidate := endpoints[rand.IntN(len(endpoints))]; {
		case !isEligible(candidate):
		case candidate.isSuspected():
			if !candidate.isBusy(request, now) && candidate.admitProbe(now) {
				return candidate
			}
			suspected = candidate
		default:
			load := candidate.getLoad(request, now)
			if load == 0 {
				return candidate
			}
			if loadedCount++; leastLoaded == nil || load < leastLoad {
				leastLoaded, leastLoad = candidate, load
			}
		}
	}
	if selected := cmp.Or(leastLoaded, suspected); selected != nil {
		return selected
	}
	offset := rand.IntN(len(endpoints))
	for index := range endpoints {
		if candidate := endpoints[(offset+index)%len(endpoints)]; isEligible(candidate) {
			return candidate
		}
	}
	return nil
}
