package maintenance

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// deletedShareDivisor is the inverse of the share of a page's keys whose deletion causes a flush. So a deletion
// rewrites at most that many records.
const deletedShareDivisor = 4

// flushDeletedKeys flushes the pages with many tombstones in recent. A tombstone is small, so recent can stay
// within its budget while it hides any amount of data. A leader whose disk is full flushes every tombstone.
func (m *Maintainer) flushDeletedKeys(s *schedule, state *index.State, ranges []index.Range) {
	isFull := m.endpoint.Disk.GetSpaceLevel() != env.SpaceSufficient
	var due []index.Range
	for _, summary := range ranges {
		if keyCount := summary.Page.RecordCount; keyCount > 0 && summary.TombstoneCount > 0 && (isFull || summary.TombstoneCount*deletedShareDivisor >= keyCount) {
			due = append(due, summary)
		}
	}
	slices.SortStableFunc(due, func(first, second index.Range) int { return second.TombstoneCount - first.TombstoneCount })
	for ; len(due) > 0 && s.flushCount < maxFlushJobs/2; due = due[1:] {
		m.startJob(s, state, due[0].Page, 0)
	}
}

// isSpaceFreed reports whether the flush of view stores no more bytes than it supersedes. replaced holds the values
// in its pages that its records replace.
func isSpaceFreed(view *wire.View, replaced []*wire.Reference) bool {
	addedSize := 0
	for _, record := range view.Records {
		if !record.IsTombstone {
			addedSize += index.GetRecordSize(&record)
		}
	}
	for _, value := range replaced {
		addedSize -= int(value.Size)
	}
	return len(view.Records) > 0 && addedSize <= 0
}
