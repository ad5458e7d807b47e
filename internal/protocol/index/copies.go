package index

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// conflictSequenceGap exceeds the sequences that a holder issues between two comparisons of its disk with a shard.
const conflictSequenceGap = wire.CopySequenceStep << 24

// isConflicting reports that copy sequence is from another process than the committed sequence, and does not follow it. The
// running one of the two processes may then have started from a disk that lacks a copy of the other.
func isConflicting(copySequence wire.CopySequence, committed uint64) bool {
	return copySequence.FirstSequence != 0 && copySequence.GetProcessTag() != committed%wire.CopySequenceStep &&
		copySequence.FirstSequence/wire.CopySequenceStep <= committed/wire.CopySequenceStep
}

// storeCopySequences runs whatever the result of a command is, because a copy sequence is a fact about a disk.
func (s *State) storeCopySequences(copySequences ...wire.CopySequence) {
	for index, copySequence := range copySequences {
		previous := s.GetCommittedCopySequence(copySequence.Node)
		if isConflicting(copySequence, previous) {
			// The holder then finds its disk behind, and refills the shard.
			copySequence.Sequence = max(previous, copySequence.Sequence)/wire.CopySequenceStep*wire.CopySequenceStep + conflictSequenceGap + copySequence.GetProcessTag()
		}
		if copySequence.Sequence > previous {
			s.copySequences.Set(copySequence.Node, copySequence.Sequence)
			s.itemHashSum += (copySequence.Sequence - previous) * s.hashItem(&copySequences[index].Node)
		}
	}
}

// GetCommittedCopySequence returns the sequence of the newest committed copy sequence of node, or zero.
func (s *State) GetCommittedCopySequence(node wire.NodeID) uint64 {
	sequence, _ := s.copySequences.Get(node)
	return sequence
}

// applyPageCopies ignores the updates of rows that have changed.
func (s *State) applyPageCopies(updates []wire.PageCopies) {
	for _, update := range updates {
		page := *s.FindPage(update.Start)
		if page.Object.Seed != update.Seed || page.Revision != update.Revision {
			continue
		}
		page.MinCopyCount, page.CountedVersion, page.HasFewHolders = update.MinCopyCount, update.CountedVersion, update.HasFewHolders
		page.IsDrained = update.IsDrained
		if repair := update.Repair; repair != nil {
			page.Object.Holders, page.Substitutes, page.Revision = repair.Holders, repair.Substitutes, page.Revision+1
			for _, record := range repair.Recent {
				if current := s.FindRecent(record.Key); current != nil && current.Version == record.Version && (record.Value == nil || RefersTo(current, record.Value)) {
					s.recent.StoreRecord(&record)
				}
			}
		}
		s.storePage(&page)
	}
}

// SumRevisions returns the wire.Swap.OldRevisionSum that replaces pages.
func SumRevisions(pages []wire.Page) (sum uint32) {
	for _, page := range pages {
		sum += page.Revision
	}
	return sum
}

// CopyShortfall lists the pages that need a count or a repair.
type CopyShortfall struct {
	Uncounted []*wire.Page
	// ByCopyCount has, at each index below the target count, the pages whose key range has that least copy count.
	ByCopyCount   [][]*wire.Page
	holderVersion wire.Version
	hasFewHolders bool
	isDrained     bool
}

// GetCopyShortfall compares the page table and recent with holders.
func (s *State) GetCopyShortfall(holders *placement.HolderSet) CopyShortfall {
	missingCounts, hasFewHolders := map[*wire.Page]int{}, false
	isDrained := holders.HasLeavingNodes() && s.Metadata.Format >= wire.SafetyFormat
	s.recent.VisitRecords("", "", func(record *wire.Record) {
		isDrained = isDrained && (record.Value == nil || holders.IsDrained(record.Value.Holders))
		if missingCount := holders.TargetCount - holders.GetMinCopyCount([]wire.Record{*record}); missingCount > 0 {
			page := s.FindPage(record.Key)
			missingCounts[page] = max(missingCounts[page], missingCount)
			hasFewHolders = hasFewHolders || holders.HasFewHolders(record.Value.Holders)
		}
	})
	shortfall := CopyShortfall{ByCopyCount: make([][]*wire.Page, holders.TargetCount), holderVersion: holders.Version}
	for _, page := range s.pages.Values() {
		count := holders.TargetCount - missingCounts[page]
		hasFewHolders = hasFewHolders || page.HasFewHolders
		switch {
		case page.RecordCount == 0:
		case page.CountedVersion < holders.Version:
			shortfall.Uncounted = append(shortfall.Uncounted, page)
		default:
			count = min(count, int(page.MinCopyCount))
			isDrained = isDrained && page.IsDrained
		}
		if count < holders.TargetCount {
			shortfall.ByCopyCount[count] = append(shortfall.ByCopyCount[count], page)
		}
	}
	shortfall.hasFewHolders = hasFewHolders && holders.TargetCount == placement.MaxCopyCount && s.Metadata.Format >= wire.SafetyFormat
	shortfall.isDrained = isDrained
	return shortfall
}

// GetSummary returns the totals of the shortfall.
func (c CopyShortfall) GetSummary() wire.CopySummary {
	summary := wire.CopySummary{HolderVersion: c.holderVersion, MinCopyCount: len(c.ByCopyCount), UncountedPageCount: len(c.Uncounted), HasFewHolders: c.hasFewHolders, IsDrained: c.isDrained}
	for count, pages := range c.ByCopyCount {
		if summary.UnderReplicatedPageCount += len(pages); len(pages) > 0 {
			summary.MinCopyCount = min(summary.MinCopyCount, count)
		}
	}
	return summary
}
