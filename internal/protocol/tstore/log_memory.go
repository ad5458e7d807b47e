package tstore

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The groups of a node share two budgets for their entries in memory, each Config.MemoryLimit over its divisor. A log
// also retains the entries of its previous compaction. Its commands share their memory with the history.
const (
	historyMemoryDivisor = 16
	logMemoryDivisor     = 32
)

// exceedsMemoryShare reports that all groups together exceed a budget, and g its equal share of it.
func (s *Store) exceedsMemoryShare(g *group, divisor int64, getSize func(*group) int) bool {
	budget := s.config.MemoryLimit / divisor
	if budget == 0 || int64(getSize(g))*int64(len(s.groups)) <= budget {
		return false
	}
	for _, other := range s.groups {
		budget -= int64(getSize(other))
	}
	return budget < 0
}

// trimHistory must be called after each entry that g applies.
func (s *Store) trimHistory(g *group) {
	exceedsShare := s.exceedsMemoryShare(g, historyMemoryDivisor, func(g *group) int { return g.machine.historyBytes })
	g.machine.trimHistory(exceedsShare, func(position wire.Position) bool {
		return s.transfers.HasPinBefore(g.address, position)
	})
}

// getCompactionBytes returns the least size at which the log of g is replaced by a snapshot.
func (s *Store) getCompactionBytes(g *group) int {
	if s.exceedsMemoryShare(g, logMemoryDivisor, func(g *group) int { return g.log.entryBytes }) {
		return min(g.log.entryBytes, s.config.CompactionBytes)
	}
	return s.config.CompactionBytes
}

// recentMemoryDivisor gives the budget for the unflushed records and changes of a node's groups.
const recentMemoryDivisor = 4

// idleTailMemoryDivisor gives the budget for the changes that wait behind fresh values in a node's groups.
const idleTailMemoryDivisor = 8

// ExceedsIdleTailShare reports that the tail of state, without its fresh values, takes over an equal share of that budget.
func (s *Store) ExceedsIdleTailShare(state *index.State) bool {
	_, tailSize := state.EstimateUnflushedMemory()
	return s.config.MemoryLimit != 0 && int64(tailSize-state.GetFreshSize())*int64(len(s.groups)) > s.config.MemoryLimit/idleTailMemoryDivisor
}

// minTailLimit is the least that index.MaxTailSize is lowered to. Its half, the limit for imports, must exceed
// index.MaxIdleTailSize, or an import and the keeper would wait for each other.
const minTailLimit = 2 * (index.MaxIdleTailSize + 2*index.DefaultImportSegmentSize)

// isImportAboveMemoryShare applies a lowered limit of the tail to imports. The state machine applies only the full one.
func (g *group) isImportAboveMemoryShare(command *wire.Command) bool {
	swap, isSwap := command.Body.(*wire.Swap)
	return isSwap && len(swap.ImportedRecords) > 0 && g.store.computeRecentLimit(g) != 0 && g.isTailAbove(index.MaxTailSizeForValues, command)
}

// computeRecentLimit returns the size of recent that the other groups leave to g, or zero if index.MaxRecentSize applies.
// It is never so low that a shard whose flushes succeed would notice it. The members are assumed to be like their leader.
func (s *Store) computeRecentLimit(g *group) int {
	if s.config.MemoryLimit == 0 || !g.raft.isLeader() {
		return 0
	}
	state := g.machine.state
	minLimit := state.GetMinRecentLimit(g.proposals.computeResultLimit())
	// Quotas start at half of a limit.
	if max(state.GetRecentSize(), state.GetChangeLog().GetTailSize()) <= minLimit/2 {
		return 0
	}
	ownSize, _ := state.EstimateUnflushedMemory()
	budget, backlogCount := int(s.config.MemoryLimit/recentMemoryDivisor), 0
	freeSize := budget + ownSize
	for _, other := range s.groups {
		if other.machine.hasState() && !other.isRetired && other.address.Shard != wire.SystemShard {
			recentSize, tailSize := other.machine.state.EstimateUnflushedMemory()
			// A healthy shard keeps such a tail, which must not lower the limits.
			if other.machine.state.GetChangeLog().GetTailSize() <= index.MaxIdleTailSize {
				tailSize = 0
			}
			if freeSize -= recentSize + tailSize; other.machine.state.GetRecentSize() > minLimit/2 {
				backlogCount++
			}
		}
	}
	// With freeSize alone, the limits would fall so late that the quotas left other tokens almost nothing.
	share := int64(min(freeSize, budget/max(backlogCount, 1)))
	if limit := max(int(share*int64(state.GetRecentSize()+1)/int64(ownSize+1)), minLimit); limit < index.MaxRecentSize {
		return limit
	}
	return 0
}
