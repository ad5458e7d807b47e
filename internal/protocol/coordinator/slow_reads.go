package coordinator

import (
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// slowReadLatency is a quarter of a client's deadline. A miss takes a few such attempts, or refused ones.
	slowReadLatency = 500 * time.Millisecond
	// slowReadLogInterval applies to each cause, so a frequent one hides no other.
	slowReadLogInterval = 10 * time.Second
)

// slowReadLog counts and logs the reads that were slow or found their shard unavailable.
//
// Logs need no token. So a line has neither the key nor a node, and no wait that is short enough to tell a local peer
// from a remote one. The shard is a public hash of the key.
type slowReadLog struct {
	endpoint  *rpc.Endpoint
	nextLogAt [wire.WaitCauseCount]time.Duration
	// observer is nil unless ObserveRequests was called.
	observer api.ReadObserver
}

// ObserveRequests passes every later read and write to an observer, and makes this node report waits from 1 ms on. That shows where a typical
// read's time goes (journal/where-the-time-goes.md). Only the harness calls it, because it adds 22 bytes to most replies, and
// short waits in a log would tell a local peer from a remote one.
func (c *Coordinator) ObserveRequests(observeRead api.ReadObserver, observeWrite api.WriteObserver) {
	c.slowReads.observer, c.endpoint.ObserveWrite, c.endpoint.MinReportedWait = observeRead, observeWrite, time.Millisecond
}

// recordRead takes the outcome of every read.
func (l *slowReadLog) recordRead(operation pstore.Operation, latency time.Duration, err error) {
	if l.observer != nil {
		l.observer(latency, operation.Trace.GetWaits())
	}
	if latency < slowReadLatency && !errors.Is(err, api.ErrUnavailable) {
		return
	}
	trace, cause := operation.Trace, operation.Trace.GetWaits().GetLongestCause()
	if latency < slowReadLatency {
		// An early failure has no attempt, or every holder lacks the value.
		cause = wire.WaitShardDown
		if trace.AttemptCount > 0 {
			cause = wire.WaitRefusals
		}
	}
	l.endpoint.Counters.SlowReads[cause]++
	now := l.endpoint.Clock.Now()
	if now < l.nextLogAt[cause] {
		return
	}
	l.nextLogAt[cause] = now + slowReadLogInterval
	var waitFields []any
	for waitCause, millis := range trace.GetWaits() {
		if millis > 0 {
			waitFields = append(waitFields, wire.WaitCause(waitCause).String()+"_ms", millis)
		}
	}
	l.endpoint.Logger.With(waitFields...).Info("a read was slow or failed", "cause", cause.String(), "shard", operation.Shard, "is_answered", err == nil, "latency_ms", latency.Milliseconds(),
		"route", describeRoute(trace.Route), "attempts", trace.AttemptCount, "refusals", trace.RefusalCount)
}

func describeRoute(kind wire.RelayKind) string {
	switch kind {
	case wire.RelayNone:
		return "member"
	case wire.RelayForKey:
		return "key_relay"
	default:
		return "shard_relay"
	}
}
