package core

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Write implements api.Operations.
func (n *Node) Write(request api.WriteRequest, done func(api.WriteResult, error)) {
	done = addFormatMismatch(n, done)
	startWrite := func(err error) {
		if err != nil {
			done(api.WriteResult{Outcome: api.OutcomeNotAttempted}, err)
		} else {
			n.Coordinator.Write(request, done)
		}
	}
	n.writeGuard.CheckRestore(func(err error) {
		switch {
		case err != nil:
			startWrite(err)
		case request.ID == wire.WriteID{}:
			n.requireApproximateTime(startWrite)
		default:
			n.writeGuard.RecordWriteIDLead([]wire.WriteID{request.ID}, startWrite)
		}
	})
}

// Resolve implements api.Operations.
func (n *Node) Resolve(request api.ResolveRequest, done func(api.WriteResult, error)) {
	n.writeGuard.RecordWriteIDLead([]wire.WriteID{request.ID}, func(err error) {
		if err != nil {
			done(api.WriteResult{Outcome: api.OutcomeUnknown}, err)
		} else {
			n.Coordinator.Resolve(request, done)
		}
	})
}

// requireApproximateTime succeeds once a majority of the clocks has confirmed this node's time approximately. A shard
// finds the copies of a request without an ID by the times of their derived IDs, so with a wrong clock it could apply each.
func (n *Node) requireApproximateTime(done func(error)) {
	if n.endpoint.HasApproximateTime() {
		done(nil)
		return
	}
	n.MeasureClusterTime(func(wire.Timestamp, error) {
		if n.endpoint.HasApproximateTime() {
			done(nil)
		} else {
			done(api.ErrNoClusterTime)
		}
	})
}

// ProbeDiskSpace implements api.Operations.
func (n *Node) ProbeDiskSpace(done func(bool, error)) { n.maintainer.ProbeDiskSpace(done) }
