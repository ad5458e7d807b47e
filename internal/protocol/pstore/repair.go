package pstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxAddRounds bounds the time for which AddCopies waits for a node that is down and not yet suspected.
const maxAddRounds = 6

// AddCopies has random nodes fetch the copies that an object lacks. done receives a reference to the same object
// that also lists the addedCount nodes that synced one. Once the copies suffice, it omits those that do not count.
func (s *Store) AddCopies(operation Operation, reference wire.Reference, done func(repaired *wire.Reference, addedCount int)) {
	roster, holders, addedCount := s.directory.Catalog.Roster, reference.Holders.GetNodes(), 0
	getMissingCount := func() int { return roster.Holders.TargetCount - roster.Holders.CountCopies(holders) }
	if getMissingCount() == 0 {
		done(&reference, 0)
		return
	}
	seed, request := s.DrawSeed(), &wire.AddCopyRequest{Shard: operation.Shard, Object: reference}
	candidates, pendingCount := roster.Order.NewHolderSequence(string(seed[:]), seed), 0
	race := &rpc.Race{Class: operation.Class, Deadline: operation.Deadline}
	finish := func() {
		race.Finish()
		if getMissingCount() == 0 {
			holders = slices.DeleteFunc(holders, func(holder wire.NodeID) bool { return !roster.Holders.HasNode(holder) })
		}
		reference.Holders = wire.NewHolders(holders)
		done(&reference, addedCount)
	}
	requestCopy := func(node wire.NodeID) {
		pendingCount++
		race.Call(node, request, func(reply wire.Value) {
			if pendingCount--; s.recordReceipt(operation.Shard, node, reply) {
				holders, addedCount = append(holders, node), addedCount+1
			}
			if getMissingCount() == 0 {
				finish()
			}
		})
	}
	race.OnTimeout, race.RunRound = finish, func(round int) {
		for missingCount := getMissingCount(); missingCount > 0 && round < maxAddRounds; {
			node, exists := candidates.DrawNext()
			if !exists {
				break
			}
			if roster.Holders.NeedsCopyOn(holders, node) && !s.endpoint.IsSuspected(node) {
				missingCount--
				requestCopy(node)
			}
		}
		if pendingCount == 0 || round > maxAddRounds {
			finish()
		}
	}
	setHedgeDelay(race, &s.putLatency, int(reference.Size)*getMissingCount())
	s.endpoint.StartRace(race)
}

func (s *Store) handleAddCopy(caller rpc.Caller, request *wire.AddCopyRequest) {
	if !s.directory.HasShard(request.Shard) || s.endpoint.Disk.IsOverloaded() {
		caller.Refuse(wire.RefusalOverloaded)
		return
	}
	operation := Operation{Shard: request.Shard, Class: caller.Class, Deadline: s.endpoint.Clock.Now() + 3*s.putLatency.Maximum}
	s.Get(operation, &request.Object, func(data []byte, err error) {
		if err != nil {
			caller.Refuse(wire.RefusalUnavailable)
			return
		}
		state := &s.shards[request.Shard]
		state.AddedEpoch = max(state.AddedEpoch, request.Object.Epoch)
		s.syncCopy(caller, getObjectID(request.Shard, &request.Object), data)
	})
}

// InspectPage has a holder of page examine its records, which costs a small fraction of fetching it.
func (s *Store) InspectPage(operation Operation, page *wire.Reference, listsValues bool, done func(*wire.InspectPageReply, error)) {
	request := &wire.InspectPageRequest{Page: wire.GetRequest{Object: getObjectID(operation.Shard, page), Digest: page.Digest}, ListsValues: listsValues}
	s.escalate(operation, page, request, 0, func(_ wire.NodeID, reply wire.Value, _ []wire.NodeID) bool {
		inspection, isInspection := reply.(*wire.InspectPageReply)
		if isInspection {
			done(inspection, nil)
		}
		return isInspection
	}, func() { done(nil, api.ErrUnavailable) })
}

func (s *Store) handleInspectPage(caller rpc.Caller, request *wire.InspectPageRequest) {
	s.readCopy(caller, &request.Page, func(data []byte) {
		records, err := index.PageData(data).DecodeRecords()
		if err != nil {
			caller.Refuse(wire.RefusalUnavailable)
			return
		}
		holders := s.directory.Catalog.Roster.Holders
		reply := &wire.InspectPageReply{MinCopyCount: uint8(holders.GetMinCopyCount(records)), CountedVersion: holders.Version}
		if request.ListsValues {
			reply.Values = ListHeldValues(records, caller.Node)
		}
		caller.Reply(reply)
	})
}

// ListHeldValues returns the references in records that list holder.
func ListHeldValues(records []wire.Record, holder wire.NodeID) (values []wire.Reference) {
	for _, record := range records {
		if record.Value != nil && slices.Contains(record.Value.Holders.GetNodes(), holder) {
			values = append(values, *record.Value)
		}
	}
	return values
}
