package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// MaxStopDuration bounds PrepareStop.
const MaxStopDuration = rpc.MaxStopDuration

// stopGrace, plus a round trip to the farthest peer, lets the node answer the requests that preceded its notice.
const stopGrace = 100 * time.Millisecond

// PrepareStop moves this node's work to its peers: they ask it last, and other members take over its leaderships. It calls
// done within MaxStopDuration, and the process should then end. A stop without it is as safe, but costs timeouts.
func (n *Node) PrepareStop(done func()) {
	clock, roster := n.endpoint.Clock, n.directory.Catalog.Roster.Nodes
	if len(roster) < 2 {
		done()
		return
	}
	deadline := clock.Now() + MaxStopDuration
	timeout := clock.RunAfter(MaxStopDuration, done)
	steps := []func(done func()){
		func(done func()) { n.endpoint.AnnounceStop(wire.ListNodeIDs(roster), done) },
		n.store.TransferLeaderships,
	}
	rpc.RunParallel(len(steps), len(steps), func(index int, done func(error)) {
		steps[index](func() { done(nil) })
	}, func(error) {
		if grace := stopGrace + n.endpoint.RoundTrip.GetFarthestDistance(); clock.Now()+grace < deadline {
			timeout.Stop()
			clock.RunAfter(grace, done)
		}
	})
}
