package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/readserver"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// peerMonitor implements congestionMonitor.
type peerMonitor struct {
	*rpc.Endpoint
	readServer *readserver.Server
	// lastReadShard is the shard of the newest client read.
	lastReadShard wire.ShardID

	isChecking                   bool
	checkStartedAt, checkEndedAt time.Duration
}

// isShardCheckSlow runs one check at a time, and reuses its result for maxLatency.
func (m *peerMonitor) isShardCheckSlow(maxLatency time.Duration) bool {
	now := m.Clock.Now()
	switch {
	case m.isChecking:
		return now-m.checkStartedAt >= maxLatency
	case now < m.checkEndedAt+maxLatency:
		return m.checkEndedAt-m.checkStartedAt >= maxLatency
	}
	m.isChecking, m.checkStartedAt = true, now
	m.readServer.CheckShard(m.lastReadShard, func() { m.isChecking, m.checkEndedAt = false, m.Clock.Now() })
	return false
}
