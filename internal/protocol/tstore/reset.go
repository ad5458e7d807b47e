package tstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	survivorTimeout = time.Second
	// maxUndecidedRecordBytes bounds the records in a wire.SurvivorReply, which must arrive within survivorTimeout.
	maxUndecidedRecordBytes = 256 << 10
)

// Survivors describes what the nodes of the roster still have of a shard.
type Survivors struct {
	// Source is the newest committed state, or nil if no node that answered has one.
	Source *wire.ResetSource
	// SilentNodes did not answer, and may have a newer state.
	SilentNodes []wire.NodeID
	// UndecidedRecords has the reported records of Source.UndecidedRanges, in log order.
	UndecidedRecords []wire.Record
}

// handleSurvivorRequest applies no entry that is not known to be committed: the lost majority may have replaced
// it, and reported its write as failed.
func (s *Store) handleSurvivorRequest(caller rpc.Caller, request *wire.SurvivorRequest) {
	shard, reply := request.Group.Shard, new(wire.SurvivorReply)
	if !s.directory.HasShard(shard) {
		caller.Refuse(wire.RefusalUnavailable)
		return
	}
	maxRecordBytes := 0
	if s.endpoint.GetActiveFormat() >= wire.SafetyFormat {
		maxRecordBytes = maxUndecidedRecordBytes
	}
	for _, g := range slices.Clone(s.groups) {
		hasState := g.address.Shard == shard && g.machine.hasState() && !g.handover.isDeleted
		if !hasState || g.address.Epoch < reply.Source.Group.Epoch {
			continue
		}
		if g.machine.applyThrough(g.log.applied.Position); g.address == request.Group {
			g.machine.applyThrough(request.Committed)
		}
		reply.Committed, reply.Last = g.log.applied.Position.GetNewer(g.machine.state.Applied), g.log.last
		reply.UndecidedChanges = g.machine.listUndecidedChanges(maxRecordBytes)
		reply.Source = wire.ResetSource{
			Group: g.address, Checkpoint: g.machine.state.GetCheckpoint(), Nodes: []wire.NodeID{s.endpoint.Self}, Version: g.machine.state.Metadata.Version, Watermark: g.machine.state.Watermark,
			DrawnAt: g.descriptor.DrawnAt, IsRestoring: g.machine.state.IsRestoring(), RetainsDerivedResults: true,
		}
	}
	reply.Descriptor = s.directory.GetDescriptor(shard)
	caller.Reply(reply)
}

// FindSurvivors asks every node of the roster but excludedNodes for its newest state of shard, and learns their descriptors.
// No smaller set is enough: lost members may have rotated to any node, and no descriptor names the members of earlier groups.
func (s *Store) FindSurvivors(shard wire.ShardID, excludedNodes []wire.NodeID, done func(Survivors)) {
	var nodes []wire.NodeID
	for _, node := range s.directory.Catalog.Roster.Nodes {
		nodes = append(nodes, node.ID)
	}
	s.querySurvivors(excludeNodes(nodes, excludedNodes...), &wire.SurvivorRequest{Group: s.directory.GetDescriptor(shard).Group}, done)
}

func (s *Store) querySurvivors(nodes []wire.NodeID, request *wire.SurvivorRequest, done func(Survivors)) {
	var replies []*wire.SurvivorReply
	hasReplied := make([]bool, len(nodes))
	query := &rpc.FanOut{Nodes: nodes, Request: request, Timeout: survivorTimeout}
	query.AcceptReply = func(index int, body wire.Value) bool {
		reply, isReply := body.(*wire.SurvivorReply)
		if hasReplied[index] = isReply && reply.Descriptor != nil; hasReplied[index] {
			s.directory.Learn(reply.Descriptor, nodes[index])
			replies = append(replies, reply)
		}
		return hasReplied[index]
	}
	query.Done = func() {
		source, committed, undecided := selectResetSource(replies)
		// One member may know of a commit whose entries only another has.
		if source != nil && source.Checkpoint.Position.Index < committed.Index && request.Committed.Index == 0 {
			s.querySurvivors(nodes, &wire.SurvivorRequest{Group: source.Group, Committed: committed}, done)
			return
		}
		survivors := Survivors{Source: source, UndecidedRecords: listUndecidedRecords(undecided)}
		for index, node := range nodes {
			if !hasReplied[index] {
				survivors.SilentNodes = append(survivors.SilentNodes, node)
			}
		}
		done(survivors)
	}
	s.endpoint.StartFanOut(query)
}

