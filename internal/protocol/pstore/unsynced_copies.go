package pstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// After slowSyncTime, a holder passes a large object on before it has synced it, so that the syncs of both steps overlap.
const slowSyncTime = 50 * time.Millisecond

// unsyncedCopy is a copy whose sync is running, and the requests that wait for it.
type unsyncedCopy struct {
	data    []byte
	callers []rpc.Caller
}

// joinUnsyncedCopy lets a repeated request share the running sync. A second sync would delay the commit on a slow disk.
func (s *Store) joinUnsyncedCopy(caller rpc.Caller, request *wire.PutRequest) (isJoined bool) {
	unsynced := s.unsyncedCopies[request.Object]
	if unsynced != nil {
		unsynced.callers = append(unsynced.callers, caller)
	}
	return unsynced != nil
}

// writeCopy sends reply once mutations are durable.
func (s *Store) writeCopy(caller rpc.Caller, request *wire.PutRequest, mutations []env.Mutation, reply wire.Value) {
	object, unsynced := request.Object, &unsyncedCopy{data: request.Data, callers: []rpc.Caller{caller}}
	s.unsyncedCopies[object] = unsynced
	s.endpoint.Disk.Write(mutations, func() {
		if s.unsyncedCopies[object] == unsynced {
			delete(s.unsyncedCopies, object)
		}
		for _, waiting := range unsynced.callers {
			waiting.Reply(reply)
		}
	})
	if len(request.Data) > maxPushedSize && caller.Node != s.endpoint.Self {
		s.endpoint.Clock.RunAfter(slowSyncTime, func() {
			if s.unsyncedCopies[object] != nil {
				s.endpoint.Notify(caller.Node, caller.Class, &wire.CopyReceivedNotice{Seed: object.Seed})
			}
		})
	}
}
