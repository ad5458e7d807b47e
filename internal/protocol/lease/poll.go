package lease

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A poll passes over pollBatchSize nodes each pollInterval, and so twice over 4,096 before its timeout.
const (
	pollBatchSize = 256
	pollInterval  = 250 * time.Millisecond
	pollTimeout   = 8 * time.Second
)

// poll collects replies until hasQuorum holds.
type poll struct {
	nodes   []wire.Node
	request wire.LeaseRequest
	// countReply returns false for a node that must be asked again.
	countReply func(wire.NodeID, *wire.LeaseReply) bool
	hasQuorum  func() bool
}

func pollNodes(endpoint *rpc.Endpoint, p poll, done func(hasQuorum bool)) {
	isCounted, order := make([]bool, len(p.nodes)), endpoint.Random.Perm(len(p.nodes))
	race := &rpc.Race{Class: wire.ClassBackground, Delay: pollInterval, Deadline: endpoint.Clock.Now() + pollTimeout}
	race.OnTimeout = func() { done(false) }
	race.RunRound = func(round int) {
		for offset := range min(pollBatchSize, len(order)) {
			index := order[(round*pollBatchSize+offset)%len(order)]
			if isCounted[index] {
				continue
			}
			race.Call(p.nodes[index].ID, &p.request, func(body wire.Value) {
				reply, isReply := body.(*wire.LeaseReply)
				if !isReply || isCounted[index] {
					return
				}
				if isCounted[index] = p.countReply(p.nodes[index].ID, reply); p.hasQuorum() {
					race.Finish()
					done(true)
				}
			})
		}
	}
	endpoint.StartRace(race)
}
