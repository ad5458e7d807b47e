package archive

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// FormatTime returns a form that ParseTime reads.
func FormatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }

const undatedCause = "the cluster's or the follower's clock was wrong, so the times of those changes are unknown"

// Gap is a period whose changes the archive lacks. From is zero before the archive's start, and Until after its end.
type Gap struct {
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	Cause string    `json:"cause"`
}

func (gap Gap) String() string {
	switch {
	case gap.From.IsZero():
		return fmt.Sprintf("The archive lacks the changes before %s: %s.", FormatTime(gap.Until), gap.Cause)
	case gap.Until.IsZero():
		return fmt.Sprintf("The archive has a gap since %s: %s.", FormatTime(gap.From), gap.Cause)
	default:
		return fmt.Sprintf("The archive has a gap from %s to %s: %s.", FormatTime(gap.From), FormatTime(gap.Until), gap.Cause)
	}
}

// Status summarizes an archive.
type Status struct {
	ClusterID string `json:"cluster_id"`
	// CompleteUntil is the cluster time before which the archive has every acknowledged change, apart from Gaps.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// LagSeconds is the age of CompleteUntil on this machine's clock.
	LagSeconds float64 `json:"lag_seconds"`
	// IsAheadOfClock means that CompleteUntil is in this machine's future, so that the lag is unknown.
	IsAheadOfClock bool `json:"is_ahead_of_clock,omitempty"`
	// IsRestorable reports that the newest state can be restored.
	IsRestorable     bool        `json:"is_restorable"`
	RestorableRanges []TimeRange `json:"restorable_ranges"`
	Gaps             []Gap       `json:"gaps"`
	// UndatedRanges have changes, but no restorable points, because a clock was wrong.
	UndatedRanges []TimeRange `json:"undated_ranges,omitempty"`
	// UnusableFiles has the error of each file that is absent or known to be damaged, by name.
	UnusableFiles map[string]string `json:"unusable_files,omitempty"`
	// BaseError is that of the last attempt to write a base.
	BaseError string `json:"base_error,omitempty"`
	BaseCount int    `json:"base_count"`
	// ArchivedCount counts all changes since the archive's start, also the pruned ones.
	ArchivedCount int64 `json:"archived_count"`
}

// ReadStatus takes no lock. It checks that the files exist, and relies on the follower's verification of their content.
func ReadStatus(directory string) (Status, error) {
	loaded, err := loadManifest(directory)
	return loaded.getStatus(directory), err
}

func (m *manifest) getStatus(directory string) Status {
	status := Status{
		ClusterID: m.ClusterID, ArchivedCount: m.ArchivedCount, RestorableRanges: []TimeRange{}, Gaps: m.listGaps(),
		UnusableFiles: m.findUnusableFiles(directory), BaseError: m.BaseError,
	}
	for periodIndex := range m.Periods {
		p := &m.Periods[periodIndex]
		lag := time.Since(p.CompleteUntil).Round(time.Millisecond)
		status.CompleteUntil, status.LagSeconds, status.IsAheadOfClock = p.CompleteUntil, max(0, lag.Seconds()), lag < -clockTolerance
		status.BaseCount += len(p.Bases)
		status.IsRestorable = slices.ContainsFunc(m.listBaseRanges(directory, p, status.UnusableFiles), func(candidate baseRange) bool {
			return candidate.reachesEnd && candidate.containsTime(p.CompleteUntil)
		})
		for _, restorable := range m.listRestorableRanges(directory, periodIndex, status.UnusableFiles) {
			// FormatTime truncates, which would print a start that precedes the range.
			if restorable.From = restorable.From.Add(time.Millisecond - 1).Truncate(time.Millisecond); restorable.containsTime(restorable.From) {
				status.RestorableRanges = append(status.RestorableRanges, restorable)
			}
		}
		status.UndatedRanges = append(status.UndatedRanges, p.UndatedRanges...)
	}
	return status
}

