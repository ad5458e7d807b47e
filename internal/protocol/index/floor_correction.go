package index

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A write ID floor that has followed wrong clocks into the future refuses every write. From wire.SafetyFormat on, a
// correction lowers it. No clock affects the safety of that: the state has ranges that cover the time of each client's ID
// that a command has named, and the correction keeps those expired. See journal/bug-clock-jump-with-derived-ids.md.

const (
	// Ranges that are closer than minTimeRangeGap merge, and so do the oldest two beyond maxTimeRangeCount.
	minTimeRangeGap   = time.Hour
	maxTimeRangeCount = 8
	// A correction that cannot lower the floor evicts only the results that are at least minFutureResultLead ahead.
	minFutureResultLead = 3 * time.Hour
	// timeRangeStep limits the copies of the ranges to one for each second of ID time.
	timeRangeStep = wire.Timestamp(time.Second / time.Millisecond)
)

// timeRanges is immutable. Only addRange needs it to be sorted.
type timeRanges []wire.TimeRange

// findRange returns the range that contains timestamp.
func (ranges timeRanges) findRange(timestamp wire.Timestamp) (_ wire.TimeRange, isFound bool) {
	for _, candidate := range ranges {
		if candidate.Start <= timestamp && timestamp < candidate.End {
			return candidate, true
		}
	}
	return wire.TimeRange{}, false
}

