package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// Merge combines the inputs of the machines of one run, which it does not modify. It concatenates what
// they observed, and drops exact duplicates of faults, targets, measurements and extra gates. Each window
// becomes the least interval that contains every machine's, and each instant the latest one.
func Merge(inputs ...Input) (Input, error) {
	if len(inputs) == 0 {
		return Input{}, errors.New("merge requires at least one input")
	}
	first := inputs[0]
	merged := Input{Scenario: first.Scenario, Seed: first.Seed, NodeCount: first.NodeCount, IsControl: first.IsControl, Parameters: map[string]string{}}
	operations, samples := make([][]history.Operation, len(inputs)), make([][]Sample, len(inputs))
	for index, input := range inputs {
		if actual, expected := describeRun(input), describeRun(first); actual != expected {
			return Input{}, fmt.Errorf("input %d has %s, but input 0 has %s", index, actual, expected)
		}
		merged.mergeSettings(input)
		merged.mergeObservations(input)
		operations[index], samples[index] = input.Operations, input.Samples
	}
	merged.Operations, merged.Samples = slices.Concat(operations...), slices.Concat(samples...)
	if !merged.Baseline.IsEmpty() && !merged.Attack.IsEmpty() {
		merged.Baseline.End = min(merged.Baseline.End, merged.Attack.Start)
	}
	return merged, nil
}

func describeRun(input Input) string {
	return fmt.Sprintf("Scenario=%q Seed=%d NodeCount=%d IsControl=%t", input.Scenario, input.Seed, input.NodeCount, input.IsControl)
}

func (i *Input) mergeSettings(other Input) {
	maps.Copy(i.Parameters, other.Parameters)
	i.Gates = mergeDistinct(i.Gates, other.Gates)
	i.IgnoresUntargetedReads, i.FollowerCount = other.IgnoresUntargetedReads, other.FollowerCount
	i.MinSuccessShare = max(i.MinSuccessShare, other.MinSuccessShare)
	i.MinTimelyReadShare = max(i.MinTimelyReadShare, other.MinTimelyReadShare)
	i.MinTimelyColdReadShare = max(i.MinTimelyColdReadShare, other.MinTimelyColdReadShare)
	i.Zones, i.MaxMedianRoundTrips, i.MaxWriteStall = other.Zones, other.MaxMedianRoundTrips, other.MaxWriteStall
	i.MaxResidentBytes = cmp.Or(i.MaxResidentBytes, other.MaxResidentBytes)
	i.PreloadedKeyCount = max(i.PreloadedKeyCount, other.PreloadedKeyCount)
	i.Epoch, i.WriteTimeout = max(i.Epoch, other.Epoch), max(i.WriteTimeout, other.WriteTimeout)
	if len(other.KeyShards) > len(i.KeyShards) {
		i.KeyShards = other.KeyShards
	}
	i.TargetedShards = mergeDistinct(i.TargetedShards, other.TargetedShards)
	i.TargetedKeys = mergeDistinct(i.TargetedKeys, other.TargetedKeys)
}

func (i *Input) mergeObservations(other Input) {
	i.ClockError = max(i.ClockError, other.ClockError)
	i.Cutoff, i.ExposurePassedAt = max(i.Cutoff, other.Cutoff), max(i.ExposurePassedAt, other.ExposurePassedAt)
	i.Baseline, i.Attack, i.Recovery = getHull(i.Baseline, other.Baseline), getHull(i.Attack, other.Attack), getHull(i.Recovery, other.Recovery)
	i.Faults = appendDistinct(i.Faults, other.Faults, func(a, b Fault) bool {
		return a.Kind == b.Kind && a.Interval == b.Interval && slices.Equal(a.Nodes, b.Nodes)
	})
	i.GeneratorLag, i.Machines = max(i.GeneratorLag, other.GeneratorLag), append(i.Machines, other.Machines...)
	i.Capacity, i.RefusalCost = cmp.Or(i.Capacity, other.Capacity), cmp.Or(i.RefusalCost, other.RefusalCost)
	for _, burst := range other.Bursts {
		i.mergeBurst(burst)
	}
	i.Measurements = appendDistinct(i.Measurements, other.Measurements, func(a, b Measurement) bool { return a == b })
	i.ExtraGates = appendDistinct(i.ExtraGates, other.ExtraGates, func(a, b Gate) bool {
		return a.ID == b.ID && a.Measured == b.Measured && a.Status == b.Status
	})
	i.OperationCount, i.LoadSpan = i.OperationCount+other.OperationCount, getHull(i.LoadSpan, other.LoadSpan)
}

func (i *Input) mergeBurst(burst Burst) {
	index := slices.IndexFunc(i.Bursts, func(known Burst) bool {
		return known.Offset == burst.Offset && known.CapacityFactor == burst.CapacityFactor
	})
	if index < 0 {
		i.Bursts = append(i.Bursts, burst)
	} else {
		i.Bursts[index].CallCount += burst.CallCount
		i.Bursts[index].AttemptCount += burst.AttemptCount
		i.Bursts[index].PreventedCount += burst.PreventedCount
	}
}

func mergeDistinct[Element cmp.Ordered](a, b []Element) []Element {
	merged := slices.Concat(a, b)
	slices.Sort(merged)
	return slices.Compact(merged)
}

func appendDistinct[Element any](list, additions []Element, isEqual func(a, b Element) bool) []Element {
	for _, addition := range additions {
		if !slices.ContainsFunc(list, func(element Element) bool { return isEqual(element, addition) }) {
			list = append(list, addition)
		}
	}
	return list
}