// findUnusableFiles adds to UnusableFiles what it can detect without reading a base or a segment.
func (m *manifest) findUnusableFiles(directory string) map[string]string {
	found, exists := m.clone(), map[string]bool{}
	entries, _ := os.ReadDir(directory) // A file that cannot be listed counts as absent.
	for _, entry := range entries {
		exists[entry.Name()] = true
	}
	checkFile := func(name string, minSize int64) {
		if !exists[name] {
			found.setFileError(name, "it is absent")
		} else if minSize > 0 {
			if info, err := os.Stat(filepath.Join(directory, name)); err == nil && info.Size() < minSize {
				found.setFileError(name, fmt.Sprintf("it has %d bytes, and must have %d", info.Size(), minSize))
			}
		}
	}
	for _, p := range m.Periods {
		for number := p.FirstSegment; number < p.LastSegment; number++ {
			checkFile(getSegmentName(number), 0)
		}
		checkFile(getSegmentName(p.LastSegment), p.LastSize)
		for _, listed := range p.Bases {
			if checkFile(getBaseName(listed.Segment), listed.Size); listed.FinishedAt.IsZero() {
				found.setFileError(getBaseName(listed.Segment), "the cluster's clock was wrong at its end, so it serves no --time")
			}
		}
	}
	return found.UnusableFiles
}

func (m *manifest) listGaps() []Gap {
	gaps := []Gap{}
	for periodIndex, p := range m.Periods {
		if p.EndCause != "" {
			gaps = append(gaps, m.getGapAfter(periodIndex))
		}
	}
	return gaps
}

func (m *manifest) getGapAfter(periodIndex int) Gap {
	gap := Gap{From: m.Periods[periodIndex].CompleteUntil, Cause: m.Periods[periodIndex].EndCause}
	if periodIndex+1 < len(m.Periods) {
		gap.Until = m.Periods[periodIndex+1].StartedAt
	}
	return gap
}

// getInitialGap describes the time before the first period.
func (m *manifest) getInitialGap() Gap {
	if m.IsPruned {
		return Gap{Until: m.Periods[0].StartedAt, Cause: "they are older than its retention"}
	}
	return Gap{Until: m.Periods[0].StartedAt, Cause: "it started then"}
}

// listGapsSince includes the initial gap, and the ranges in which no time can select a change.
func (m *manifest) listGapsSince(since time.Time) []Gap {
	gaps := append([]Gap{m.getInitialGap()}, m.listGaps()...)
	for _, p := range m.Periods {
		for _, undated := range p.UndatedRanges {
			gaps = append(gaps, Gap{undated.From, undated.Until, undatedCause})
		}
	}
	if m.IsUndatedRangeOpen && len(m.getLastPeriod().UndatedRanges) > 0 {
		gaps[len(gaps)-1].Until = time.Time{}
	}
	return slices.DeleteFunc(gaps, func(gap Gap) bool { return !gap.Until.IsZero() && !gap.Until.After(since) })
}

// FormatLines lists the restorable ranges, and the causes of the other times.
func (status Status) FormatLines() string {
	var text strings.Builder
	for _, restorable := range status.RestorableRanges {
		fmt.Fprintf(&text, "Every point from %s to %s can be restored.\n", FormatTime(restorable.From), FormatTime(restorable.Until))
	}
	for _, gap := range status.Gaps {
		fmt.Fprintln(&text, gap)
	}
	for _, undated := range status.UndatedRanges {
		fmt.Fprintf(&text, "No point from %s to %s can be restored, because %s.\n", FormatTime(undated.From), FormatTime(undated.Until), undatedCause)
	}
	for _, name := range slices.Sorted(maps.Keys(status.UnusableFiles)) {
		fmt.Fprintf(&text, "The file %s is unusable: %s.\n", name, status.UnusableFiles[name])
	}
	if status.BaseError != "" {
		fmt.Fprintf(&text, "The last base failed: %s.\n", status.BaseError)
	}
	if !status.IsRestorable {
		text.WriteString("The newest changes cannot be restored until a base is complete.\n")
	}
	return text.String()
}
