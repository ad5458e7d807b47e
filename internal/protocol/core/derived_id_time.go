package core

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// requireApproximateTime succeeds once a majority of the clocks has confirmed this node's time approximately.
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

// checkDerivedIDTime refuses an ID that was derived from a wrong clock. A shard finds the copies of a request by
// the times of their IDs, so it could apply each of them.
func (n *Node) checkDerivedIDTime(id wire.WriteID, done func(error)) {
	n.requireApproximateTime(func(err error) {
		lead := id.GetTimestamp().ToTime().Sub(n.endpoint.GetTimestamp().ToTime())
		if err == nil && (lead-wire.DerivedIDInterval/2).Abs() > wire.DerivedIDInterval {
			err = api.ErrNoClusterTime
		}
		done(err)
	})
}
