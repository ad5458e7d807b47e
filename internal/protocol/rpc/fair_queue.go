package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// QueueExperiment configures the prototype of fair queueing by peer that journal/forwarding-budget.md measures. It is off
// while ServiceTime is zero. ServiceTime stands for the processor time of a read request, which the simulator lacks.
var QueueExperiment struct {
	ServiceTime time.Duration
	IsFair      bool
}

// fairQueue serves the peers that have read requests in turn.
type fairQueue struct {
	requests  map[wire.NodeID][]queuedRequest
	turns     []wire.NodeID
	isServing bool
}

type queuedRequest struct {
	caller Caller
	handle func()
}

func (e *Endpoint) enqueueRequest(caller Caller, handle func()) {
	if QueueExperiment.ServiceTime == 0 || caller.Class != wire.ClassRead {
		handle()
		return
	}
	q, peer := &e.queue, e.Self
	if QueueExperiment.IsFair {
		peer = caller.Node
	}
	if q.requests == nil {
		q.requests = map[wire.NodeID][]queuedRequest{}
	}
	if q.requests[peer] = append(q.requests[peer], queuedRequest{caller, handle}); len(q.requests[peer]) == 1 {
		q.turns = append(q.turns, peer)
	}
	if !q.isServing {
		e.serveNextRequest()
	}
}

func (e *Endpoint) serveNextRequest() {
	q := &e.queue
	for q.isServing = false; !q.isServing && len(q.turns) > 0; {
		peer := q.turns[0]
		request := q.requests[peer][0]
		if q.turns, q.requests[peer] = q.turns[1:], q.requests[peer][1:]; len(q.requests[peer]) > 0 {
			q.turns = append(q.turns, peer)
		}
		if q.isServing = !request.caller.IsExpired(); q.isServing {
			request.handle()
			e.Clock.RunAfter(QueueExperiment.ServiceTime, e.serveNextRequest)
		}
	}
}
