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
	// streamRoundTripCount covers the handshakes of a new stream, and the transfer of streamPing.
	streamRoundTripCount = 5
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
	var firstAnswerAt, roundTripSum time.Duration
	answerCount := 0
	race.RunRound = func(round int) {
		peer, sentAt := peers[round%len(peers)], n.endpoint.Clock.Now()
		race.Poll(peer, &wire.PingRequest{}, func(wire.Value) {
			now := n.endpoint.Clock.Now()
			if answerCount++; answerCount == 1 {
				firstAnswerAt = now
			}
			roundTripSum += now - sentAt
			report.AreStreamsBlocked = now-firstAnswerAt > streamRoundTripCount*roundTripSum/time.Duration(answerCount)
			race.Poll(peer, streamPing, func(wire.Value) {
				race.Finish()
				report.AreStreamsBlocked = false
				done()
			})
		})
	}
	n.endpoint.StartRace(race)
}
