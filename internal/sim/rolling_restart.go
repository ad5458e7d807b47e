package sim

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// StartStop ends the process of id as a SIGTERM does, once it has handed over its work. It calls done then, unless the
// process has crashed first.
func (c *Cluster) StartStop(id wire.NodeID, done func()) {
	stopped := c.nodes[id]
	process := stopped.protocol
	stopped.machine.Submit(func() {
		process.PrepareStop(func() {
			c.Schedule(0, func() {
				if stopped.protocol == process {
					c.Crash(id)
					done()
				}
			})
		})
	})
}
