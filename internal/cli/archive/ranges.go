package archive

import (
	"slices"
	"time"
)

// TimeRange includes both of its ends.
type TimeRange struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

func (r TimeRange) containsTime(instant time.Time) bool {
	return !instant.Before(r.From) && !instant.After(r.Until)
}

// mergeRanges returns the union of ranges, in ascending order.
func mergeRanges(ranges []TimeRange) (merged []TimeRange) {
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(first, second TimeRange) int { return first.From.Compare(second.From) }) {
		if last := len(merged) - 1; last >= 0 && merged[last].containsTime(next.From) {
			merged[last].Until = getLaterTime(merged[last].Until, next.Until)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// subtractRanges keeps a millisecond, the precision of FormatTime, between the result and each of excluded.
func subtractRanges(ranges, excluded []TimeRange) []TimeRange {
	for _, cut := range excluded {
		var remaining []TimeRange
		for _, r := range ranges {
			before, after := TimeRange{r.From, getEarlierTime(r.Until, cut.From.Add(-time.Millisecond))}, TimeRange{getLaterTime(r.From, cut.Until.Add(time.Millisecond)), r.Until}
			remaining = append(remaining, before, after)
		}
		ranges = slices.DeleteFunc(remaining, func(r TimeRange) bool { return r.Until.Before(r.From) })
	}
	return ranges
}

// addUndatedRange records that the changes from ConfirmedUntil to until may have wrong times.
func (p *period) addUndatedRange(until time.Time) {
	p.UndatedRanges = mergeRanges(append(slices.Clip(p.UndatedRanges), TimeRange{getEarlierTime(p.ConfirmedUntil, until), until}))
}

// openUndatedRange must accompany each stored time that the cluster and the referenceClock disagree on. Either may be
// wrong, so the range ends only once they agree again.
func (m *manifest) openUndatedRange(storedTime time.Time) {
	m.getLastPeriod().addUndatedRange(storedTime)
	m.IsUndatedRangeOpen = true
}

// getLatestTime returns the greatest time that p has.
func (p *period) getLatestTime() time.Time {
	latest := p.CompleteUntil
	for _, undated := range p.UndatedRanges {
		latest = getLaterTime(latest, undated.Until)
	}
	for _, listed := range p.Bases {
		latest = getLaterTime(latest, listed.FinishedAt)
	}
	return latest
}

// baseRange has the points in time that a base and the usable segments after it determine. It may be empty.
type baseRange struct {
	base
	TimeRange
	// reachesEnd means that every later segment of the period is usable.
	reachesEnd bool
}

// listBaseRanges omits the bases that have no time, or a key in unusable. That map has the form of manifest.UnusableFiles.
func (m *manifest) listBaseRanges(directory string, p *period, unusable map[string]string) (ranges []baseRange) {
	for _, listed := range p.Bases {
		if listed.FinishedAt.IsZero() || unusable[getBaseName(listed.Segment)] != "" {
			continue
		}
		next := baseRange{listed, TimeRange{listed.FinishedAt, p.CompleteUntil}, true}
		for number := listed.Segment; len(unusable) > 0 && next.reachesEnd && number <= p.LastSegment; number++ {
			if unusable[getSegmentName(number)] != "" {
				next.Until, next.reachesEnd = m.findSegmentStart(directory, p, number), false
			}
		}
		ranges = append(ranges, next)
	}
	return ranges
}

// findSegmentStart returns a time until which the segments before number are complete. It may be zero.
func (m *manifest) findSegmentStart(directory string, p *period, number int) time.Time {
	for ; number >= p.FirstSegment; number-- {
		if header, err := m.newSegmentFile(directory, number).readHeader(); err == nil {
			return getEarlierTime(header.CompleteUntil, p.CompleteUntil)
		}
		for _, listed := range p.Bases {
			if listed.Segment == number && !listed.SegmentStartedAt.IsZero() {
				return listed.SegmentStartedAt
			}
		}
	}
	return time.Time{}
}

// listPeriodRanges returns the points in time that p can restore.
func (m *manifest) listPeriodRanges(directory string, p *period, unusable map[string]string) (ranges []TimeRange) {
	for _, candidate := range m.listBaseRanges(directory, p, unusable) {
		if candidate.containsTime(candidate.From) {
			ranges = append(ranges, candidate.TimeRange)
		}
	}
	return subtractRanges(mergeRanges(ranges), p.UndatedRanges)
}

// listRestorableRanges omits the times that two periods have, because the cluster's clock has shown them twice.
func (m *manifest) listRestorableRanges(directory string, periodIndex int, unusable map[string]string) []TimeRange {
	ranges := m.listPeriodRanges(directory, &m.Periods[periodIndex], unusable)
	for otherIndex := range m.Periods {
		if otherIndex != periodIndex {
			ranges = subtractRanges(ranges, m.listPeriodRanges(directory, &m.Periods[otherIndex], nil))
		}
	}
	return ranges
}

// findOldestNeededBase returns the base before which the archive can be pruned, if there is anything before it.
//
// It counts retention backward through the restorable ranges, in the order of the feed. So no gap, damaged file or step
// of a clock shortens the history, and the newest restorable point always stays.
func (m *manifest) findOldestNeededBase(directory string, retention time.Duration) (_ base, canPrune bool) {
	for periodIndex := len(m.Periods) - 1; periodIndex >= 0; periodIndex-- {
		p := &m.Periods[periodIndex]
		for _, restorable := range slices.Backward(m.listPeriodRanges(directory, p, m.UnusableFiles)) {
			horizon := restorable.Until.Add(-retention)
			if retention = restorable.From.Sub(horizon); retention > 0 {
				continue
			}
			for _, candidate := range slices.Backward(m.listBaseRanges(directory, p, m.UnusableFiles)) {
				if candidate.containsTime(horizon) {
					return candidate.base, candidate.Segment > m.Periods[0].FirstSegment
				}
			}
			return base{}, false
		}
	}
	return base{}, false
}

// dropFilesBefore unlists all that precedes kept.
func (m *manifest) dropFilesBefore(kept base) {
	m.Periods = slices.DeleteFunc(m.Periods, func(p period) bool { return p.LastSegment < kept.Segment })
	first := &m.Periods[0]
	first.Bases = slices.DeleteFunc(slices.Clone(first.Bases), func(listed base) bool { return listed.Segment < kept.Segment })
	first.UndatedRanges = slices.DeleteFunc(slices.Clone(first.UndatedRanges), func(r TimeRange) bool { return r.Until.Before(kept.FinishedAt) })
	first.FirstSegment, first.StartedAt, m.IsPruned = kept.Segment, kept.FinishedAt, true
	isListed := m.collectNames()
	for name := range m.UnusableFiles {
		if !isListed[name] {
			delete(m.UnusableFiles, name)
		}
	}
}
