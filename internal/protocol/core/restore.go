package core

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// checkRestore refuses a write while a restore of all shards is incomplete, also in a shard that it has not closed.
func (n *Node) checkRestore(done func(error)) {
	if !n.directory.Catalog.Restore.RefusesWrites() {
		done(nil)
		return
	}
	n.RefreshCatalog(func(error) {
		if n.directory.Catalog.Restore.RefusesWrites() {
			done(api.ErrRestoring)
		} else {
			done(nil)
		}
	})
}

// Write implements api.Operations.
func (n *Node) Write(request api.WriteRequest, done func(api.WriteResult, error)) {
	startWrite := func(err error) {
		if err != nil {
			done(api.WriteResult{Outcome: api.OutcomeNotAttempted}, err)
		} else {
			n.Coordinator.Write(request, done)
		}
	}
	n.checkRestore(func(err error) {
		switch {
		case err != nil:
			startWrite(err)
		case request.ID == wire.WriteID{}:
			n.requireApproximateTime(startWrite)
		default:
			n.recordWriteIDLead([]wire.WriteID{request.ID}, startWrite)
		}
	})
}

// ProbeDiskSpace implements api.Operations.
func (n *Node) ProbeDiskSpace(done func(bool, error)) { n.maintainer.ProbeDiskSpace(done) }
