package index

import (
	"math"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// NeverPlaced is the placement time of a range that refers to no object.
const NeverPlaced = wire.Timestamp(math.MaxInt64)

// Range summarizes one page together with its records in recent.
type Range struct {
	Page *wire.Page
	// End is the first key after the range, or empty if there is none.
	End         string
	RecentCount int
	// RecentSize excludes fresh values.
	RecentSize int
	// TombstoneCount is how many of RecentCount are deletions.
	TombstoneCount int
	// OldestEpoch and OldestPlacedAt are the minimums over the objects that the range refers to.
	OldestEpoch    wire.Epoch
	OldestPlacedAt wire.Timestamp
}

// GetRanges summarizes every page, in key order, with the placement times as they are stored.
func (s *State) GetRanges() []Range {
	return s.GetCorrectedRanges(wire.PlacementBounds{Latest: NeverPlaced})
}

// GetCorrectedRanges is GetRanges with each placement time corrected by bounds.
func (s *State) GetCorrectedRanges(bounds wire.PlacementBounds) []Range {
	pages := s.pages.Values()
	ranges := make([]Range, len(pages))
	for index, page := range pages {
		ranges[index] = Range{Page: page, OldestEpoch: math.MaxUint64, OldestPlacedAt: NeverPlaced}
		if page.RecordCount > 0 {
			ranges[index].OldestEpoch, ranges[index].OldestPlacedAt = page.OldestEpoch, bounds.Correct(page.OldestPlacedAt)
		}
		if index > 0 {
			ranges[index-1].End = page.Start
		}
	}
	remaining := ranges
	s.recent.VisitRecords("", "", func(record *wire.Record) {
		for len(remaining) > 1 && record.Key >= remaining[0].End {
			remaining = remaining[1:]
		}
		current := &remaining[0]
		current.RecentCount++
		if record.IsTombstone {
			current.TombstoneCount++
		}
		current.RecentSize += page.GetRecordSize(record) - GetFreshValueSize(record)
		if record.Value != nil {
			current.OldestEpoch = min(current.OldestEpoch, record.Value.Epoch)
			current.OldestPlacedAt = min(current.OldestPlacedAt, bounds.Correct(record.Value.PlacedAt))
		}
	})
	return ranges
}

// GetUrgentLimit returns the part of goal that applies to the range.
func (r *Range) GetUrgentLimit(goal wire.RelocationGoal) wire.PlacementLimit {
	if r.OverlapsPrefix(goal.Prefix) {
		return goal.AllKeys.Merge(goal.PrefixKeys)
	}
	return goal.AllKeys
}

// NeedsUrgentRelocation reports whether goal selects an object of the range.
func (r *Range) NeedsUrgentRelocation(goal wire.RelocationGoal) bool {
	return r.GetUrgentLimit(goal).Selects(r.OldestEpoch, r.OldestPlacedAt)
}

// OverlapsPrefix reports whether the range can hold a key that starts with prefix.
func (r *Range) OverlapsPrefix(prefix string) bool {
	return strings.HasPrefix(r.Page.Start, prefix) || r.Page.Start < prefix && (r.End == "" || prefix < r.End)
}
