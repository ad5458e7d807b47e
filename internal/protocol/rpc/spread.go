package rpc

import "time"

// spreadPerNode keeps what all nodes together start in one GetSpreadInterval to 200 requests a second.
const spreadPerNode = 5 * time.Millisecond

// GetSpreadInterval returns the interval of a request that every node may send to the same group at the same time. It
// grows with the roster, so the rate at that group does not.
func (e *Endpoint) GetSpreadInterval() time.Duration {
	return time.Duration(e.GetRosterSize()) * spreadPerNode
}

// DrawRetryDelay returns the delay after failureCount consecutive failures of such a request. It is minDelay and
// a random part, whose limit doubles with each failure up to GetSpreadInterval.
func (e *Endpoint) DrawRetryDelay(minDelay time.Duration, failureCount int) time.Duration {
	const maxDoublingCount = 16
	return minDelay + e.DrawDuration(min(minDelay<<min(failureCount-1, maxDoublingCount), e.GetSpreadInterval()))
}
