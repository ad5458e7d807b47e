package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// fullDisksDuration spans the time until a flush that has failed is tried again.
const fullDisksDuration = 5 * time.Second

// ReportFullDisks records that records of shard could not leave recent, because too few holders have free space.
func (s *Store) ReportFullDisks(shard wire.ShardID) {
	if g := s.findGroup(s.directory.GetDescriptor(shard).Group); g != nil {
		g.disksFullUntil = s.endpoint.Clock.Now() + fullDisksDuration
	}
}

// refusesInlineValue reports that write would add a value to logs on full disks. Its holders must then decide.
func (g *group) refusesInlineValue(write *wire.Write) bool {
	return !write.Record.IsTombstone && write.Record.Value == nil && g.raft.isLeader() &&
		(g.endpoint.Clock.Now() < g.disksFullUntil || g.endpoint.Disk.GetSpaceLevel() != env.SpaceSufficient)
}

// hasSpaceForSuccessors reports that the disk can take a further state of every group that has or needs this node,
// because all may rotate at once.
func (s *Store) hasSpaceForSuccessors() bool {
	byteCount, localSizes := 0, map[wire.ShardID]int{}
	for _, g := range s.groups {
		if g.machine.hasState() && !g.handover.isDeleted {
			byteCount += g.machine.estimateStateSize()
			localSizes[g.address.Shard] += g.machine.estimateStateSize()
		}
	}
	for shard, size := range s.probedStateSizes {
		byteCount += max(0, size-localSizes[shard])
	}
	return s.endpoint.Disk.HasSpaceFor(byteCount)
}
