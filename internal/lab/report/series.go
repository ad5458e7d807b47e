package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxRowCount limits the tables of the compact text, by merging steps.
	maxRowCount = 30
	// A table has up to maxColumnCount columns, and a group up to two tables.
	maxColumnCount = 14
)

// MachineSeries is what one machine counted over time.
type MachineSeries struct {
	Machine      int           `json:"machine"`
	GeneratorLag time.Duration `json:"generator_lag_ns"`
	Steps        []series.Step `json:"steps"`
	Phases       []PhaseUsage  `json:"phases,omitempty"`
}

// postCutoffMissName counts the misses of A1, which only the check of the whole history can tell from those of exposed keys.
const postCutoffMissName = "read.missed_post_cutoff"

// missesByStep counts by machine index, and then by step index.
type missesByStep map[int]map[int64]int

func (m missesByStep) addMiss(machine int, endedAt history.Time) {
	m.addCounts(missesByStep{machine: {series.GetStepIndex(endedAt): 1}})
}

func (m missesByStep) addCounts(other missesByStep) {
	for machine, counts := range other {
		if m[machine] == nil {
			m[machine] = map[int64]int{}
		}
		for index, count := range counts {
			m[machine][index] += count
		}
	}
}

// extendSeries returns a copy of machines with further steps, which count postCutoffMissName.
func (m missesByStep) extendSeries(machines []MachineSeries) (extended []MachineSeries) {
	for _, machine := range machines {
		machine.Steps = slices.Clip(machine.Steps)
		for _, index := range slices.Sorted(maps.Keys(m[machine.Machine])) {
			machine.Steps = append(machine.Steps, series.Step{Index: index, Counts: series.Counts{postCutoffMissName: float64(m[machine.Machine][index])}})
		}
		extended = append(extended, machine)
	}
	return extended
}

// IsAttacked reports whether node was blocked or flooded at any time of interval.
func (i *Input) IsAttacked(node wire.NodeID, interval Interval) bool {
	return slices.ContainsFunc(i.Faults, func(fault Fault) bool {
		return fault.Kind.isBlocking() && fault.Start < interval.End && (fault.End == 0 || interval.Start < fault.End) && slices.Contains(fault.Nodes, node)
	})
}

// seriesRow is one or more consecutive steps.
type seriesRow struct {
	seconds secondRange
	// machines is indexed like Report.Series.
	machines []series.Counts
	total    series.Counts
}

func countReads(counts series.Counts) float64 { return counts["read.warm"] + counts["read.cold"] }

func countMisses(counts series.Counts) float64 {
	return counts["read.missed_warm"] + counts["read.missed_cold"]
}

// getStepStart returns the second of the timeline at which a step starts, which may be negative.
func (r *Report) getStepStart(index int64) int {
	return int(history.Time(index * int64(series.StepDuration)).Sub(r.Start).Round(time.Second).Seconds())
}

// buildSeriesRows merges the steps of the timeline into rows of stepCount steps.
func (r *Report) buildSeriesRows(stepCount int64) []seriesRow {
	firstIndex := series.GetStepIndex(r.Start)
	rows := make([]seriesRow, (r.countSteps()+stepCount-1)/stepCount)
	for index := range rows {
		start := firstIndex + int64(index)*stepCount
		rows[index] = seriesRow{seconds: secondRange{r.getStepStart(start), r.getStepStart(min(start+stepCount, firstIndex+r.countSteps()))}, total: series.Counts{}}
		for range r.Series {
			rows[index].machines = append(rows[index].machines, series.Counts{})
		}
	}
	for machineIndex, machine := range r.Series {
		for _, step := range machine.Steps {
			if offset := step.Index - firstIndex; offset >= 0 && offset < r.countSteps() {
				rows[offset/stepCount].machines[machineIndex].AddCounts(step.Counts)
				rows[offset/stepCount].total.AddCounts(step.Counts)
			}
		}
	}
	return rows
}

// countSteps includes the step in which the last read of the timeline times out.
func (r *Report) countSteps() int64 {
	end := r.Start.Add(time.Duration(r.Timeline.SecondCount)*time.Second + readDeadline)
	return series.GetStepIndex(end) - series.GetStepIndex(r.Start) + 1
}

// seriesColumn is one column of a table over time.
type seriesColumn struct {
	name   string
	format func(seriesRow) string
}

