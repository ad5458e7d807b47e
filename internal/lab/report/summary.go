package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// FormatSummary returns a short text for a terminal: one line for each gate, and the verdict.
func FormatSummary(report Report) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %d nodes, seed %d, %d s, %d reads, %d writes, %d rotations\n", report.Scenario, report.NodeCount, report.Seed,
		report.Timeline.SecondCount, report.Traffic.AllReads.Count, report.Traffic.Writes.Count, report.Load.RotationCount)
	idWidth := 0
	for _, gate := range report.Gates {
		idWidth = max(idWidth, len(gate.ID))
	}
	for _, gate := range report.Gates {
		fmt.Fprintf(&text, "  %-*s  %-13s  %s\n", idWidth, gate.ID, formatStatus(gate.Status), gate.Measured)
	}
	if violations := report.History.Violations; len(violations) > 0 {
		fmt.Fprintf(&text, "%v\n", violations[0])
	}
	fmt.Fprintln(&text, strings.ToUpper(formatStatus(report.Status)))
	for _, reason := range report.Reasons {
		fmt.Fprintf(&text, "  %s\n", reason)
	}
	return text.String()
}

func formatStatus(status Status) string { return strings.ReplaceAll(string(status), "_", " ") }

// formatNumber keeps three significant digits, or all digits before the decimal point.
func formatNumber(value float64) string {
	if math.Abs(value) >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
