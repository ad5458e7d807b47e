// Package hedging decides when a request is repeated, and to which node. Latency, Limiter, Schedule and Suspicion serve
// both nodes and clients. Selector and Call combine them into the policy of a client, which sdk/js/src/hedging mirrors.
//
// Times are offsets of a monotonic clock. No type is safe for concurrent use. journal/client-policy.md has the gain of each rule.
package hedging

import "time"

const (
	// smoothingSampleCount is the number of samples over which the mean and the deviation are averaged.
	smoothingSampleCount = 8
	baseDrift            = 10 * time.Microsecond
)

// Latency estimates how long an operation takes, as TCP estimates a round trip (RFC 6298).
type Latency struct {
	// Initial is the timeout before the first sample. Minimum and Maximum clamp every timeout.
	Initial, Minimum, Maximum time.Duration
	// DeviationCount is the number of mean deviations by which the timeout exceeds the mean.
	DeviationCount  int
	mean, deviation time.Duration
	// base is the least mean, raised by baseDrift for each later sample so that it follows a change of route.
	base        time.Duration
	sampleCount int
}

// Observe adds a sample.
func (l *Latency) Observe(sample time.Duration) {
	sample = min(sample, l.Maximum)
	if l.sampleCount = min(l.sampleCount+1, smoothingSampleCount); l.sampleCount == 1 {
		l.mean, l.deviation, l.base = sample, sample/4, sample
		return
	}
	difference := sample - l.mean
	l.mean += difference / time.Duration(l.sampleCount)
	l.deviation += (difference.Abs() - l.deviation) / time.Duration(l.sampleCount)
	if l.base = min(l.base+baseDrift, l.mean); l.sampleCount < smoothingSampleCount {
		l.base = l.mean
	}
}

// LimitMean lowers the mean to limit if it is greater, and the deviation in proportion.
func (l *Latency) LimitMean(limit time.Duration) {
	if l.mean > limit {
		l.mean, l.deviation = limit, time.Duration(float64(l.deviation)*float64(limit)/float64(l.mean))
	}
}

// GetBase returns the part of the mean that is distance, as opposed to time in queues.
func (l *Latency) GetBase() time.Duration { return l.base }

// GetMean returns the smoothed mean.
func (l *Latency) GetMean() time.Duration { return l.mean }

// GetTimeout returns a duration that few operations exceed.
func (l *Latency) GetTimeout() time.Duration {
	timeout := l.Initial
	if l.sampleCount > 0 {
		timeout = l.mean + time.Duration(l.DeviationCount)*l.deviation
	}
	return min(max(timeout, l.Minimum), l.Maximum)
}
