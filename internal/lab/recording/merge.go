package recording

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxListedProblems limits the text of the harness gate. The records have the others.
const maxListedProblems = 5

// MergeDirectories reads the output directories of all machines of one run.
func MergeDirectories(directories []Directory) (report.Input, error) {
	records, err := readRecords(directories)
	if err != nil {
		return report.Input{}, err
	}
	inputs := make([]report.Input, len(records))
	counts := map[string]float64{}
	for index, record := range records {
		inputs[index] = record.Input
		for name, count := range record.Counts {
			counts[name] += count
		}
	}
	input, err := report.Merge(inputs...)
	if err != nil {
		return report.Input{}, err
	}
	input.ClockError = getClockError(records)
	input.ExtraGates = append(input.ExtraGates, buildHarnessGate(records))
	input.Datagrams = report.DatagramCounts{}
	for _, directory := range directories {
		tornCount, err := directory.visitSamples(input.Datagrams, func(sample report.Sample) { input.Samples = append(input.Samples, sample) })
		if err != nil {
			return report.Input{}, err
		}
		counts[tornSampleCountName] += float64(tornCount)
		machine, err := directory.readSeries()
		if err != nil {
			return report.Input{}, err
		}
		input.Series = append(input.Series, machine)
		operations, err := history.ReadFiles(directory.ListHistoryPaths()...)
		if err != nil {
			return report.Input{}, err
		}
		for index := range operations {
			operations[index].Machine = uint16(machine.Machine)
		}
		if input.Operations == nil {
			input.Operations = operations
		} else {
			input.Operations = append(input.Operations, operations...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] != 0 {
			input.Measurements = append(input.Measurements, report.Measurement{Name: name, Value: counts[name]})
		}
	}
	if keys, shardCount := (keyspace.Keyspace{Seed: input.Seed}), records[0].ShardCount; shardCount > 0 {
		input.GetShard = func(key history.KeyIndex) wire.ShardID { return wire.GetShard(keys.GetName(key), shardCount) }
		if input.IsControl {
			input.KeyShards = getKeyShards(input)
		}
	}
	// A run with followers has one machine.
	err = directories[0].checkFollowers(&input)
	return input, err
}

// getKeyShards returns the shard of every key index up to the greatest one in the history.
func getKeyShards(input report.Input) (shards []wire.ShardID) {
	for _, operation := range input.Operations {
		for len(shards) <= int(operation.Key) {
			shards = append(shards, input.GetShard(history.KeyIndex(len(shards))))
		}
	}
	return shards
}

// readRecords returns one record for each machine, by machine index. The checker needs every write, so a
// missing machine is an error.
func readRecords(directories []Directory) ([]Record, error) {
	if len(directories) == 0 {
		return nil, errors.New("the list of output directories is empty")
	}
	records := make([]Record, len(directories))
	for index, directory := range directories {
		var err error
		if records[index], err = directory.ReadRecord(); err != nil {
			return nil, err
		}
		if records[index].RunID != records[0].RunID {
			return nil, fmt.Errorf("%s and %s are from different runs: the scenario, machine list and start time must be equal",
				directories[0], directory)
		}
	}
	if len(records) != records[0].MachineCount {
		return nil, fmt.Errorf("got %d output directories, expected one for each of %d machines", len(records), records[0].MachineCount)
	}
	slices.SortFunc(records, func(left, right Record) int { return cmp.Compare(left.MachineIndex, right.MachineIndex) })
	for index, record := range records {
		if record.MachineIndex != index {
			return nil, fmt.Errorf("expected exactly one output directory of each machine, but position %d has machine %d", index, record.MachineIndex)
		}
	}
	return records, nil
}

// getClockError bounds the difference between any two clocks by the two greatest differences from machine 0.
func getClockError(records []Record) time.Duration {
	var greatest, secondGreatest time.Duration
	for _, record := range records {
		greatest, secondGreatest = max(greatest, record.ClockError), max(secondGreatest, min(greatest, record.ClockError))
	}
	return greatest + secondGreatest
}

func buildHarnessGate(records []Record) report.Gate {
	var problems []string
	var abortReason string
	for _, record := range records {
		prefix := fmt.Sprintf("machine %d: ", record.MachineIndex)
		for _, problem := range record.Problems {
			problems = append(problems, prefix+problem)
		}
		if abortReason = cmp.Or(abortReason, record.AbortReason); !record.HasEnded() {
			problems = append(problems, prefix+"the run did not reach its end")
		}
		if record.MachineIndex != 0 && record.ClockSampleCount == 0 {
			problems = append(problems, prefix+"the clock error was never measured")
		}
	}
	gate := report.Gate{
		ID: "harness", Description: "Every phase completed, and no node exited by itself",
		Limit: "no problem", Measured: "no problem", Value: float64(len(problems)), Status: report.StatusPassed,
	}
	if abortReason != "" {
		gate.Status, gate.Measured = report.StatusInvalid, abortReason
	}
	if len(problems) > 0 {
		gate.Status = report.StatusFailed
		gate.Measured = fmt.Sprintf("%d problems: %s", len(problems), strings.Join(problems[:min(len(problems), maxListedProblems)], "; "))
	}
	return gate
}
