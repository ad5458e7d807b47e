package tstore

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// DrawResetGroup probes a group that can replace the lost one of shard. done receives nil if too few nodes
// answer. The descriptor names no incarnation, so its members start by recovering, as in a new cluster.
func (s *Store) DrawResetGroup(shard wire.ShardID, generation wire.Generation, source *wire.ResetSource, done func(*wire.Descriptor)) {
	epoch := generation.GetFirstEpoch()
	descriptor := &wire.Descriptor{
		Group:   wire.GroupAddress{Shard: shard, Epoch: epoch, ID: wire.GroupID(s.endpoint.Random.Uint64())},
		DrawnAt: s.endpoint.GetTimestamp(), Watermark: epoch, RollbackLimit: uint8(getRollbackLimit(s.directory.Catalog.Roster)),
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
