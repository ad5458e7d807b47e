package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// MaxProcessorCount is the default limit on GOMAXPROCS. The event loop can use only one core, and with
	// more processors the scheduler's idle threads cost more than the requests. See journal/speed.md.
	MaxProcessorCount = 2

	// normalGCPercent replaces Go's default of 100, which takes a node of a large cluster past 80 MiB.
	// See journal/event-loop-and-storage.md.
	normalGCPercent = 30
	// busyGCPercent reduces the collector's CPU time while a node starts at least busyOperationCount
	// operations in each loadInterval.
	busyGCPercent      = 100
	busyOperationCount = 2000
	loadInterval       = time.Second
)

// LimitProcessors applies MaxProcessorCount to the whole process, unless the GOMAXPROCS environment variable
// is set. A node with TLS on its public listener keeps every core, because handshakes run in parallel.
func LimitProcessors(configuration config.Node) {
	if os.Getenv("GOMAXPROCS") == "" && configuration.PublicTLS == (config.TLSFiles{}) && runtime.GOMAXPROCS(0) > MaxProcessorCount {
		runtime.GOMAXPROCS(MaxProcessorCount)
	}
}

// gcTuner sets the garbage collector's target from the node's load. Only the event loop uses it.
type gcTuner struct {
	clock      env.Clock
	setPercent func(percent int)
	// operationCount covers the current loadInterval. An idle node runs no timer.
	operationCount   int
	hasTimer, isBusy bool
}

// newGCTuner affects the whole process. The GOGC environment variable takes precedence.
func newGCTuner(clock env.Clock) *gcTuner {
	tuner := &gcTuner{clock: clock, setPercent: func(percent int) {
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(percent)
		}
	}}
	tuner.setPercent(normalGCPercent)
	return tuner
}

func (t *gcTuner) countOperation() {
	t.operationCount++
	if !t.hasTimer {
		t.hasTimer = true
		t.clock.RunAfter(loadInterval, t.finishInterval)
	}
}

func (t *gcTuner) finishInterval() {
	wasBusy := t.isBusy
	t.isBusy = t.operationCount >= busyOperationCount
	t.operationCount, t.hasTimer = 0, t.isBusy
	switch {
	case t.isBusy && !wasBusy:
		t.setPercent(busyGCPercent)
	case wasBusy && !t.isBusy:
		t.setPercent(normalGCPercent)
	}
	if t.isBusy {
		t.clock.RunAfter(loadInterval, t.finishInterval)
	}
}
