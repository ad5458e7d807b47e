// Package simenv implements env.Env for many nodes on one event queue, in virtual time.
//
// It starts no goroutine and draws every choice from one seed, so equal seeds give equal runs.
package simenv

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// originUnixSeconds is the true wall time at virtual time zero: 2030-01-01T00:00:00Z.
const originUnixSeconds = 1893456000

const defaultMaxEventCount = 20_000_000

// World is a set of machines, the network between them, and their shared event queue.
type World struct {
	// Random is the source of every simulated choice.
	Random  *rand.Rand
	Network *Network
	// Logger writes to the trace, with the virtual time.
	Logger *slog.Logger
	// MaxEventCount turns a livelock or a message storm into a failure.
	MaxEventCount int

	isTracing    bool
	machines     []*Machine
	now          time.Duration
	queue        eventQueue
	nextSequence uint64
	eventCount   int
	traceHash    uint64
	failure      error
	diskValues   valueTable
}

// NewWorld returns a world without machines. If trace is nil, logs are discarded.
func NewWorld(seed uint64, trace io.Writer) *World {
	world := &World{Random: NewRandom(seed, 0), Logger: slog.New(slog.DiscardHandler), isTracing: trace != nil, MaxEventCount: defaultMaxEventCount}
	world.Network, world.diskValues = newNetwork(world), valueTable{}
	if trace != nil {
		options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: world.replaceLogTime}
		world.Logger = slog.New(slog.NewTextHandler(trace, options))
	}
	return world
}

func (w *World) replaceLogTime(groups []string, attribute slog.Attr) slog.Attr {
	if len(groups) == 0 && attribute.Key == slog.TimeKey {
		return slog.String(slog.TimeKey, fmt.Sprintf("%.6f", w.now.Seconds()))
	}
	return attribute
}

// IsTracing reports whether Logger has an output, so that callers can skip building its arguments.
func (w *World) IsTracing() bool { return w.isTracing }

// Now returns the virtual time since the creation of the world.
func (w *World) Now() time.Duration { return w.now }

// GetWallTime returns the true wall time, which no clock step affects.
func (w *World) GetWallTime() time.Time { return time.Unix(originUnixSeconds, 0).UTC().Add(w.now) }

// GetMachine returns the machine that the id-th call of AddMachine created, counting from 0.
func (w *World) GetMachine(id wire.NodeID) *Machine { return w.machines[id] }

// GetEventCount returns the number of events that have run.
func (w *World) GetEventCount() int { return w.eventCount }

// GetTraceHash summarizes the time of every event and the content of every message so far.
func (w *World) GetTraceHash() uint64 { return w.traceHash }

// MixIntoTraceHash makes the trace hash depend on value.
func (w *World) MixIntoTraceHash(value uint64) {
	w.traceHash = (w.traceHash ^ value) * 0x9e3779b97f4a7c15
	w.traceHash ^= w.traceHash >> 29
}

// Fail stops the world. Only the first failure is kept.
func (w *World) Fail(err error) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %.6f s: %w", w.now.Seconds(), err)
	}
}

// GetFailure returns the first failure, or nil.
func (w *World) GetFailure() error { return w.failure }

// Schedule runs callback after delay, outside any process. Events of equal time run in scheduling order.
func (w *World) Schedule(delay time.Duration, callback func()) {
	w.push(delay, &event{callback: callback})
}

func (w *World) push(delay time.Duration, scheduled *event) {
	w.queue.pushEvent(queuedEvent{w.now + min(max(delay, 0), maxDelay), w.nextSequence, scheduled})
	w.nextSequence++
}

// RunFor advances the virtual time by duration, unless the world fails first.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until predicate holds, and returns false if timeout passes or the world fails
// first. It evaluates predicate before each event. It must not be called from an event.
func (w *World) RunUntil(predicate func() bool, timeout time.Duration) bool {
	defer w.recoverPanic()
	deadline := w.now + timeout
	for w.failure == nil {
		if predicate() {
			return true
		}
		if len(w.queue) == 0 || w.queue[0].time > deadline {
			w.now = deadline
			break
		}
		w.runNextEvent()
	}
	return false
}

func (w *World) runNextEvent() {
	next := w.queue.popEvent()
	if next.callback == nil {
		return
	}
	w.now = next.time
	w.MixIntoTraceHash(uint64(next.time))
	w.eventCount++
	switch {
	case w.eventCount > w.MaxEventCount:
		w.Fail(fmt.Errorf("more than %d events ran, which indicates a livelock", w.MaxEventCount))
	case next.process == nil:
		next.callback()
	default:
		next.process.enqueue(next.event)
	}
}

func (w *World) recoverPanic() {
	if value := recover(); value != nil {
		w.Fail(fmt.Errorf("panic: %v\n%s", value, debug.Stack()))
	}
}
