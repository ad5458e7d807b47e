package coordinator

import "time"

// maxHedgeQueueDelay is below the threshold of the read limit, so hedges are declined before first attempts are refused.
const maxHedgeQueueDelay = 10 * time.Millisecond

// ShouldDeclineHedge implements api.Operations. A minority of slow peers is a reason to hedge, so only a queue at nearly all counts.
func (c *Coordinator) ShouldDeclineHedge() bool {
	// The check sends the pings that keep the delay current.
	c.endpoint.CheckCongestion()
	if c.endpoint.GetCommonQueueDelay() <= maxHedgeQueueDelay {
		return false
	}
	c.endpoint.Counters.DeclinedHedges++
	return true
}
