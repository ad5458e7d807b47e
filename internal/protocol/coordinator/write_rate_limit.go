package coordinator

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
)

// journal/bug-excess-writes-fill-links.md has the measurements.
const (
	// The limit halves at most once in writeRateReductionInterval, while the queue delay exceeds maxWriteQueueDelay.
	maxWriteQueueDelay         = 30 * time.Millisecond
	writeRateReductionInterval = 500 * time.Millisecond
	writeRateDoublingTime      = 2 * time.Second
	writeRateWindow            = 2 * time.Second
	// minWriteRate, in writes a second, is twice a node's share of the design's load.
	minWriteRate = 2.5
)

// writeRateLimit refuses the writes for which the cluster's links or processors have no capacity, before they cause a message.
// It covers all shards, because they share those. A window cannot do that: a node has under one write in progress for each shard,
// even while the links are full. The limit outlasts the queue, because the clients' retries would refill that at once.
type writeRateLimit struct {
	endpoint   *rpc.Endpoint
	admissions hedging.Rate
	// reducedRate is the limit at reducedAt, or zero before the first congestion.
	reducedRate float64
	reducedAt   time.Duration
}

func newWriteRateLimit(endpoint *rpc.Endpoint) *writeRateLimit {
	return &writeRateLimit{endpoint: endpoint, admissions: hedging.Rate{Window: writeRateWindow}}
}

// tryAdmitWrite counts a write, unless it exceeds the limit.
func (l *writeRateLimit) tryAdmitWrite() bool {
	e := l.endpoint
	now := e.Clock.Now()
	rate := l.admissions.Add(now, 0)
	// CheckCongestion sends pings, so it comes last.
	if e.GetRosterSize() >= minSheddingNodeCount && e.GetAvoidableDelay() > maxWriteQueueDelay && e.CheckCongestion() &&
		now >= l.reducedAt+writeRateReductionInterval {
		l.reducedRate, l.reducedAt = max(minWriteRate, rate/2), now
	}
	if l.reducedRate > 0 && rate >= l.reducedRate*math.Exp2(float64(now-l.reducedAt)/float64(writeRateDoublingTime)) {
		return false
	}
	l.admissions.Add(now, 1)
	return true
}
