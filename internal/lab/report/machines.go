package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/lab/series"
)

const (
	maxListedNodeMachineCount = 20
	maxListedNoteCount        = 80
	// maxLateShare of a generator's operations may be over MaxGeneratorLag late.
	maxLateShare = 0.001
)

// machineFigure is computed from one machine's counts over some seconds.
type machineFigure struct {
	name     string
	getValue func(counts series.Counts, seconds float64) float64
}

func newRateFigure(name string, countNames ...string) machineFigure {
	return machineFigure{name + "/s", func(counts series.Counts, seconds float64) (rate float64) {
		for _, countName := range countNames {
			rate += counts[countName] / seconds
		}
		return rate
	}}
}

func newRatioFigure(name string, factor float64, dividend, divisor string) machineFigure {
	return machineFigure{name, func(counts series.Counts, _ float64) float64 {
		return factor * divide(counts[dividend], counts[divisor])
	}}
}

// machineRole describes the machines that have a count of the name markerName.
type machineRole struct {
	title, markerName string
	figures           []machineFigure
}

var (
	commonFigures = []machineFigure{
		newRatioFigure("idle_%", 100, "machine.idle_seconds", "machine.core_seconds"),
		newRatioFigure("steal_%", 100, "machine.stolen_seconds", "machine.core_seconds"),
		newRatioFigure("ping_ms", 0.001, "machine.ping_us", "machine.pings"),
		newRateFigure("tcp_in", "machine.tcp_in"),
		newRateFigure("retransmits", "machine.tcp_retransmits"),
		newRateFigure("kernel_drops", "machine.device_drops", "machine.udp_overflows"),
	}
	generatorRole = machineRole{"Generators", "read.warm", append(slices.Clip(commonFigures),
		newRatioFigure("cpu_%", 100, "machine.harness_seconds", "machine.core_seconds"),
		newRateFigure("paused", "machine.paused_seconds"),
		newRateFigure("dials", "machine.tcp_dials"),
		newRateFigure("repeats", "attempt.hedge", "attempt.retry"),
		newRateFigure("late", "read.late"),
		newRateFigure("misses", "read.missed_warm", "read.missed_cold"))}
	nodeRole = machineRole{"Machines with nodes", "transport.packets_in", append(slices.Clip(commonFigures),
		newRateFigure("datagrams_in", "transport.packets_in"),
		newRateFigure("client_requests", "node.client_requests"),
		newRateFigure("refusals", "node.budget_refusals", "node.congestion_refusals", "node.listener_refusals"))}
	machineRoles = []machineRole{generatorRole, nodeRole}
)

// listSpreadColumns returns a column for each figure, over the machines that have the role in the whole run.
func (role machineRole) listSpreadColumns(whole seriesRow) (columns []seriesColumn) {
	for _, figure := range role.figures {
		columns = append(columns, seriesColumn{figure.name, func(row seriesRow) string {
			var values []float64
			for index, counts := range row.machines {
				if whole.machines[index][role.markerName] > 0 {
					values = append(values, figure.getValue(counts, float64(row.seconds.countSeconds())))
				}
			}
			if slices.Sort(values); len(values) < 2 {
				return formatCompactly(slices.Max(append(values, 0)))
			}
			return formatCompactly(values[len(values)/2]) + "/" + formatCompactly(values[len(values)*9/10]) + "/" + formatCompactly(values[len(values)-1])
		}})
	}
	return columns
}

// writeMachineTable lists the machines with the given indexes in Report.Series, after the cells of getCells.
func (role machineRole) writeMachineTable(output io.Writer, title string, whole seriesRow, indexes []int, header []string, getCells func(index int) []string) {
	for _, figure := range role.figures {
		header = append(header, figure.name)
	}
	var rows [][]string
	for _, index := range indexes {
		cells := getCells(index)
		for _, figure := range role.figures {
			cells = append(cells, formatCompactly(figure.getValue(whole.machines[index], float64(whole.seconds.countSeconds()))))
		}
		rows = append(rows, cells)
	}
	writeTable(output, title, header, rows)
}

// sortMachines returns the indexes of the machines with role, the one with the greatest count first.
func (role machineRole) sortMachines(whole seriesRow, getCount func(index int) float64) (indexes []int) {
	for index, counts := range whole.machines {
		if counts[role.markerName] > 0 {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(getCount(b), getCount(a)) })
	return indexes
}

