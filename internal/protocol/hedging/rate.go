package hedging

import (
	"cmp"
	"math"
	"time"
)

// rateWindow is the default time constant of a Rate.
const rateWindow = 3 * time.Second

// Rate is an exponentially decaying count of events.
type Rate struct {
	// Window, unless zero, replaces rateWindow.
	Window    time.Duration
	count     float64
	updatedAt time.Duration
}

// Add counts weight events at time now, and returns the events per second.
func (r *Rate) Add(now time.Duration, weight float64) float64 {
	window := cmp.Or(r.Window, rateWindow)
	if now != r.updatedAt {
		r.count *= math.Exp(-float64(now-r.updatedAt) / float64(window))
	}
	r.count, r.updatedAt = r.count+weight, now
	return r.count / window.Seconds()
}
