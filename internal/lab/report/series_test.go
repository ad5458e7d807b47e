package report

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
)

// Machine 0 has nodes, and a step with steal. Generator 1 keeps its schedule, and generator 2 stalls in its second step.
func TestTablesAttributeMissesToCausesGeneratorsAndMachines(t *testing.T) {
	newSteps := func(counts ...series.Counts) (steps []series.Step) {
		for index, stepCounts := range counts {
			steps = append(steps, series.Step{Index: int64(index), Counts: stepCounts})
		}
		return steps
	}
	idle, calm := series.Counts{"transport.packets_in": 500, "machine.core_seconds": 10}, series.Counts{"read.warm": 1000, "attempt.first": 1000}
	report := Report{Timeline: Timeline{SecondCount: 17}, Series: []MachineSeries{
		{Machine: 0, Steps: newSteps(idle, series.Counts{"machine.core_seconds": 10, "machine.stolen_seconds": 6}, idle, idle)},
		{Machine: 1, Steps: newSteps(calm, series.Counts{"read.warm": 1000, "read.missed_warm": 2, "miss.warm/silent+budget": 2, "first_machine.0": 2}, calm, calm)},
		{Machine: 2, GeneratorLag: time.Second, Steps: newSteps(calm, series.Counts{
			"read.warm": 1000, "read.late": 500, "read.missed_warm": 300, "miss.warm/generator": 300, "attempt.first": 1000, "attempt.retry": 800,
		}, calm, calm)},
	}}
	report.Series[1].Steps[1].Notes = []string{"a note"}
	report.Series = missesByStep{1: {1: 1}, 2: {1: 200}}.extendSeries(report.Series)
	text := strings.Join(strings.Fields(report.formatMissCauses()+report.formatSeries(1)+report.formatMachines()), " ")
	for _, expected := range []string{
		"saw them: warm/generator 300, warm/silent+budget 2",
		"at the 1 generators within the lag limit, 2 of 4000 reads missed (1 of post-cutoff keys",
		"within it, 2 of 6000 reads missed (1 of",
		"5 400 0 0 302 201 2 15 0 10 400",
		"s first retry 0 1000 0 5 500 400 10",
		"2 1000 300 200 warm/generator 300",
		"0 2 5 2 60",
		"5 s, machine 1: a note",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("%q is not in %q", expected, text)
		}
	}
}

func TestPostCutoffMissesAreCountedForTheirGenerator(t *testing.T) {
	input := buildInput(testNodeCount, nil)
	input.Series = []MachineSeries{{Machine: 0}, {Machine: 1}}
	for index := range input.Operations {
		if read := &input.Operations[index]; !read.IsWrite() && read.IsLegitimate() && index%100 == 0 {
			read.Machine, read.Outcome, read.Value, read.Version = 1, history.OutcomeError, 0, 0
		}
	}
	report := Evaluate(input)
	machines, traffic := report.buildSeriesRows(report.countSteps())[0].machines, report.Traffic
	if count := int(machines[1][postCutoffMissName]); count != traffic.PostCutoff.MissCount || count == 0 || count == traffic.AllReads.MissCount || len(machines[0]) > 0 {
		t.Errorf("the machines have %v, expected %d of %d misses at machine 1", machines, traffic.PostCutoff.MissCount, traffic.AllReads.MissCount)
	}
}
