package fence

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

// poll collects replies until their weights add up to requiredWeight.
type poll struct {
	nodes          []wire.Node
	request        wire.LeaseRequest
	requiredWeight int
	// getWeight returns zero for a node that must be asked again.
	getWeight func(wire.NodeID, *wire.LeaseReply) int
}

func pollNodes(endpoint *rpc.Endpoint, p poll, done func(hasQuorum bool)) {
	weights, totalWeight, order := make([]int, len(p.nodes)), 0, endpoint.Random.Perm(len(p.nodes))
	race := &rpc.Race{Class: wire.ClassBackground, Delay: pollInterval, Deadline: endpoint.Clock.Now() + pollTimeout}
	race.OnTimeout = func() { done(false) }
	race.RunRound = func(round int) {
		for offset := range min(pollBatchSize, len(order)) {
			index := order[(round*pollBatchSize+offset)%len(order)]
			if weights[index] > 0 {
				continue
			}
			race.Call(p.nodes[index].ID, &p.request, func(body wire.Value) {
				reply, isReply := body.(*wire.LeaseReply)
				if !isReply || weights[index] > 0 {
					return
				}
				weights[index] = p.getWeight(p.nodes[index].ID, reply)
				if totalWeight += weights[index]; totalWeight >= p.requiredWeight {
					race.Finish()
					done(true)
				}
			})
		}
	}
	endpoint.StartRace(race)
}
