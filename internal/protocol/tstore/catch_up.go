package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// These rules let a lagging member catch up, and count it only once it has. See journal/bug-lagging-member.md.
const (
	// maxCatchUpFactor, times the size of a snapshot, bounds the entries that a leader keeps for a lagging member. That
	// covers a transfer during which the log grows several times as fast.
	maxCatchUpFactor = 8
	// A member lags if it lacks an entry that was applied one to two lagIntervals ago.
	lagInterval = time.Second
)

// listCatchUpIndexes returns, for each member that has needed a snapshot and answers this leader, the index after
// which it needs the entries.
func (g *group) listCatchUpIndexes() (indexes []uint64) {
	if !g.raft.isLeader() {
		return nil
	}
	for _, progress := range g.leader.members {
		if progress.snapshotIndex > 0 && g.endpoint.Clock.Now()-progress.heardAt < missingTimeout {
			indexes = append(indexes, max(progress.acceptedIndex, progress.snapshotIndex))
		}
	}
	return indexes
}

// hasEntriesWithin reports whether the log has all entries after afterIndex, and they take at most maxBytes.
// afterIndex must be below the last synced index.
func (l *raftLog) hasEntriesWithin(afterIndex uint64, maxBytes int) bool {
	entries, _ := l.storage.Entries(afterIndex+1, l.last.Index+1, uint64(maxBytes))
	return uint64(len(entries)) == l.last.Index-afterIndex
}

// lagLimit follows the applied position with a delay of one to two lagIntervals.
type lagLimit struct {
	position, next wire.Position
	sampledAt      time.Duration
}

// advanceTo must be called before each change of applied, and before each use of position.
func (l *lagLimit) advanceTo(now time.Duration, applied wire.Position) {
	if age := now - l.sampledAt; age >= 2*lagInterval {
		*l = lagLimit{applied, applied, now}
	} else if age >= lagInterval {
		*l = lagLimit{l.next, applied, now}
	}
}

// isCaughtUp reports whether the sender of reply has the state, and a log that does not lag. reply.Last alone may
// be a recovery floor, and reply.Applied alone may be ahead of the log.
func (g *group) isCaughtUp(reply *wire.BarrierReply) bool {
	g.lagLimit.advanceTo(g.endpoint.Clock.Now(), g.getApplied())
	limit, applied := g.lagLimit.position, reply.Applied.Position
	return applied.Index > 0 && !reply.Last.IsBefore(limit) && !applied.GetNewer(reply.Acknowledged).IsBefore(limit)
}

// ListRecoveringShards returns the shards whose current group has this node from before its restart, until the node
// has recovered there and a leader has brought its log up to its floor.
func (s *Store) ListRecoveringShards() (shards []wire.ShardID) {
	for _, g := range s.groups {
		floor := g.recovery.getVotingFloor()
		isLagging := g.log.last.IsBefore(floor) || g.getApplied().GetNewer(g.log.acknowledged).IsBefore(floor)
		if !g.isRetired && g.recovery.hasRestarted && (g.recovery.isRecovering || isLagging) {
			shards = append(shards, g.address.Shard)
		}
	}
	return shards
}