// addRange returns ranges that cover at least these and added.
func (ranges timeRanges) addRange(added wire.TimeRange) (merged timeRanges) {
	position := 0
	for position < len(ranges) && ranges[position].Start < added.Start {
		position++
	}
	for _, next := range slices.Concat(ranges[:position], timeRanges{added}, ranges[position:]) {
		if last := len(merged) - 1; last >= 0 && next.Start < merged[last].End.Add(minTimeRangeGap) {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	if len(merged) > maxTimeRangeCount {
		merged[1].Start, merged = merged[0].Start, merged[1:]
	}
	return merged
}

// recordIDTimes precedes every other rule of command.
func (s *State) recordIDTimes(command *wire.Command) {
	if s.Metadata.Format < wire.SafetyFormat {
		return
	}
	s.initializeIDTimes()
	switch body := command.Body.(type) {
	case *wire.Write:
		s.recordIDTime(body.ID)
		for index := range command.Merged {
			s.recordIDTime(command.Merged[index].Write.ID)
		}
	case *wire.Cancel:
		s.recordIDTime(body.ID)
	case *wire.Swap:
		s.recordIDTime(body.ImportID)
	case *wire.CatalogChange:
		s.recordIDTime(body.ID)
	case *wire.ImportCommand:
		s.recordIDTime(body.ID)
		for _, id := range body.PreviousIDs {
			s.recordIDTime(id)
		}
	}
}

// initializeIDTimes covers what the shard has decided before it had ranges.
func (s *State) initializeIDTimes() {
	if len(s.usedIDTimes) > 0 {
		return
	}
	s.usedIDTimes = timeRanges{{End: max(1, s.Metadata.WriteIDTime, s.Metadata.CancelledIDTime)}}
	s.results.AscendRecords(wire.WriteID{}, func(result wire.WriteRecord) bool {
		if result.IsLate {
			result.ID = result.ID.WithTimestamp(result.ID.GetTimestamp().Add(-DefaultResultRetention))
		}
		s.recordIDTime(result.ID)
		return true
	})
}

func (s *State) recordIDTime(id wire.WriteID) {
	if timestamp := id.GetTimestamp(); !s.isAnswerFinal(id) {
		s.usedIDTimes = s.usedIDTimes.addRange(wire.TimeRange{Start: timestamp, End: (timestamp/timeRangeStep + 1) * timeRangeStep})
	}
}

// recordLostIDTimes follows a floor that expires the IDs of a lost history, whose commands this state has not seen.
func (s *State) recordLostIDTimes() {
	if s.Metadata.Format >= wire.SafetyFormat {
		s.initializeIDTimes()
		s.usedIDTimes = s.usedIDTimes.addRange(wire.TimeRange{End: s.Metadata.WriteIDTime.Add(wire.MaxWriteIDLead)})
	}
}

// isAnswerFinal reports that no correction changes the expiry or the cancellation of id. It holds after each command that
// names id, so only an answer without such a command must check it. mayPrecedeCorrection covers a derived ID.
func (s *State) isAnswerFinal(id wire.WriteID) bool {
	_, isUsed := s.usedIDTimes.findRange(id.GetTimestamp())
	return isUsed || id.IsDerived() || len(s.usedIDTimes) == 0
}

// isExpiredByCorrection reports that id may have had an answer before the last correction.
func (s *State) isExpiredByCorrection(id wire.WriteID) bool {
	_, isExpired := s.expiredIDTimes.findRange(id.GetTimestamp())
	return isExpired && !id.IsDerived()
}

// ExpiresIDsAt reports that the shard expires a client's new ID with timestamp.
func (s *State) ExpiresIDsAt(timestamp wire.Timestamp) bool {
	return timestamp < s.Metadata.WriteIDTime || s.isExpiredByCorrection(wire.WriteID{}.WithTimestamp(timestamp))
}

// mayPrecedeCorrection reports that write, which has a derived ID, may be a copy of a request whose result a correction has
// evicted. That holds until the floor moves again, after the retention. It holds forever for a value that the shard may have deleted.
func (s *State) mayPrecedeCorrection(write *wire.Write) bool {
	m, value := &s.Metadata, write.Record.Value
	return m.CorrectionEpoch != 0 && (m.WriteIDTime == m.CorrectedIDTime || value != nil && value.Epoch <= m.CorrectionEpoch)
}

func (s *State) mayCorrect() bool {
	return len(s.usedIDTimes) > 0 && s.Metadata.CorrectionEpoch != s.Epoch && !s.IsRestoring()
}

// HasFutureResults reports that a correction to now would free a quarter of resultLimit.
func (s *State) HasFutureResults(now wire.Timestamp, resultLimit int) bool {
	return s.mayCorrect() && s.results.FindNewestID(resultLimit/4, now.Add(minFutureResultLead)) != wire.WriteID{}
}

// GetCorrectedFloor returns the write ID floor after a correction to now. It is the present floor if no correction is possible.
func (s *State) GetCorrectedFloor(now wire.Timestamp) wire.Timestamp {
	if !s.mayCorrect() {
		return s.Metadata.WriteIDTime
	}
	used, _ := s.usedIDTimes.findRange(now)
	return min(max(now, used.End), s.Metadata.WriteIDTime)
}

// correctWriteIDFloor also evicts every result, because those would take their space until the time of the wrong clocks.
func (s *State) correctWriteIDFloor(now wire.Timestamp) {
	m, floor := &s.Metadata, s.GetCorrectedFloor(now)
	if floor == m.WriteIDTime {
		s.evictFutureResults(now.Add(minFutureResultLead))
		return
	}
	s.results.EvictRecords(s.results.GetNewestID().GetTimestamp() + 1)
	s.expiredIDTimes, s.cancelledPrefixes = s.usedIDTimes, nil
	m.WriteIDTime, m.CorrectedIDTime, m.CorrectionEpoch = floor, floor, s.Epoch
	m.CancelledIDTime, m.KeyMarkerTime, m.StrictDerivedIDTime = 0, 0, m.DerivedIDTime
	s.imports.rewindTime(floor)
}

// evictFutureResults evicts the results from start on, which wrong clocks have dated although the floor has not followed them.
func (s *State) evictFutureResults(start wire.Timestamp) {
	if !s.mayCorrect() {
		return
	}
	var kept []wire.WriteRecord
	s.results.AscendRecords(wire.WriteID{}, func(result wire.WriteRecord) bool {
		if result.ID.GetTimestamp() < start {
			kept = append(kept, result)
		}
		return result.ID.GetTimestamp() < start
	})
	s.results = newResultTable(s.results.quota, s.results.lateQuota)
	for run := range slices.Chunk(kept, maxPieceItemCount) {
		s.results.LoadRecords(run)
	}
	expired := slices.DeleteFunc(slices.Clone(s.expiredIDTimes), func(earlier wire.TimeRange) bool { return earlier.End <= s.Metadata.WriteIDTime })
	for _, used := range s.usedIDTimes {
		// A late result has a later time than its ID.
		if used.Start = max(used.Start, start.Add(-DefaultResultRetention)); used.Start < used.End {
			expired = append(expired, used)
		}
	}
	s.expiredIDTimes, s.Metadata.CorrectionEpoch, s.Metadata.StrictDerivedIDTime = expired, s.Epoch, s.Metadata.DerivedIDTime
}

// rewindTime keeps the age of each run, although now precedes the table's time.
func (t *ImportTable) rewindTime(now wire.Timestamp) {
	if t.isEmpty() {
		return
	}
	header, step := &t.header, t.header.UpdatedAt-now
	header.UpdatedAt, header.RetainedUntil = now, header.RetainedUntil-step
	for _, runs := range []*[]wire.ImportRun{&header.OpenRuns, &header.FinishedRuns} {
		*runs = slices.Clone(*runs)
		for index := range *runs {
			(*runs)[index].RenewedAt -= step
		}
	}
}
