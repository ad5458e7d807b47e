package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// ShardProgress is the newest state of a shard that any process has reported.
type ShardProgress struct {
	// Leader won the greatest (LeaderEpoch, LeaderTerm). It may have crashed since. LeaderEpoch is zero
	// before the first election.
	Leader      wire.NodeID
	LeaderEpoch wire.Epoch
	LeaderTerm  uint64
	// AppliedEpoch is the greatest epoch in which an entry was applied.
	AppliedEpoch wire.Epoch
}

// processID identifies one process start.
type processID struct {
	node       wire.NodeID
	startIndex int
}

// groupPosition is a term or a log index of one group.
type groupPosition struct {
	shard    wire.ShardID
	epoch    wire.Epoch
	position uint64
}

type appliedEntry struct {
	term, commandHash uint64
	process           processID
	appliedAt         time.Duration
}

type shardReplica struct {
	process processID
	shard   wire.ShardID
}

// appliedProgress describes the last entry that a replica has applied. Every write that was acknowledged before committedAt precedes it.
type appliedProgress struct {
	epoch       wire.Epoch
	committedAt time.Duration
}

func (e appliedEntry) differsFrom(other appliedEntry) bool {
	return e.term != other.term || e.commandHash != other.commandHash
}

// invariantChecker fails the world if a term has two leaders, an index has two entries, or replicas differ.
type invariantChecker struct {
	world   *simenv.World
	leaders map[groupPosition]processID
	// entries holds the first application of each index, or all of them if isPastBound is set.
	entries     map[groupPosition][]appliedEntry
	lastApplied map[shardReplica]appliedProgress
	// progress is indexed by shard, including the system shard.
	progress []ShardProgress
	// isPastBound records conflicts in conflictingShards, instead of failing. reporters holds the last process
	// that found a divergence of each shard.
	isPastBound       bool
	conflictingShards map[wire.ShardID]bool
	reporters         map[wire.ShardID]processID
}

func newInvariantChecker(world *simenv.World, shardCount int) *invariantChecker {
	return &invariantChecker{
		world:             world,
		leaders:           map[groupPosition]processID{},
		entries:           map[groupPosition][]appliedEntry{},
		lastApplied:       map[shardReplica]appliedProgress{},
		progress:          make([]ShardProgress, shardCount+1),
		conflictingShards: map[wire.ShardID]bool{},
		reporters:         map[wire.ShardID]processID{},
	}
}

func (c *invariantChecker) createObserver(process processID) core.Observer {
	return core.Observer{
		OnLeader: func(shard wire.ShardID, epoch wire.Epoch, term uint64) {
			c.checkLeader(groupPosition{shard, epoch, term}, process)
		},
		OnDivergence: func(shard wire.ShardID) {
			c.world.Logger.Info("divergence found", "node", process.node, "shard", shard)
			c.reporters[shard] = process
			c.recordConflict(shard, fmt.Errorf("node %d found that replicas of shard %d differ", process.node, shard))
		},
		OnApply: func(shard wire.ShardID, epoch wire.Epoch, index, term uint64, command []byte) {
			c.checkEntry(groupPosition{shard, epoch, index}, appliedEntry{term, xxhash.Sum64(command), process, c.world.Now()})
		},
	}
}

func (c *invariantChecker) recordConflict(shard wire.ShardID, conflict error) {
	if c.conflictingShards[shard] = true; !c.isPastBound {
		c.world.Fail(conflict)
	}
}

func (c *invariantChecker) checkLeader(term groupPosition, leader processID) {
	if earlier, exists := c.leaders[term]; exists && earlier != leader {
		c.recordConflict(term.shard, fmt.Errorf("shard %d, epoch %d, term %d has two leaders: %+v and %+v",
			term.shard, term.epoch, term.position, earlier, leader))
	}
	c.leaders[term] = leader
	progress := &c.progress[term.shard]
	if term.epoch > progress.LeaderEpoch || term.epoch == progress.LeaderEpoch && term.position > progress.LeaderTerm {
		progress.Leader, progress.LeaderEpoch, progress.LeaderTerm = leader.node, term.epoch, term.position
	}
}

func (c *invariantChecker) checkEntry(index groupPosition, entry appliedEntry) {
	if len(c.entries[index]) == 0 || c.isPastBound {
		c.entries[index] = append(c.entries[index], entry)
	}
	c.lastApplied[shardReplica{entry.process, index.shard}] = appliedProgress{index.epoch, c.entries[index][0].appliedAt}
	c.progress[index.shard].AppliedEpoch = max(c.progress[index.shard].AppliedEpoch, index.epoch)
	if earlier := c.entries[index][0]; earlier.differsFrom(entry) {
		c.recordConflict(index.shard, fmt.Errorf("shard %d, epoch %d, index %d has two applied entries: %+v and %+v",
			index.shard, index.epoch, index.position, earlier, entry))
	}
}

// findConflictingIndex returns the first index of shard at which two running processes have applied different entries.
func (c *invariantChecker) findConflictingIndex(shard wire.ShardID, isRunning func(processID) bool) (first groupPosition, exists bool) {
	for index, entries := range c.entries {
		running := slices.DeleteFunc(slices.Clone(entries), func(entry appliedEntry) bool { return !isRunning(entry.process) })
		if index.shard == shard && len(running) > 0 && slices.ContainsFunc(running, running[0].differsFrom) &&
			(!exists || cmp.Or(cmp.Compare(index.epoch, first.epoch), cmp.Compare(index.position, first.position)) < 0) {
			first, exists = index, true
		}
	}
	return first, exists
}
