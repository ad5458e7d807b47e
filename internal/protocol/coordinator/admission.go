package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
)

const (
	// maxImpairedCount bounds the requests in progress on a node that loses requests to many peers. It thus sends
	// its clients elsewhere at once, and does not multiply their requests by hedges.
	maxImpairedCount = 4
	// minCongestedCount requests are always admitted, so their latency shows when the congestion ends.
	minCongestedCount = 12
)

// admission limits one class of requests while the rest of the cluster is too slow for it. While their mean latency
// exceeds the target, it admits as many at a time as it has lately completed within the target. By Little's law, more would
// only wait in the queues of peers. Only successes give samples, so a shard that is down does not look like congestion.
type admission struct {
	endpoint *rpc.Endpoint
	// The target is localLatency plus roundTripCount round trips without queueing.
	localLatency   time.Duration
	roundTripCount int
	latency        hedging.Latency
	successRate    hedging.Rate
	runningCount   int
}

func newAdmission(endpoint *rpc.Endpoint, localLatency time.Duration, roundTripCount int) *admission {
	return &admission{endpoint: endpoint, localLatency: localLatency, roundTripCount: roundTripCount, latency: hedging.Latency{Maximum: WriteTimeout}}
}

// admissions has a class for each kind of request whose latency has causes of its own.
type admissions struct {
	reads, smallWrites, largeWrites *admission
}

func newAdmissions(endpoint *rpc.Endpoint) admissions {
	return admissions{
		reads:       newAdmission(endpoint, 200*time.Millisecond, 4),
		smallWrites: newAdmission(endpoint, 750*time.Millisecond, 6),
		largeWrites: newAdmission(endpoint, 2*time.Second, 8),
	}
}

func (a admissions) selectWriteClass(valueSize int) *admission {
	if valueSize > api.MaxAttachedValueSize {
		return a.largeWrites
	}
	return a.smallWrites
}

// tryAdmit must be followed by releaseSlot if it admits the request.
func (a *admission) tryAdmit() (admittedAt time.Duration, isAdmitted bool) {
	now := a.endpoint.Clock.Now()
	target := a.localLatency + time.Duration(a.roundTripCount)*a.endpoint.RoundTrip.GetBase()
	if a.runningCount >= maxImpairedCount && a.endpoint.IsImpaired() ||
		a.latency.GetMean() > target && float64(a.runningCount) >= max(minCongestedCount, a.successRate.Add(now, 0)*target.Seconds()) {
		a.endpoint.Counters.CongestionRefusals++
		return 0, false
	}
	a.runningCount++
	return now, true
}

func (a *admission) releaseSlot(admittedAt time.Duration, isSuccess bool) {
	if a.runningCount--; isSuccess {
		now := a.endpoint.Clock.Now()
		a.successRate.Add(now, 1)
		a.latency.Observe(now - admittedAt)
	}
}
