package pstore

import (
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (s *Store) handlePut(caller rpc.Caller, request *wire.PutRequest) {
	if refusal := s.checkDiskAdmits(request); refusal != nil {
		caller.Reply(refusal)
		return
	}
	s.endpoint.Disk.Write([]env.Mutation{{Key: getDiskKey(request.Object), Value: request.Data}}, func() {
		caller.Reply(&wire.Acknowledgement{})
	})
}

// readCopy passes this node's verified copy to serve, or refuses the request.
func (s *Store) readCopy(caller rpc.Caller, request *wire.GetRequest, serve func(data []byte)) {
	if data := s.cache.getObject(request.Object.Seed); data != nil {
		serve(data)
		return
	}
	s.endpoint.Disk.Read(getDiskKey(request.Object), func(data []byte, err error) {
		switch {
		case errors.Is(err, env.ErrNotFound):
			caller.Refuse(wire.RefusalMissingCopy)
		case err != nil:
			caller.Refuse(wire.RefusalUnavailable)
		case !hasDigest(data, request.Digest):
			s.endpoint.Counters.DamagedCopies++
			caller.Refuse(wire.RefusalMissingCopy)
		default:
			serve(data)
		}
	})
}

func (s *Store) handleGet(caller rpc.Caller, request *wire.GetRequest) {
	s.readCopy(caller, request, func(data []byte) { caller.Reply(&wire.GetReply{Data: data}) })
}

func (s *Store) handleLookup(caller rpc.Caller, request *wire.LookupRequest) {
	s.readCopy(caller, &request.Page, func(data []byte) {
		if record, err := index.PageData(data).FindRecord(request.Key); err != nil {
			caller.Refuse(wire.RefusalUnavailable)
		} else {
			caller.Reply(&wire.LookupReply{Record: record})
		}
	})
}

func (s *Store) handleDelete(_ rpc.Caller, notice *wire.DeleteNotice) {
	mutations := make([]env.Mutation, len(notice.Objects))
	for index, deletion := range notice.Objects {
		mutations[index] = env.Mutation{Kind: env.MutationDelete, Key: getDiskKey(deletion.Object), DeletedSize: deletion.Size}
	}
	s.endpoint.Disk.Write(mutations, nil)
}
