package rpc

import (
	"math"
	"time"
)

// Latency estimates how long an operation takes, as TCP estimates a round trip (RFC 6298).
type Latency struct {
	// Minimum and Maximum clamp the timeout.
	Minimum, Maximum time.Duration
	mean, deviation  time.Duration
	// base is the least mean, raised by baseDrift for each later sample so that it follows a change of route.
	base        time.Duration
	sampleCount uint64
}

const (
	baseDrift = 10 * time.Microsecond
	// warmUpSampleCount is the number of samples in which the mean rises from zero to its value.
	warmUpSampleCount = 32
)

// Observe adds a sample.
func (l *Latency) Observe(sample time.Duration) {
	difference := min(sample, l.Maximum) - l.mean
	l.mean += difference / 8
	l.deviation += (difference.Abs() - l.deviation) / 8
	if l.sampleCount++; l.sampleCount <= warmUpSampleCount {
		l.base = l.mean
	}
	l.base = min(l.base+baseDrift, l.mean)
}

// GetBase returns the part of the mean that is distance, as opposed to time in queues.
func (l *Latency) GetBase() time.Duration { return l.base }

// GetMean returns the smoothed mean.
func (l *Latency) GetMean() time.Duration { return l.mean }

// GetTimeout returns a duration that few operations exceed.
func (l *Latency) GetTimeout() time.Duration {
	return min(max(l.mean+4*l.deviation, l.Minimum), l.Maximum)
}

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
