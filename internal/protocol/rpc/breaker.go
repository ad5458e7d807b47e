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
	// Other classes wait for elections, which take longer.
	minBacklogAge  = 400 * time.Millisecond
	minBacklogSize = 8
)

// Breaker keeps the failure of one target, such as a shard, from affecting the races to other targets. It opens when
// a race times out, or reads accumulate, while the target gives no answer, and closes at the next answer.
// While it is open, its races neither use nor earn the node's repeat budget.
type Breaker struct {
	answeredAt time.Duration
	isOpen     bool
	// probe is a race that started after the last answer. The next race replaces it once it has ended.
	probe *Race
	// backlogSize counts the races that started after probe.
	backlogSize int
}

// RecordAnswer closes the breaker. Race.Finish calls it.
func (b *Breaker) RecordAnswer(now time.Duration) { *b = Breaker{answeredAt: now} }

// IsProbing reports that the breaker is open and that a race is waiting for the target, so others may fail at once.
func (b *Breaker) IsProbing() bool { return b.isOpen && b.probe.IsRunning() }

func (b *Breaker) recordStart(race *Race) {
	b.backlogSize++
	if b.probe.IsRunning() && race.Class == wire.ClassRead && b.backlogSize >= minBacklogSize &&
		race.startedAt-b.probe.startedAt >= minBacklogAge+2*race.Delay {
		b.recordSilence(race.endpoint)
	}
	if !b.probe.IsRunning() {
		b.probe, b.backlogSize = race, 0
	}
}

func (b *Breaker) recordTimeout(race *Race) {
	if b.answeredAt < race.startedAt && race.Deadline-race.startedAt >= minBreakerTimeout {
		b.recordSilence(race.endpoint)
	}
}

// recordSilence opens the breaker. The next race becomes the probe, because the old one may be waiting for its key alone.
func (b *Breaker) recordSilence(endpoint *Endpoint) {
	if !b.isOpen && !endpoint.IsImpaired() {
		b.isOpen, b.probe = true, nil
	}
}
