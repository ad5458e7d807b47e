package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// FormatSummary returns a short text for a terminal: one line for each gate, the verdict, and the main figures.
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
	text.WriteString(formatZones(&report))
	text.WriteString(formatMisses(&report))
	text.WriteString(report.formatMissCauses())
	text.WriteString(formatDatagrams(report.Datagrams))
	load := &report.Load
	fmt.Fprintf(&text, "load ratio in the worst 10 s: %.2f in requests, %.2f in bytes, %.2f in CPU time; %.2f in the requests of the worst second; clock error %v\n",
		load.RequestRatio.Ratio, load.ByteRatio.Ratio, load.CPURatio.Ratio, load.OneSecondRatio.Ratio, report.ClockError)
	fmt.Fprintln(&text, report.Validity)
	fmt.Fprintln(&text, strings.ToUpper(formatStatus(report.Status)))
	for _, reason := range report.Reasons {
		fmt.Fprintf(&text, "  %s\n", reason)
	}
	fmt.Fprintln(&text, formatFigures(&report))
	return text.String()
}

// formatFigures returns one line of name=value pairs, for comparing runs.
func formatFigures(report *Report) string {
	traffic, cost := &report.Traffic, &report.Load.AttackCost
	return fmt.Sprintf("summary: read_p50_ms=%.1f warm_p50_ms=%.1f warm_worst_5s_p999_ms=%.1f cold_p999_ms=%.1f read_misses=%d "+
		"cpu_us_per_read=%.0f peer_bytes_per_read=%.0f write_p50_ms=%.1f load_ratio=%.2f valid=%t",
		traffic.AllReads.P50, traffic.WarmReads.P50, traffic.WarmReads.WorstWindowP999, traffic.ColdReads.P999, traffic.AllReads.MissCount,
		cost.CPUMicroseconds, cost.PeerBytes, traffic.Writes.P50, report.Load.RequestRatio.Ratio, report.Validity.IsValid)
}

func formatStatus(status Status) string { return strings.ReplaceAll(string(status), "_", " ") }

// formatNumber keeps three significant digits, or all digits before the decimal point.
func formatNumber(value float64) string {
	if math.Abs(value) >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
