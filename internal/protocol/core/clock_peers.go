package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/clustertime"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// clockRoundCount bounds the requests that one measurement sends to a node.
const clockRoundCount = 10

// clockPeers implements clustertime.Peers.
type clockPeers struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
}

// startClusterTime answers the measurements of other nodes, and starts those of this one.
func startClusterTime(endpoint *rpc.Endpoint, shards *directory.Directory) {
	rpc.Handle(endpoint, func(caller rpc.Caller, _ *wire.ClockRequest) {
		caller.Reply(&wire.ClockReply{WallTime: endpoint.GetLocalTimestamp()})
	})
	endpoint.StartClockMeasurements(clockPeers{endpoint, shards})
}

func (p clockPeers) GetActiveNodes() []wire.NodeID { return p.directory.Catalog.Roster.Order }

func (p clockPeers) GetSystemMembers() []wire.NodeID { return p.directory.GetMembers(wire.SystemShard) }

func (p clockPeers) ReadClocks(nodes []wire.NodeID, timeout time.Duration, onReading func(wire.Timestamp, time.Duration, time.Duration) bool, onTimeout func()) {
	clock, hasReplied := p.endpoint.Clock, map[wire.NodeID]bool{}
	race := &rpc.Race{Class: wire.ClassBackground, Delay: timeout / clockRoundCount, Deadline: clock.Now() + timeout, OnTimeout: onTimeout}
	race.RunRound = func(int) {
		sentAt := clock.Now()
		for _, node := range nodes {
			if hasReplied[node] {
				continue
			}
			race.Call(node, &wire.ClockRequest{}, func(body wire.Value) {
				reply, isValid := body.(*wire.ClockReply)
				if !isValid || hasReplied[node] || clock.Now()-sentAt > clustertime.MaxRoundTrip {
					return
				}
				if hasReplied[node] = true; onReading(reply.WallTime, (sentAt+clock.Now())/2, clock.Now()-sentAt) {
					race.Finish()
				}
			})
		}
	}
	p.endpoint.StartRace(race)
}
