package rpc

import (
	"maps"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// MaxStopDuration bounds the time from a wire.StopNotice to the end of its process. A later message of that node
	// is from the next process.
	MaxStopDuration = 2 * time.Second
	// stopNoticeLifetime covers the restart of a process. A longer outage is left to the detector, because in a large
	// cluster most peers receive no message that would end the suspicion.
	stopNoticeLifetime = 20 * time.Second
)

// stoppingPeers has the arrival time of the wire.StopNotice of each peer that has not returned since. Like a suspicion,
// a notice only orders candidates.
type stoppingPeers map[wire.NodeID]time.Duration

// AnnounceStop tells nodes to ask this one last. It calls done once each has replied, or had the time to.
func (e *Endpoint) AnnounceStop(nodes []wire.NodeID, done func()) {
	e.StartFanOut(&FanOut{
		Nodes: nodes, Request: &wire.StopNotice{}, Timeout: e.getLossTimeout() + e.RoundTrip.GetFarthestDistance(),
		AcceptReply: func(int, wire.Value) bool { return true }, Done: done,
	})
}

func (e *Endpoint) handleStopNotice(caller Caller, _ *wire.StopNotice) {
	maps.DeleteFunc(e.stoppingPeers, func(peer wire.NodeID, _ time.Duration) bool { return !e.IsStopping(peer) })
	e.stoppingPeers[caller.Node] = e.Clock.Now()
	caller.Reply(&wire.Acknowledgement{})
}

// IsStopping reports that peer, which may be this node, has recently announced its stop, and has not returned.
func (e *Endpoint) IsStopping(peer wire.NodeID) bool {
	announcedAt, exists := e.stoppingPeers[peer]
	return exists && e.Clock.Now() < announcedAt+stopNoticeLifetime
}

// recordReturn must be called for each message of peer.
func (e *Endpoint) recordReturn(peer wire.NodeID) {
	if announcedAt, exists := e.stoppingPeers[peer]; exists && peer != e.Self && e.Clock.Now() > announcedAt+MaxStopDuration {
		delete(e.stoppingPeers, peer)
	}
}
