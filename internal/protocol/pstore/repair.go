package pstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// AddCopies has further nodes fetch the copies that an object lacks. It tries candidates in order, and passes done
// the copy sequences of those that synced a copy, as Put does, and those that did not. It hedges late, because no client
// waits and a hedge costs a copy.
func (s *Store) AddCopies(operation Operation, reference *wire.Reference, candidates []wire.NodeID, done func(added []wire.CopySequence, failed []wire.NodeID)) {
	holderSet, holders := s.directory.Catalog.Roster.Holders, reference.Holders.GetNodes()
	getMissingCount := func() int { return holderSet.TargetCount - holderSet.CountCopies(holders) }
	request := &wire.AddCopyRequest{Shard: operation.Shard, Object: *reference}
	race := &rpc.Race{Class: operation.Class, Delay: s.putLatency.Maximum, Deadline: operation.Deadline}
	var asked []wire.NodeID
	var added []wire.CopySequence
	finish := func() {
		race.Finish()
		done(added, slices.DeleteFunc(asked, func(node wire.NodeID) bool { return slices.Contains(holders, node) }))
	}
	race.OnTimeout, race.RunRound = finish, func(int) {
		pendingCount := 0
		for ; pendingCount < getMissingCount() && len(candidates) > 0; candidates = candidates[1:] {
			node := candidates[0]
			if !holderSet.NeedsCopyOn(holders, node) {
				continue
			}
			asked, pendingCount = append(asked, node), pendingCount+1
			race.Call(node, request, func(reply wire.Value) {
				if copySequence, isSynced := getCopySequence(node, reply); isSynced {
					holders, added = append(holders, node), append(added, copySequence)
				}
				if pendingCount--; pendingCount == 0 {
					race.Retry()
				}
			})
		}
		if pendingCount == 0 {
			finish()
		}
	}
	s.endpoint.StartRace(race)
}

func (s *Store) handleAddCopy(caller rpc.Caller, request *wire.AddCopyRequest) {
	if !s.directory.HasShard(request.Shard) || s.endpoint.Disk.IsOverloaded() {
		caller.Refuse(wire.RefusalOverloaded)
		return
	}
	operation := Operation{Shard: request.Shard, Class: caller.Class, Deadline: caller.GetDeadline(3 * s.putLatency.Maximum)}
	s.Get(operation, &request.Object, func(data []byte, err error) {
		if err != nil {
			caller.Refuse(wire.RefusalUnavailable)
			return
		}
		state := &s.shards[request.Shard]
		state.AddedEpoch = max(state.AddedEpoch, request.Object.Epoch)
		s.syncCopy(caller, &wire.PutRequest{Object: getObjectID(request.Shard, &request.Object), Data: data})
	})
}

// InspectPage has a holder of page examine its records, which costs a small fraction of fetching it. holders
// sets wire.InspectPageRequest.Holders.
func (s *Store) InspectPage(operation Operation, page *wire.Page, holders wire.Holders, done func(*wire.InspectPageReply, error)) {
	request := &wire.InspectPageRequest{Page: wire.GetRequest{Object: getObjectID(operation.Shard, &page.Object), Digest: page.Object.Digest}, Substitutes: page.Substitutes, Holders: holders}
	s.escalate(operation, &page.Object, request, 0, func(_ wire.NodeID, reply wire.Value, _ []wire.NodeID) bool {
		inspection, isInspection := reply.(*wire.InspectPageReply)
		if isInspection {
			done(inspection, nil)
		}
		return isInspection
	}, func() { done(nil, api.ErrUnavailable) })
}

func (s *Store) handleInspectPage(caller rpc.Caller, request *wire.InspectPageRequest) {
	s.readCopy(caller, &request.Page, func(caller rpc.Caller, data []byte) {
		records, err := decodePage(data, request.Substitutes)
		if err != nil {
			caller.Refuse(wire.RefusalUnavailable)
			return
		}
		holders := s.directory.Catalog.Roster.Holders
		reply := &wire.InspectPageReply{MinCopyCount: uint8(holders.GetMinCopyCount(records)), CountedVersion: holders.Version}
		reply.HasFewHolders = s.endpoint.GetActiveFormat() >= wire.SafetyFormat && holders.HasValueWithFewHolders(records)
		reply.IsDrained = s.endpoint.GetActiveFormat() >= wire.SafetyFormat && holders.AreValuesDrained(records)
		reply.Held = listHeldRecords(records, request.Holders.GetNodes())
		caller.Reply(reply)
	})
}

// listHeldRecords returns the records whose value lists one of sortedNodes.
func listHeldRecords(records []wire.Record, sortedNodes []wire.NodeID) (held []wire.Record) {
	isSelected := func(holder wire.NodeID) bool {
		_, exists := slices.BinarySearch(sortedNodes, holder)
		return exists
	}
	for _, record := range records {
		if record.Value != nil && slices.ContainsFunc(record.Value.Holders.GetNodes(), isSelected) {
			held = append(held, record)
		}
	}
	return held
}