// selectResetSource returns the newest state in replies, or nil, the newest committed position of its group, and the
// changes that may follow the state.
func selectResetSource(replies []*wire.SurvivorReply) (source *wire.ResetSource, committed wire.Position, undecided []wire.UndecidedChange) {
	replies = slices.DeleteFunc(replies, func(reply *wire.SurvivorReply) bool { return len(reply.Source.Nodes) == 0 })
	if len(replies) == 0 {
		return nil, committed, nil
	}
	source = new(slices.MaxFunc(replies, func(first, second *wire.SurvivorReply) int {
		return cmp.Or(cmp.Compare(first.Source.Group.Epoch, second.Source.Group.Epoch), cmp.Compare(first.Source.Checkpoint.Position.Index, second.Source.Checkpoint.Position.Index))
	}).Source)
	source.Nodes = nil
	lastIndex := source.Checkpoint.Position.Index
	for _, reply := range replies {
		if reply.Source.Group != source.Group {
			continue
		}
		committed, lastIndex = committed.GetNewer(reply.Committed), max(lastIndex, reply.Last.Index)
		for _, change := range reply.UndecidedChanges {
			if applied := source.Checkpoint.Position; change.Position.Index > applied.Index && change.Position.Term >= applied.Term {
				source.UndecidedRanges, undecided = append(source.UndecidedRanges, change.Keys), append(undecided, change)
			}
		}
		if reply.Source.Checkpoint == source.Checkpoint {
			source.Nodes = append(source.Nodes, reply.Source.Nodes...)
		}
	}
	source.UndecidedCount = lastIndex - source.Checkpoint.Position.Index
	return source, committed, undecided
}

// listUndecidedRecords returns one record for each position in changes that has one, in log order.
func listUndecidedRecords(changes []wire.UndecidedChange) (records []wire.Record) {
	changes = slices.DeleteFunc(changes, func(change wire.UndecidedChange) bool { return change.Record == nil })
	slices.SortFunc(changes, func(first, second wire.UndecidedChange) int {
		return cmp.Or(cmp.Compare(first.Position.Term, second.Position.Term), cmp.Compare(first.Position.Index, second.Position.Index))
	})
	for _, change := range slices.CompactFunc(changes, func(first, second wire.UndecidedChange) bool { return first.Position == second.Position }) {
		records = append(records, *change.Record)
	}
	return records
}

// DrawResetGroup probes a group that can replace the lost one of shard. done receives nil if too few nodes
// answer. The descriptor names no incarnation, so its members start by recovering, as in a new cluster.
func (s *Store) DrawResetGroup(shard wire.ShardID, generation wire.Generation, source *wire.ResetSource, done func(*wire.Descriptor)) {
	epoch := generation.GetFirstEpoch()
	descriptor := &wire.Descriptor{
		Group:   wire.GroupAddress{Shard: shard, Epoch: epoch, ID: wire.GroupID(s.endpoint.Random.Uint64())},
		DrawnAt: s.endpoint.GetRecordedTime(), Watermark: epoch, RollbackLimit: uint8(getRollbackLimit(s.directory.Catalog.Roster)),
		CatalogVersion: s.directory.GetDescriptor(shard).CatalogVersion,
		Order:          s.directory.GetSuccessorOrder(s.directory.GetDescriptor(shard), epoch),
	}
	if source != nil {
		descriptor.Source, descriptor.Watermark = source, source.Watermark
	}
	minSize := placement.GetMinGroupSize(s.directory.Catalog.Roster.GroupSize)
	s.endpoint.StartRace(newMemberDraw(s.endpoint, s.directory, minSize, wire.ProbeRequest{}, func(members []wire.Member) {
		if members == nil {
			done(nil)
			return
		}
		for _, member := range members {
			descriptor.Members = append(descriptor.Members, wire.Member{Node: member.Node, Disk: member.Disk})
		}
		done(descriptor)
	}))
}
