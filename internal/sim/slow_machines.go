package sim

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// SlowDown applies fault to the given nodes for duration, also across their restarts. A pause that has begun
// by then ends at its own time.
func (c *Cluster) SlowDown(fault slowdown.Slowdown, duration time.Duration, ids ...wire.NodeID) {
	c.Logger.Info("slowdown", "nodes", ids, "slowdown", fault, "duration", duration)
	for _, id := range ids {
		disk := c.nodes[id].machine.Disk
		disk.SyncDelay += fault.SyncDelay
		c.Schedule(duration, func() { disk.SyncDelay -= fault.SyncDelay })
		if fault.PausedShare > 0 {
			c.schedulePause(id, fault, c.Now()+duration)
		}
	}
}

func (c *Cluster) schedulePause(id wire.NodeID, fault slowdown.Slowdown, endAt time.Duration) {
	machine := c.nodes[id].machine
	if runTime, pauseTime := fault.DrawPause(c.Random); c.Now()+runTime < endAt {
		c.Schedule(runTime, machine.Pause)
		c.Schedule(runTime+pauseTime, func() {
			machine.Resume()
			c.schedulePause(id, fault, endAt)
		})
	}
}
