package hedging

import (
	"math"
	"time"
)

// rateWindow is the time constant of a Rate.
const rateWindow = 3 * time.Second

// Rate is an exponentially decaying count of events.
type Rate struct {
	count     float64
	updatedAt time.Duration
}

// Add counts weight events at time now, and returns the events per second.
func (r *Rate) Add(now time.Duration, weight float64) float64 {
	r.count = r.count*math.Exp(-float64(now-r.updatedAt)/float64(rateWindow)) + weight
	r.updatedAt = now
	return r.count / rateWindow.Seconds()
}
