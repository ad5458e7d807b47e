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
			// A shard finds the copies of such a request by the times of their derived IDs, so with a wrong clock it could apply each.
			n.endpoint.RequireApproximateTime(func(_ wire.Timestamp, err error) { startWrite(err) })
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

// ProbeDiskSpace implements api.Operations.
func (n *Node) ProbeDiskSpace(done func(bool, error)) { n.maintainer.ProbeDiskSpace(done) }
