package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// minBreakerTimeout is the shortest unanswered race that opens a Breaker.
	minBreakerTimeout = 800 * time.Millisecond
	// A read opens it before its timeout, once it has waited for minBacklogAge plus two hedge delays and minBacklogSize
	// more have started meanwhile. Each occupies a client's connection, and clients multiply them (journal/isolation.md).
	// Distance and queues prolong that wait, and the one for a check.
	// Other classes wait for elections, which take longer.
	minBacklogAge  = 400 * time.Millisecond
	minBacklogSize = 8
	// silenceLifetime is how long a breaker without a running probe stays open after the last unanswered race.
	silenceLifetime = 2 * time.Second
)

// Breaker keeps the failure of one target, such as a shard, from affecting the races to other targets. It opens when
// a race times out, or reads accumulate, while the target gives no answer, and closes at the next answer or after
// silenceLifetime.
// While it is open, its races neither use nor earn the node's repeat budget.
type Breaker struct {
	// StartCheck, unless nil, starts a race with this breaker that a healthy target always answers. Other races may wait
	// for one blocked key, so the breaker then opens only once a check has been unanswered for minBacklogAge.
	StartCheck func()

	answeredAt, silentAt time.Duration
	isOpen               bool
	// check is the race of the last StartCheck since the last answer. isStartingCheck is set during that call.
	check           *Race
	isStartingCheck bool
	// inboundBytesAtCheck is the node's counter at the start of check.
	inboundBytesAtCheck uint64
	// probe is a race that started after the last answer. The next race replaces it once it has ended.
	probe *Race
	// backlogSize counts the races that started after probe.
	backlogSize int
}

// RecordAnswer closes the breaker. Race.Finish calls it.
func (b *Breaker) RecordAnswer(now time.Duration) {
	*b = Breaker{StartCheck: b.StartCheck, answeredAt: now}
}

// IsProbing reports that the breaker is open and that a race is waiting for the target, so others may fail at once.
func (b *Breaker) IsProbing() bool { return b.isOpen && !b.isStartingCheck && b.probe.IsRunning() }

func (b *Breaker) recordStart(race *Race) {
	if b.isStartingCheck {
		b.check, b.isStartingCheck, b.inboundBytesAtCheck = race, false, race.endpoint.Counters.InboundBytes
		return
	}
	b.backlogSize++
	if b.probe.IsRunning() && race.Class == wire.ClassRead {
		switch age := race.startedAt - b.probe.startedAt - 2*race.Delay - race.endpoint.RoundTrip.GetTypicalDistance() - race.endpoint.GetQueueAllowance(); {
		case b.backlogSize >= minBacklogSize && age >= minBacklogAge:
			b.recordSilence(race)
		case b.backlogSize >= minBacklogSize/2 && age >= 0:
			b.ensureCheck()
		}
	}
	if !b.probe.IsRunning() {
		b.probe, b.backlogSize = race, 0
		if b.isOpen = b.isOpen && race.startedAt-b.silentAt < silenceLifetime; b.isOpen {
			b.ensureCheck()
		}
	}
}

func (b *Breaker) ensureCheck() {
	if b.StartCheck != nil && !b.check.IsRunning() {
		b.isStartingCheck = true
		b.StartCheck()
	}
}

func (b *Breaker) recordTimeout(race *Race) {
	if b.answeredAt < race.startedAt && race.Deadline-race.startedAt >= minBreakerTimeout {
		b.recordSilence(race)
	}
}

// isCheckInconclusive reports that no peer at all has reached this node since the check started. The node is then probably
// cut off, which IsImpaired reports only later. Its errors would tell clients that the target is down, so they would slow their
// retries at healthy nodes. In a small roster, the target's members may be all of the peers.
func (b *Breaker) isCheckInconclusive(e *Endpoint) bool {
	return b.check != nil && e.Counters.InboundBytes == b.inboundBytesAtCheck && len(e.activePeers) >= minPeerSample
}

func (b *Breaker) isCheckOverdue(e *Endpoint) bool {
	return b.check.IsRunning() && e.Clock.Now()-b.check.startedAt >= minBacklogAge+2*e.RoundTrip.GetTypicalDistance()+e.GetQueueAllowance()
}

// recordSilence opens the breaker. The next race becomes the probe, because the old one may be waiting for its key alone.
func (b *Breaker) recordSilence(race *Race) {
	b.silentAt = race.endpoint.Clock.Now()
	switch {
	case b.isOpen || race.endpoint.IsImpaired():
	case b.isCheckInconclusive(race.endpoint):
		b.ensureCheck()
	case b.StartCheck == nil || race == b.check || b.isCheckOverdue(race.endpoint):
		b.isOpen, b.probe = true, nil
	default:
		b.ensureCheck()
	}
}
