package rpc

import "time"

// minBreakerTimeout is the shortest unanswered race that opens a Breaker.
const minBreakerTimeout = 800 * time.Millisecond

// Breaker keeps the failure of one target, such as a shard, from affecting the races to other targets. It opens when
// a race times out during which the target gave no answer, and closes at the next answer.
// While it is open, its races neither use nor earn the node's repeat budget.
type Breaker struct {
	answeredAt time.Duration
	isOpen     bool
	// probe is the oldest race that has started while the breaker was open, and may still be running.
	probe *Race
}

// RecordAnswer closes the breaker. Race.Finish calls it.
func (b *Breaker) RecordAnswer(now time.Duration) { *b = Breaker{answeredAt: now} }

// IsProbing reports that the breaker is open and that a race is waiting for the target, so others may fail at once.
func (b *Breaker) IsProbing() bool { return b.isOpen && b.probe.IsRunning() }

func (b *Breaker) recordStart(race *Race) {
	if b.isOpen && !b.probe.IsRunning() {
		b.probe = race
	}
}

func (b *Breaker) recordTimeout(race *Race) {
	if b.answeredAt < race.startedAt && race.Deadline-race.startedAt >= minBreakerTimeout && !race.endpoint.IsImpaired() {
		b.isOpen = true
	}
}
