package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// Batcher merges waiters into paced batches: after IdleDelay when idle, and otherwise one batch each Interval. A
// waiter only ever joins a batch that has not started, which is what lets reads share a barrier.
type Batcher[Waiter any] struct {
	Clock    env.Clock
	Interval time.Duration
	// IdleDelay is the wait of a batch that could start at once, so that its first waiter does not get it alone.
	IdleDelay time.Duration
	// MaxRunning bounds the batches that have started and not finished.
	MaxRunning int
	// RunBatch must lead to exactly one call of FinishBatch.
	RunBatch func(waiters []Waiter)

	waiters      []Waiter
	runningCount int
	nextStartAt  time.Duration
	isScheduled  bool
}

// Add queues waiter for the next batch.
func (b *Batcher[Waiter]) Add(waiter Waiter) {
	if now := b.Clock.Now(); len(b.waiters) == 0 && now >= b.nextStartAt {
		b.nextStartAt = now + b.IdleDelay
	}
	b.waiters = append(b.waiters, waiter)
	b.scheduleBatch()
}

// FinishBatch reports that one batch has finished.
func (b *Batcher[Waiter]) FinishBatch() {
	b.runningCount--
	b.scheduleBatch()
}

func (b *Batcher[Waiter]) scheduleBatch() {
	if b.isScheduled || len(b.waiters) == 0 || b.runningCount >= b.MaxRunning {
		return
	}
	b.isScheduled = true
	if delay := b.nextStartAt - b.Clock.Now(); delay > 0 {
		b.Clock.RunAfter(delay, b.startBatch)
	} else {
		b.Clock.RunAfterBatch(b.startBatch)
	}
}

func (b *Batcher[Waiter]) startBatch() {
	waiters := b.waiters
	b.waiters, b.isScheduled = nil, false
	b.runningCount++
	b.nextStartAt = b.Clock.Now() + b.Interval
	b.RunBatch(waiters)
}

// MergeCalls returns a Batcher whose waiters receive the result of a call of run that starts after their Add.
func MergeCalls(clock env.Clock, maxRunning int, run func(done func(error))) *Batcher[func(error)] {
	b := &Batcher[func(error)]{Clock: clock, MaxRunning: maxRunning}
	b.RunBatch = func(waiters []func(error)) {
		run(func(err error) {
			for _, waiter := range waiters {
				waiter(err)
			}
			b.FinishBatch()
		})
	}
	return b
}
