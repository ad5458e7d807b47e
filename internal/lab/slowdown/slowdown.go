// Package slowdown describes a slow machine, for the harness and the simulator.
package slowdown

import (
	"math/rand/v2"
	"time"
)

// Slowdown is what a slow machine does to its node.
type Slowdown struct {
	// The node is paused for PausedShare of the time, in pauses of up to MaxPause.
	PausedShare float64       `yaml:"paused_share"`
	MaxPause    time.Duration `yaml:"max_pause"`
	// SyncDelay is added to each sync.
	SyncDelay time.Duration `yaml:"sync_delay"`
}

// DrawPause returns an exponential time until the next pause, and the uniform length of that pause. PausedShare must be positive.
func (s Slowdown) DrawPause(random *rand.Rand) (runTime, pauseTime time.Duration) {
	meanRunTime := float64(s.MaxPause) / 2 * (1 - s.PausedShare) / s.PausedShare
	return time.Duration(random.ExpFloat64() * meanRunTime), time.Duration(random.Float64() * float64(s.MaxPause))
}
