package lease

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// pollTimeout lets an rpc.FanOut reach every node of a roster of any size, if half of them answer.
const pollTimeout = 8 * time.Second

// poll collects replies until hasQuorum holds.
type poll struct {
	nodes   []wire.Node
	request wire.LeaseRequest
	// countReply returns false for a node that must be asked again.
	countReply func(wire.NodeID, *wire.LeaseReply) bool
	hasQuorum  func() bool
}

func pollNodes(endpoint *rpc.Endpoint, p poll, done func(hasQuorum bool)) {
	endpoint.StartFanOut(&rpc.FanOut{
		Nodes: wire.ListNodeIDs(p.nodes), Request: &p.request, Timeout: pollTimeout, IsDecided: p.hasQuorum,
		AcceptReply: func(index int, body wire.Value) bool {
			reply, isReply := body.(*wire.LeaseReply)
			return isReply && p.countReply(p.nodes[index].ID, reply)
		},
		Done: func() { done(p.hasQuorum()) },
	})
}
