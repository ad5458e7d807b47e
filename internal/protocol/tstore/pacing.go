package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
)

// Barriers and appends each cost a datagram to and from many members, so both are paced in proportion to that
// number: hardly at all in a group of 3. See journal/pacing.md.
const (
	// The interval between barriers is barrierIntervalPerPeer for each peer after the first. On slow or busy nodes
	// it is a round trip for each peersPerRoundTrip peers.
	barrierIntervalPerPeer  = 400 * time.Microsecond
	peersPerRoundTrip       = 4
	minLocalBarrierInterval = 200 * time.Microsecond
	minBarrierInterval      = 6 * time.Millisecond
	maxBarrierInterval      = 20 * time.Millisecond
	// maxCongestedBarrierInterval lets one barrier serve a slot.
	maxCongestedBarrierInterval = groupclient.SlotDuration * 3 / 2
	maxRunningBarriers          = 6
)

// paceBarriers sets the start of the barrier that the next reader joins.
func (g *group) paceBarriers() {
	batcher, roundTrip := &g.reads.batcher, &g.endpoint.RoundTrip
	// The barriers of an impaired member mostly time out, after asking every member several times.
	if batcher.MaxRunning = maxRunningBarriers; g.endpoint.IsImpaired() {
		batcher.MaxRunning = 1
	}
	peerCount := g.majority - 2 + g.reads.spareCount
	if len(g.nodes) <= groupclient.MaxLocalGroupSize {
		// All members run barriers at once.
		batcher.Interval = max(time.Duration(peerCount*len(g.nodes))*barrierIntervalPerPeer, minLocalBarrierInterval)
		return
	}
	intervalPerPeer := max(barrierIntervalPerPeer, roundTrip.GetMean()/peersPerRoundTrip)
	batcher.Interval = min(max(time.Duration(peerCount)*intervalPerPeer, minBarrierInterval), maxBarrierInterval)
	// Queues in the network lengthen the interval, so that congestion lowers the cost of a read. A mean of up to twice
	// the base comes from unequal distances.
	batcher.Interval = max(batcher.Interval, min(2*(roundTrip.GetMean()-2*roundTrip.GetBase()), maxCongestedBarrierInterval))
}
