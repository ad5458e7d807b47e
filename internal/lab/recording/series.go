package recording

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// AppendStep adds step to the directory's series. Steps with the same index add up.
func (d Directory) AppendStep(step series.Step) error {
	file, err := os.OpenFile(d.join(seriesName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(appendLine(file, step), file.Close())
}

// readSteps returns the steps of AppendStep in order, with the counts of the nodes' samples. It skips torn lines.
func (d Directory) readSteps(input *report.Input) ([]series.Step, error) {
	content, err := os.ReadFile(d.join(seriesName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	steps := map[int64]series.Step{}
	addStep := func(step series.Step) {
		if known, isKnown := steps[step.Index]; isKnown {
			known.Counts.AddCounts(step.Counts)
			step.Counts, step.Notes = known.Counts, append(known.Notes, step.Notes...)
		}
		steps[step.Index] = step
	}
	for line := range bytes.Lines(content) {
		if step := (series.Step{Counts: series.Counts{}}); json.Unmarshal(line, &step) == nil {
			addStep(step)
		}
	}
	_, err = d.visitSampleLines(func(previous, current *Sample) {
		isAttacked := input.IsAttacked(current.Node, report.Interval{Start: previous.Time, End: current.Time})
		increase := current.listCounts(isAttacked)
		if previous.Incarnation == current.Incarnation {
			increase = increase.GetIncrease(previous.listCounts(isAttacked))
		}
		addStep(series.Step{Index: series.GetStepIndex(current.Time.Add(-time.Second)), Counts: increase})
	})
	var ordered []series.Step
	for _, index := range slices.Sorted(maps.Keys(steps)) {
		ordered = append(ordered, steps[index])
	}
	return ordered, err
}

// listCounts keeps an attacked node's counters apart, because a flood would hide the refusals of all others.
func (s *Sample) listCounts(isAttacked bool) series.Counts {
	counts, group := series.Counts{}, "node"
	counts.AddCounts(s.Transport)
	counts["machine.node_seconds"] = s.CPUTime.Seconds()
	for kind, count := range s.Datagrams {
		counts["datagram."+kind] = float64(count)
	}
	if isAttacked {
		group = "attacked_node"
	} else {
		counts.AddCounts(s.ReadTimes)
		for cause, count := range s.SlowReads {
			counts["slow_read."+wire.WaitCause(cause).String()] = float64(count)
		}
		for cause, count := range s.Drops {
			counts["drop."+cause] = float64(count)
		}
	}
	counts.AddFields(group, s.Counters)
	counts[group+".client_requests"] = float64(s.ClientRequests)
	maps.DeleteFunc(counts, func(_ string, count float64) bool { return count == 0 })
	return counts
}

func (d Directory) readSeries() (report.MachineSeries, error) {
	record, err := d.ReadRecord()
	if err != nil {
		return report.MachineSeries{}, err
	}
	steps, err := d.readSteps(&record.Input)
	packed, packedErr := d.readPackedSamples()
	return report.MachineSeries{Machine: record.MachineIndex, GeneratorLag: record.Input.GeneratorLag, Phases: record.Phases, Steps: append(steps, packed.Steps...)}, errors.Join(err, packedErr)
}
