package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

const (
	// maxImpairedCount bounds the requests in progress on a node that loses requests to many peers. A flooded
	// node thus sends its clients elsewhere at once, and does not pass the flood on, multiplied by hedges.
	maxImpairedCount = 4
	// While reads exceed a target latency, a node admits minCongestedCount requests, plus as many as it has lately
	// completed in that time. By Little's law, more would only wait in the queues of the network and of its peers.
	minCongestedCount = 12
	// The target is maxLocalReadLatency, plus the round trips to the member, for the barrier, for the page and for the
	// value. It is above the target of the Go client's window, which sheds load at less cost than a refusal.
	maxLocalReadLatency = 200 * time.Millisecond
	roundTripsPerRead   = 4
)

// admission refuses requests that the rest of the cluster cannot serve now. The HTTP listener protects this
// node's own memory, and knows nothing of its peers. See journal/overload.md.
type admission struct {
	runningCount int
	successRate  hedging.Rate
}

func (a *admission) tryAdmit(c *Coordinator) bool {
	if a.runningCount >= maxImpairedCount && c.endpoint.IsImpaired() {
		return false
	}
	targetLatency := maxLocalReadLatency + roundTripsPerRead*c.endpoint.RoundTrip.GetBase()
	if a.runningCount >= minCongestedCount && c.groups.GetReadLatency() > targetLatency &&
		float64(a.runningCount-minCongestedCount) >= a.successRate.Add(c.endpoint.Clock.Now(), 0)*targetLatency.Seconds() {
		return false
	}
	a.runningCount++
	return true
}

func (a *admission) release(c *Coordinator, isSuccess bool) {
	if a.runningCount--; isSuccess {
		a.successRate.Add(c.endpoint.Clock.Now(), 1)
	}
}
