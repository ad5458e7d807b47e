package maintenance

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// urgentAttempt names a range by its start, because a relocation that leaves a blocked value still changes the seed.
type urgentAttempt struct {
	start  string
	cutoff wire.Timestamp
}

// urgentPage is a page that the settings ask to relocate now, with the criteria of its priority.
type urgentPage struct {
	page         *wire.Page
	limit        wire.PlacementLimit
	attemptCount int
	// prefixIndex is the index of the page's first prefix in Settings.FirstPrefixes, or their count if it has none.
	prefixIndex int
	readCount   int
}

// compareUrgency puts a page last once its relocation has failed, so that blocked pages cannot occupy every job.
func compareUrgency(first, second urgentPage) int {
	return cmp.Or(first.attemptCount-second.attemptCount, first.prefixIndex-second.prefixIndex, second.readCount-first.readCount)
}

// selectUrgentPages returns the most urgent pages of ranges that goal selects, at most limit. Ties keep the order of ranges.
func (s *schedule) selectUrgentPages(ranges []index.Range, goal wire.RelocationGoal, settings wire.Settings, limit int) (selected []urgentPage) {
	prefixes := settings.FirstPrefixes.GetPrefixes()
	for _, summary := range ranges {
		if !summary.NeedsUrgentRelocation(goal) {
			continue
		}
		candidate := urgentPage{
			page: summary.Page, limit: summary.GetUrgentLimit(goal), attemptCount: s.urgentAttemptCounts[urgentAttempt{summary.Page.Start, settings.RelocateBefore}],
			prefixIndex: slices.IndexFunc(prefixes, summary.OverlapsPrefix), readCount: s.readCounts[summary.Page.Object.Seed],
		}
		if candidate.prefixIndex < 0 {
			candidate.prefixIndex = len(prefixes)
		}
		selected = append(selected, candidate)
		slices.SortStableFunc(selected, compareUrgency)
		selected = selected[:min(len(selected), limit)]
	}
	return selected
}

// startUrgentJobs fills the free relocation jobs with what the settings ask for now.
func (m *Maintainer) startUrgentJobs(s *schedule, state *index.State, ranges []index.Range) {
	settings := m.directory.Catalog.Settings
	if s.relocationCount >= maxRelocationJobs {
		return
	}
	goal := m.directory.GetDescriptor(state.Shard).GetRelocationGoal(settings)
	// A cutoff that has yet to pass would select the new copies too.
	for _, limit := range []*wire.PlacementLimit{&goal.AllKeys, &goal.PrefixKeys} {
		if !m.endpoint.HasPassed(limit.Time) {
			limit.Time = 0
		}
	}
	for _, urgent := range s.selectUrgentPages(ranges, goal, settings, maxRelocationJobs-s.relocationCount) {
		s.nextScanAt = m.endpoint.Clock.Now() + planInterval
		s.urgentAttemptCounts[urgentAttempt{urgent.page.Start, settings.RelocateBefore}]++
		m.startJob(s, state, urgent.page, urgent.limit)
	}
}
