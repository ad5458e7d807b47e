package pstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	lossCheckTimeout    = 2 * time.Second
	lossCheckRetryDelay = 500 * time.Millisecond
)

// CheckLoss asks every holder of an object. It is lost only if each is removed from the roster, or answers that it has
// no intact copy. If none sends a copy and one does not answer, the error is api.ErrUnavailable.
func (s *Store) CheckLoss(shard wire.ShardID, reference *wire.Reference, done func(isLost bool, err error)) {
	holders := slices.DeleteFunc(reference.Holders.GetNodes(), s.directory.Catalog.Roster.IsRemoved)
	if len(holders) == 0 {
		done(true, nil)
		return
	}
	request := &wire.GetRequest{Object: getObjectID(shard, reference), Digest: reference.Digest}
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: lossCheckRetryDelay, Deadline: s.endpoint.Clock.Now() + lossCheckTimeout}
	race.OnTimeout = func() { done(false, api.ErrUnavailable) }
	race.RunRound = func(int) {
		for _, holder := range slices.Clone(holders) {
			race.Call(holder, request, func(reply wire.Value) {
				if refusal, isRefusal := reply.(*wire.Refusal); isRefusal && refusal.Reason == wire.RefusalMissingCopy {
					holders = slices.DeleteFunc(holders, func(other wire.NodeID) bool { return other == holder })
				}
				if copied, isCopy := reply.(*wire.GetReply); len(holders) == 0 || isCopy && hasDigest(copied.Data, reference.Digest) {
					race.Finish()
					done(len(holders) == 0, nil)
				}
			})
		}
	}
	s.endpoint.StartRace(race)
}

// GetUnlessLost is Get, but reports an object that CheckLoss finds lost without an error.
func (s *Store) GetUnlessLost(operation Operation, reference *wire.Reference, done func(data []byte, isLost bool, err error)) {
	s.Get(operation, reference, func(data []byte, err error) {
		if err == nil {
			done(data, false, nil)
			return
		}
		s.CheckLoss(operation.Shard, reference, func(isLost bool, _ error) {
			if isLost {
				err = nil
			}
			done(nil, isLost, err)
		})
	})
}
