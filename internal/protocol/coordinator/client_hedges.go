package coordinator

import "time"

// maxHedgeQueueDelay is below the threshold of the read limit, so hedges are declined before first attempts are refused.
const maxHedgeQueueDelay = 10 * time.Millisecond

// ShouldDeclineHedge implements api.Operations.
func (c *Coordinator) ShouldDeclineHedge() bool {
	if !c.endpoint.CheckCongestion() && c.endpoint.GetQueueDelay() <= maxHedgeQueueDelay {
		return false
	}
	c.endpoint.Counters.DeclinedHedges++
	return true
}
