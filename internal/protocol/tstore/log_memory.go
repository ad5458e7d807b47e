package tstore

import (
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
