package tstore

// The groups of a node share two budgets for their entries in memory, each Config.MemoryLimit over its divisor. A log
// also retains the entries of its previous compaction. Its commands share their memory with the history.
const (
	historyMemoryDivisor = 16
	logMemoryDivisor     = 32
)

// exceedsMemoryShare reports that all groups together exceed a budget, and this one its equal share of it.
func (g *group) exceedsMemoryShare(divisor int64, getSize func(*group) int) bool {
	budget := g.config.MemoryLimit / divisor
	if budget == 0 || int64(getSize(g))*int64(len(g.store.groups)) <= budget {
		return false
	}
	for _, other := range g.store.groups {
		budget -= int64(getSize(other))
	}
	return budget < 0
}

func (g *group) exceedsHistoryShare() bool {
	return g.exceedsMemoryShare(historyMemoryDivisor, func(g *group) int { return g.historyBytes })
}

// getCompactionBytes returns the least size of a log that is replaced by a snapshot.
func (g *group) getCompactionBytes() int {
	if g.exceedsMemoryShare(logMemoryDivisor, func(g *group) int { return g.log.entryBytes }) {
		return min(g.log.entryBytes, g.config.CompactionBytes)
	}
	return g.config.CompactionBytes
}
