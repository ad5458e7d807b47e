package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/series"
)

// PhaseUsage is the work of one machine in one phase of the schedule.
type PhaseUsage struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration_ns"`
	Counts   series.Counts `json:"counts"`
}

func listCoreShareFigures(names ...string) (figures []machineFigure) {
	for _, name := range names {
		figures = append(figures, newRatioFigure(name+"_%", 100, "machine."+name+"_seconds", "machine.core_seconds"))
	}
	return figures
}

var (
	// stateFigures divide the time of a machine's cores. The idle time includes disk_wait.
	stateFigures = listCoreShareFigures("user", "system", "interrupt", "stolen", "idle", "disk_wait")
	// loadFigures adds the user and system time of the harness and of the nodes.
	loadFigures = slices.Concat(stateFigures, listCoreShareFigures("harness", "node"))
)

// formatTimeUsage shows where the time of the machines and of the requests went.
func (r *Report) formatTimeUsage() string {
	var text strings.Builder
	r.writePhaseTable(&text)
	attack := r.sumAttackSteps()
	for _, role := range machineRoles {
		role.figures = loadFigures
		writeSeriesTable(&text, role.title+" in the attack phase, shares of their cores: median/p90/maximum", []seriesRow{attack}, role.listSpreadColumns(attack))
	}
	for _, observer := range []series.Observer{series.ObserverReader, series.ObserverCoordinator} {
		writeLatencyTable(&text, "reads", observer, attack.total)
	}
	for _, observer := range []series.Observer{series.ObserverWriteCoordinator, series.ObserverWriteRelay, series.ObserverWriteLeader} {
		writeLatencyTable(&text, "writes", observer, attack.total)
	}
	return text.String()
}

// sumAttackSteps merges the steps that start in the attack phase.
func (r *Report) sumAttackSteps() seriesRow {
	sum := seriesRow{seconds: secondRange{int(r.Timeline.AttackStart), int(r.Timeline.AttackEnd)}, total: series.Counts{}}
	for range r.Series {
		sum.machines = append(sum.machines, series.Counts{})
	}
	for _, row := range r.buildSeriesRows(1) {
		if row.seconds.first >= sum.seconds.first && row.seconds.first < sum.seconds.end {
			sum.total.AddCounts(row.total)
			for index, counts := range row.machines {
				sum.machines[index].AddCounts(counts)
			}
		}
	}
	return sum
}

// writePhaseTable compares, for each phase, the 90% of the machines that finished first with the others.
func (r *Report) writePhaseTable(output io.Writer) {
	var names []string
	usagesByName := map[string][]PhaseUsage{}
	for _, machine := range r.Series {
		for _, usage := range machine.Phases {
			if len(usagesByName[usage.Name]) == 0 {
				names = append(names, usage.Name)
			}
			usagesByName[usage.Name] = append(usagesByName[usage.Name], usage)
		}
	}
	header := []string{"phase", "machines", "median_s", "last_s"}
	for _, figure := range stateFigures {
		header = append(header, figure.name)
	}
	var rows [][]string
	for _, name := range names {
		usages := slices.SortedFunc(slices.Values(usagesByName[name]), func(a, b PhaseUsage) int { return cmp.Compare(a.Duration, b.Duration) })
		tailStart := (len(usages)*9 + 9) / 10
		rows = append(rows, formatPhaseRow(name, usages[:tailStart], usages[(len(usages)-1)/2]))
		if tail := usages[tailStart:]; len(tail) > 0 {
			rows = append(rows, formatPhaseRow(name+"_tail", tail, tail[(len(tail)-1)/2]))
		}
	}
	writeTable(output, "Phases: the first 90% of the machines with the median of all, and the tail", header, rows)
}

// formatPhaseRow requires usages in ascending order of their durations.
func formatPhaseRow(name string, usages []PhaseUsage, median PhaseUsage) []string {
	total := series.Counts{}
	for _, usage := range usages {
		total.AddCounts(usage.Counts)
	}
	cells := []string{name, strconv.Itoa(len(usages)), formatCompactly(median.Duration.Seconds()), formatCompactly(usages[len(usages)-1].Duration.Seconds())}
	for _, figure := range stateFigures {
		cells = append(cells, formatCompactly(figure.getValue(total, 0)))
	}
	return cells
}

// writeLatencyTable gives the mean parts of a request for each latency class, and for all requests.
func writeLatencyTable(output io.Writer, requests string, observer series.Observer, counts series.Counts) {
	classes, all := make([]series.Counts, len(series.LatencyClasses)), series.Counts{}
	for index, least := range series.LatencyClasses {
		group := observer.GetGroup(least)
		classes[index] = series.Counts{}
		for _, name := range listNames(counts, group) {
			classes[index][strings.TrimPrefix(name, group+".")] = counts[name]
		}
		all.AddCounts(classes[index])
	}
	parts := slices.DeleteFunc(slices.Collect(maps.Keys(all)), func(event string) bool { return event == series.EventCount })
	slices.SortFunc(parts, func(a, b string) int { return cmp.Or(cmp.Compare(all[b], all[a]), cmp.Compare(a, b)) })
	formatRow := func(name string, class series.Counts) []string {
		cells := []string{name, formatNumber(100 * divide(class[series.EventCount], all[series.EventCount]))}
		for _, part := range parts {
			cells = append(cells, fmt.Sprintf("%.1f", divide(class[part], class[series.EventCount])/1000))
		}
		return cells
	}
	var rows [][]string
	for index, class := range classes {
		if len(class) > 0 {
			rows = append(rows, formatRow(strconv.FormatInt(series.LatencyClasses[index].Milliseconds(), 10), class))
		}
	}
	writeTable(output, fmt.Sprintf("The %s of the attack phase at their %s, by latency: mean ms", requests, observer),
		append([]string{"from_ms", requests + "_%"}, parts...), append(rows, formatRow("all", all)))
}
