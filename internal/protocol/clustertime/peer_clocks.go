package clustertime

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ObservePeerClock takes the wall clock in a message from node. Both clocks of a paused machine may have stopped, which
// only its peers can show. So a peer whose lead has grown by wire.MaxClockSkew starts a measurement, and a constant lead does not.
func (t *Tracker) ObservePeerClock(node wire.NodeID, wallTime wire.Timestamp) {
	now, isMeasured := t.GetClusterTime()
	switch lead := wallTime.ToTime().Sub(now.ToTime()); {
	case !isMeasured || t.isCheckingLead:
	case lead <= wire.MaxClockSkew:
		delete(t.peerLeads, node)
	case lead-t.peerLeads[node] > wire.MaxClockSkew:
		t.isCheckingLead = true
		t.measureActiveNodes(backgroundTimeout, func(isMeasured, _ bool) {
			// Only a successful measurement shows that the lead is the peer's own error.
			if t.isCheckingLead = false; isMeasured {
				t.peerLeads[node] = lead
			}
		})
	}
}

// RecordTimeUse makes this node read one peer's clock within checkInterval. A node outside every group observes no other.
func (t *Tracker) RecordTimeUse() { t.isTimeInUse = true }

func (t *Tracker) probePeerClock() {
	if !t.isTimeInUse {
		return
	}
	t.isTimeInUse = false
	if nodes := t.peers.GetActiveNodes(); len(nodes) > 0 {
		node := nodes[t.random.IntN(len(nodes))]
		t.peers.ReadClocks([]wire.NodeID{node}, backgroundTimeout, func(wallTime wire.Timestamp, _, _ time.Duration) bool {
			t.ObservePeerClock(node, wallTime)
			return true
		}, func() {})
	}
}
