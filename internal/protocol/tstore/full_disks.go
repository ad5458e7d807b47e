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

// refusesInlineValue reports that command would add a value to logs on full disks. Its holders must then decide.
func (g *group) refusesInlineValue(command *wire.Command) bool {
	write := command.Write
	return write != nil && !write.Record.IsTombstone && write.Record.Value == nil && g.isLeader() &&
		(g.endpoint.Clock.Now() < g.disksFullUntil || g.endpoint.Disk.GetSpaceLevel() != env.SpaceSufficient)
}
