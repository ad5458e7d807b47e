package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	streamCheckTimeout    = time.Second
	streamCheckRetryDelay = 100 * time.Millisecond
)

// streamPing is too large for datagrams.
var streamPing = &wire.PingRequest{Padding: make([]byte, env.MaxFragmentCount*env.FragmentSize)}

// reportStreams exchanges streamPing with one random peer after another, until one answers.
func (n *Node) reportStreams(report *wire.NodeReport, done func()) {
	var peers []wire.NodeID
	order := n.directory.Catalog.Roster.Order
	for _, position := range n.endpoint.Random.Perm(len(order)) {
		if order[position] != n.endpoint.Self {
			peers = append(peers, order[position])
		}
	}
	if len(peers) == 0 {
		done()
		return
	}
	race := &rpc.Race{Class: wire.ClassBackground, Delay: streamCheckRetryDelay, Deadline: n.endpoint.Clock.Now() + streamCheckTimeout, OnTimeout: done}
	race.RunRound = func(round int) {
		peer := peers[round%len(peers)]
		race.Poll(peer, &wire.PingRequest{}, func(wire.Value) {
			report.AreStreamsBlocked = true
			race.Poll(peer, streamPing, func(wire.Value) {
				race.Finish()
				report.AreStreamsBlocked = false
				done()
			})
		})
	}
	n.endpoint.StartRace(race)
}
