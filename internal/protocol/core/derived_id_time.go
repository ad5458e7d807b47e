package core

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// requireApproximateTime succeeds once a majority of the clocks has confirmed this node's time approximately. A shard
// finds the copies of a request without an ID by the times of their derived IDs, so with a wrong clock it could apply each.
func (n *Node) requireApproximateTime(done func(error)) {
	if n.endpoint.HasApproximateTime() {
		done(nil)
		return
	}
	n.MeasureClusterTime(func(wire.Timestamp, error) {
		if n.endpoint.HasApproximateTime() {
			done(nil)
		} else {
			done(api.ErrNoClusterTime)
		}
	})
}
