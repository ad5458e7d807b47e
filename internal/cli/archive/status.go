package archive

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// FormatTime returns a form that ParseTime reads.
func FormatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }

// TimeRange includes both of its ends.
type TimeRange struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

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
	// IsRestorable reports that CompleteUntil is in RestorableRanges.
	IsRestorable     bool        `json:"is_restorable"`
	RestorableRanges []TimeRange `json:"restorable_ranges"`
	Gaps             []Gap       `json:"gaps"`
	BaseCount        int         `json:"base_count"`
	// ArchivedCount counts all changes since the archive's start, also the pruned ones.
	ArchivedCount int64 `json:"archived_count"`
}

// ReadStatus reads only the manifest, and takes no lock.
func ReadStatus(directory string) (Status, error) {
	loaded, err := loadManifest(directory)
	return loaded.getStatus(time.Now()), err
}

func (m *manifest) getStatus(now time.Time) Status {
	status := Status{ClusterID: m.ClusterID, ArchivedCount: m.ArchivedCount, RestorableRanges: []TimeRange{}, Gaps: []Gap{}}
	for periodIndex, p := range m.Periods {
		status.CompleteUntil, status.LagSeconds = p.CompleteUntil, max(0, now.Sub(p.CompleteUntil).Round(time.Millisecond).Seconds())
		status.BaseCount += len(p.Bases)
		if status.IsRestorable = p.isRestorable(); status.IsRestorable {
			status.RestorableRanges = append(status.RestorableRanges, TimeRange{From: p.Bases[0].FinishedAt, Until: p.CompleteUntil})
		}
		if p.EndCause != "" {
			status.Gaps = append(status.Gaps, m.getGapAfter(periodIndex))
		}
	}
	return status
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

// listGapsSince includes the initial gap.
func (m *manifest) listGapsSince(since time.Time) (gaps []Gap) {
	if initial := m.getInitialGap(); initial.Until.After(since) {
		gaps = append(gaps, initial)
	}
	return append(gaps, slices.DeleteFunc(m.getStatus(time.Time{}).Gaps, func(gap Gap) bool { return !gap.Until.IsZero() && !gap.Until.After(since) })...)
}

// FormatLines lists the restorable ranges and the gaps.
func (status Status) FormatLines() string {
	var text strings.Builder
	for _, restorable := range status.RestorableRanges {
		fmt.Fprintf(&text, "Every point from %s to %s can be restored.\n", FormatTime(restorable.From), FormatTime(restorable.Until))
	}
	for _, gap := range status.Gaps {
		fmt.Fprintln(&text, gap)
	}
	if !status.IsRestorable {
		text.WriteString("The newest changes cannot be restored until a base is complete.\n")
	}
	return text.String()
}
