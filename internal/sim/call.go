package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The errors of a call that no process answered.
var (
	ErrConnectionLost = errors.New("the node was stopped, or crashed before it answered")
	ErrNoAnswer       = errors.New("the call did not complete before the script's timeout, or the cluster failed")
)

// callTimeout is longer than the timeout of any operation.
const callTimeout = time.Minute

// call is a client request that a process has not answered.
type call struct {
	startedAt time.Duration
	abort     func()
}

// StartCall runs start on the event loop of node via. It passes the result to done outside any process,
// exactly once, or ErrConnectionLost if the process ends first. It records nothing in the history.
func StartCall[Result any](
	c *Cluster, via wire.NodeID, start func(api.Operations, func(Result, error)), done func(Result, error),
) {
	target := c.nodes[via]
	pending := &call{startedAt: c.Now(), abort: func() {
		var zero Result
		done(zero, ErrConnectionLost)
	}}
	if target.protocol == nil {
		c.Schedule(0, pending.abort)
		return
	}
	target.calls = append(target.calls, pending)
	target.machine.Submit(func() {
		start(target.protocol, func(result Result, err error) {
			index := slices.Index(target.calls, pending)
			if index < 0 {
				panic(fmt.Sprintf("node %d completed an operation twice, with %+v and %v", via, result, err))
			}
			target.calls = slices.Delete(target.calls, index, index+1)
			c.Schedule(0, func() { done(result, err) })
		})
	})
}

// await runs the cluster until the operation that start begins is done.
func await[Result any](c *Cluster, start func(done func(Result, error))) (Result, error) {
	var result Result
	err, isDone := ErrNoAnswer, false
	start(func(doneResult Result, doneErr error) { result, err, isDone = doneResult, doneErr, true })
	c.RunUntil(func() bool { return isDone }, callTimeout)
	return result, err
}

// waitForCalls runs the cluster until every call is answered, and fails it after callTimeout.
func (c *Cluster) waitForCalls() {
	findBusyNode := func() int { return slices.IndexFunc(c.nodes, func(n *node) bool { return len(n.calls) > 0 }) }
	if !c.RunUntil(func() bool { return findBusyNode() < 0 }, callTimeout) && c.GetFailure() == nil {
		index := findBusyNode()
		c.Fail(fmt.Errorf("node %d never completed the operation that started at %v", index, c.nodes[index].calls[0].startedAt))
	}
}
