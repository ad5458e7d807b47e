package pstore

import (
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (s *Store) handlePut(caller rpc.Caller, request *wire.PutRequest) {
	if s.joinUnsyncedCopy(caller, request) {
		return
	}
	if refusal := s.checkDiskAdmits(request); refusal != nil {
		caller.Reply(refusal)
		return
	}
	if s.directory.HasShard(request.Object.Shard) {
		s.syncCopy(caller, request)
	}
}

// readCopy passes this node's verified copy to serve, or refuses the request. The caller that serve receives reports the wait for the disk.
func (s *Store) readCopy(caller rpc.Caller, request *wire.GetRequest, serve func(caller rpc.Caller, data []byte)) {
	if data := s.cache.getObject(request.Object.Seed); data != nil {
		serve(caller, data)
		return
	}
	if unsynced := s.unsyncedCopies[request.Object]; unsynced != nil && hasDigest(unsynced.data, request.Digest) {
		serve(caller, unsynced.data)
		return
	}
	caller.Trace = s.endpoint.NewTrace(s.endpoint.Clock.Now())
	s.endpoint.Disk.Read(getDiskKey(request.Object), func(data []byte, err error) {
		caller.Trace.ChargeRemainder(wire.WaitDisk)
		switch {
		case caller.IsExpired():
		case errors.Is(err, env.ErrNotFound):
			caller.Refuse(wire.RefusalMissingCopy)
		case err != nil && !errors.Is(err, env.ErrDamaged):
			caller.Refuse(wire.RefusalUnavailable)
		case err != nil || !hasDigest(data, request.Digest):
			s.endpoint.Counters.DamagedCopies++
			caller.Refuse(wire.RefusalMissingCopy)
		default:
			serve(caller, data)
		}
	})
}

func (s *Store) handleGet(caller rpc.Caller, request *wire.GetRequest) {
	s.readCopy(caller, request, func(caller rpc.Caller, data []byte) { caller.Reply(&wire.GetReply{Data: data}) })
}

func (s *Store) handleLookup(caller rpc.Caller, request *wire.LookupRequest) {
	s.readCopy(caller, &request.Page, func(caller rpc.Caller, data []byte) {
		if record, err := page.Data(data).FindRecord(request.Key); err != nil {
			caller.Refuse(wire.RefusalUnavailable)
		} else {
			caller.Reply(&wire.LookupReply{Record: record})
		}
	})
}

func (s *Store) handleDelete(caller rpc.Caller, notice *wire.DeleteNotice) {
	mutations := make([]env.Mutation, 0, len(notice.Objects))
	for _, deletion := range notice.Objects {
		if object := deletion.Object; !s.mayBeFromLostHistory(deletion) && (!deletion.IsUnlisted || !s.mayBeListedByRepair(object)) {
			delete(s.unsyncedCopies, object)
			mutations = append(mutations, env.Mutation{Kind: env.MutationDelete, Key: getDiskKey(object), DeletedSize: deletion.Size})
		}
	}
	s.endpoint.WriteWithDeferredSync(mutations, deletionSyncDelay, func() { caller.Reply(&wire.Acknowledgement{}) })
}

// mayBeListedByRepair reports that this or an earlier process may have added a copy of object. The deletion of an unlisted
// copy can arrive after that, so it is left to the watermark.
func (s *Store) mayBeListedByRepair(object wire.ObjectID) bool {
	return !s.directory.HasShard(object.Shard) || !s.shards[object.Shard].isVerified || object.Epoch <= s.shards[object.Shard].AddedEpoch
}

// EncodeCopy returns the disk record of a holder of the object.
func EncodeCopy(shard wire.ShardID, reference *wire.Reference, data []byte) env.Mutation {
	return env.Mutation{Key: getDiskKey(getObjectID(shard, reference)), Value: data}
}