// formatMachines attributes the misses to the generators, and to the machines of their first attempts.
func (r *Report) formatMachines() string {
	var text strings.Builder
	rows, whole := r.buildSeriesRows(1), r.buildSeriesRows(r.countSteps())[0]
	generators := generatorRole.sortMachines(whole, func(index int) float64 { return countMisses(whole.machines[index]) })
	generatorRole.writeMachineTable(&text, "Each generator", whole, generators, []string{"machine", "lag_ms", "misses", "A1_misses", "first_cause"}, func(index int) []string {
		machine, counts := r.Series[index], whole.machines[index]
		return []string{
			strconv.Itoa(machine.Machine), fmt.Sprint(machine.GeneratorLag.Milliseconds()),
			formatCompactly(countMisses(counts)), formatCompactly(counts[postCutoffMissName]), cmp.Or(formatCauses(counts, 1), "none"),
		}
	})
	getMissCount := func(row seriesRow, index int) float64 {
		return row.total["first_machine."+strconv.Itoa(r.Series[index].Machine)]
	}
	machines := nodeRole.sortMachines(whole, func(index int) float64 { return getMissCount(whole, index) })
	nodeRole.writeMachineTable(&text, "Machines with the most misses of reads that went there first", whole, machines[:min(len(machines), maxListedNodeMachineCount)],
		[]string{"machine", "misses", "worst_step_s", "its_misses", "its_steal_%"}, func(index int) []string {
			worst := slices.MaxFunc(rows, func(a, b seriesRow) int { return cmp.Compare(getMissCount(a, index), getMissCount(b, index)) })
			return []string{
				strconv.Itoa(r.Series[index].Machine), formatCompactly(getMissCount(whole, index)), strconv.Itoa(worst.seconds.first), formatCompactly(getMissCount(worst, index)),
				formatCompactly(100 * divide(worst.machines[index]["machine.stolen_seconds"], worst.machines[index]["machine.core_seconds"])),
			}
		})
	text.WriteString("\n## A sample of the missed reads: each attempt's start in ms, kind and result\n")
	notes := r.listNotes()
	for index := range min(len(notes), maxListedNoteCount) {
		text.WriteString(notes[index*max(len(notes), maxListedNoteCount)/maxListedNoteCount])
	}
	return text.String()
}

// listNotes returns the notes of all machines as lines, in the order of their steps.
func (r *Report) listNotes() (lines []string) {
	linesByStep := make([][]string, r.countSteps())
	for _, machine := range r.Series {
		for _, step := range machine.Steps {
			if offset := step.Index - series.GetStepIndex(r.Start); offset >= 0 && offset < r.countSteps() {
				for _, note := range step.Notes {
					linesByStep[offset] = append(linesByStep[offset], fmt.Sprintf("%d s, machine %d: %s\n", r.getStepStart(step.Index), machine.Machine, note))
				}
			}
		}
	}
	return slices.Concat(linesByStep...)
}

func formatCauses(counts series.Counts, limit int) string {
	names := listNames(counts, "miss")
	for index, name := range names {
		names[index] = fmt.Sprintf("%s %.0f", strings.TrimPrefix(name, "miss."), counts[name])
	}
	return strings.Join(names[:min(len(names), limit)], ", ")
}

// formatMissCauses returns a line for the causes, if a read missed. In an invalid run it adds the figures of the generators
// that kept their schedule, which decide no gate.
func (r *Report) formatMissCauses() (text string) {
	const maxListedCauseCount = 8
	rows, whole := r.buildSeriesRows(1), r.buildSeriesRows(r.countSteps())[0]
	if causes := formatCauses(whole.total, maxListedCauseCount); causes != "" {
		text = "misses as their clients saw them: " + causes + "\n"
	}
	if r.Validity.IsValid || countReads(whole.total) == 0 {
		return text
	}
	wholeRuns, steps, generatorCount := series.Counts{}, series.Counts{}, 0
	for index, machine := range r.Series {
		if countReads(whole.machines[index]) > 0 && machine.GeneratorLag <= MaxGeneratorLag {
			wholeRuns.AddCounts(whole.machines[index])
			generatorCount++
		}
		// A read that a stall delays may end in the next step.
		wasOnSchedule := true
		for _, row := range rows {
			counts := row.machines[index]
			isOnSchedule := counts["read.late"] <= maxLateShare*countReads(counts)
			if isOnSchedule && wasOnSchedule {
				steps.AddCounts(counts)
			}
			wasOnSchedule = isOnSchedule
		}
	}
	describeMisses := func(counts series.Counts) string {
		return fmt.Sprintf("%.0f of %.0f reads missed (%.0f of post-cutoff keys, as in A1)", countMisses(counts), countReads(counts), counts[postCutoffMissName])
	}
	return text + fmt.Sprintf("on schedule only, which decides no gate: at the %d generators within the lag limit, %s; in each generator's steps of 5 s within it, %s\n",
		generatorCount, describeMisses(wholeRuns), describeMisses(steps))
}