func writeTable(output io.Writer, title string, header []string, rows [][]string) {
	fmt.Fprintf(output, "\n## %s\n", title)
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	for _, cells := range append([][]string{header}, rows...) {
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	_ = table.Flush() // The output is in memory.
}

func writeSeriesTable(output io.Writer, title string, rows []seriesRow, columns []seriesColumn) {
	header, lines := []string{"s"}, make([][]string, len(rows))
	for _, column := range columns {
		header = append(header, column.name)
	}
	for index, row := range rows {
		lines[index] = []string{strconv.Itoa(row.seconds.first)}
		for _, column := range columns {
			lines[index] = append(lines[index], column.format(row))
		}
	}
	writeTable(output, title, header, lines)
}

// formatCompactly keeps two significant digits, or all digits before the decimal point.
func formatCompactly(value float64) string {
	if value >= 9.95 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 2, 64)
}

func (r *Report) listReadColumns() []seriesColumn {
	getMaximum := func(values []float64, row seriesRow) string {
		clamped := values[min(max(row.seconds.first, 0), len(values)):min(max(row.seconds.end, 0), len(values))]
		return formatCompactly(slices.Max(append([]float64{0}, clamped...)))
	}
	columns := []seriesColumn{
		{"reads/s", func(row seriesRow) string {
			return formatCompactly(countReads(row.total) / float64(row.seconds.countSeconds()))
		}},
		{"worst_p50_ms", func(row seriesRow) string { return getMaximum(r.Timeline.ReadP50, row) }},
		{"worst_p99_ms", func(row seriesRow) string { return getMaximum(r.Timeline.ReadP99, row) }},
		{"misses", func(row seriesRow) string { return formatCompactly(countMisses(row.total)) }},
		{"A1_misses", func(row seriesRow) string { return formatCompactly(row.total[postCutoffMissName]) }},
		{"generators_with_misses", func(row seriesRow) string {
			return strconv.Itoa(len(slices.DeleteFunc(slices.Clone(row.machines), func(counts series.Counts) bool { return countMisses(counts) == 0 })))
		}},
	}
	for _, reader := range []string{"warm", "cold"} {
		columns = append(columns, seriesColumn{reader + "_miss_%", func(row seriesRow) string {
			return formatCompactly(100 * divide(row.total["read.missed_"+reader], row.total["read."+reader]))
		}})
	}
	return columns
}

// listGroupColumns returns the columns of the names in groups, the greatest of each group first. Byte counts are left out.
func listGroupColumns(total series.Counts, groups []string) (columns []seriesColumn) {
	for _, group := range groups {
		names := slices.DeleteFunc(listNames(total, group), func(name string) bool { return strings.Contains(name, "bytes") })
		for _, name := range names[:min(len(names), 2*maxColumnCount)] {
			columns = append(columns, seriesColumn{strings.TrimPrefix(name, group+"."), func(row seriesRow) string {
				return formatCompactly(1000 * divide(row.total[name], countReads(row.total)))
			}})
		}
	}
	return columns
}

// listNames returns the names of group whose counts are not zero, the greatest count first.
func listNames(counts series.Counts, group string) []string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(counts)), func(name string) bool { return !strings.HasPrefix(name, group+".") || counts[name] == 0 })
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	return names
}

// formatSeries returns the tables over time, with stepCount steps in each row.
func (r *Report) formatSeries(stepCount int64) string {
	var text strings.Builder
	fmt.Fprintf(&text, "The attack phase lasts from %.0f to %.0f s. A row starts at the second s, and counts the reads that ended in it.\n", r.Timeline.AttackStart, r.Timeline.AttackEnd)
	rows, whole := r.buildSeriesRows(stepCount), r.buildSeriesRows(r.countSteps())[0]
	writeSeriesTable(&text, "Reads", rows, r.listReadColumns())
	for _, table := range []struct {
		title  string
		groups []string
	}{
		{"Attempts by kind, and those without an answer by result", []string{"attempt", "result"}},
		{"Readers' dials by cause", []string{"dial"}},
		{"Reads with an attempt that the client delayed, by rule", []string{"restraint"}},
		{"Misses by reader/result+rule", []string{"miss"}},
		{"Counters of the unattacked nodes", []string{"node"}},
		{"Slow reads at the unattacked nodes, by cause", []string{"slow_read"}},
		{"Transport of all nodes, and drops at the unattacked ones", []string{"transport", "drop"}},
		{"Sent datagrams by kind", []string{"datagram"}},
		{"Shared links", []string{"link"}},
	} {
		for columns := range slices.Chunk(listGroupColumns(whole.total, table.groups), maxColumnCount) {
			writeSeriesTable(&text, table.title+", for 1,000 reads", rows, columns)
		}
	}
	for _, role := range machineRoles {
		writeSeriesTable(&text, role.title+": median/p90/maximum", rows, role.listSpreadColumns(whole))
	}
	return text.String()
}
