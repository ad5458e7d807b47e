package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// evaluation holds what the gates are computed from.
type evaluation struct {
	input    *Input
	schedule *schedule
	traffic  *trafficCounts
	load     *clusterLoad
	report   *Report
}

// Evaluate checks the history of input, and counts the run against the promises.
func Evaluate(input Input) Report {
	report := Report{
		Scenario: input.Scenario, Seed: input.Seed, NodeCount: input.NodeCount, Parameters: input.Parameters,
		IsControl: input.IsControl, Measurements: slices.Clone(input.Measurements), Status: StatusPassed,
		Validity: decideValidity(&input), Followers: input.Followers, ClockError: input.ClockError,
	}
	if input.Checked == nil {
		input.Checked, input.OperationCount = new(CheckPartition(input)), len(input.Operations)
	}
	report.History = input.Checked.History
	schedule, err := newBoundedSchedule(&input)
	if err != nil {
		report.lowerStatus(StatusInconclusive, err.Error())
	}
	e := evaluation{&input, &schedule, input.Checked.Traffic, newClusterLoad(&input, &schedule), &report}
	report.Start = schedule.span.Start
	report.Series = e.traffic.PostCutoffMisses.extendSeries(input.Series)
	report.Traffic = e.traffic.summarize()
	report.Load = e.load.summarize(&input, &schedule, e.traffic)
	report.SlowReads = countSlowReads(&input, &schedule, e.load.nodes)
	report.Datagrams = e.summarizeDatagrams()
	report.Zones, report.ZoneEvents = e.summarizeZones(), e.listZoneEvents()
	report.Timeline = e.buildTimeline()
	report.Gates = slices.Concat(e.evaluateSafetyGates(), report.Validity.applyToGates(e.evaluateAttackGates(), report.Traffic.AllReads), e.evaluateWatchGates())
	for _, gate := range report.Gates {
		if gate.Status == StatusNotExercised {
			report.NotExercised = append(report.NotExercised, gate.ID)
		}
	}
	timingGates := slices.Concat(e.evaluateControlGates(), e.evaluateBurstGates(), e.evaluateDeadlineGates(), e.evaluateZoneGates())
	report.Gates = slices.Concat(report.Gates, report.Validity.applyToGates(timingGates, report.Traffic.AllReads), e.evaluateScenarioGates(), input.ExtraGates)
	report.replaceNonFiniteValues()
	e.decideStatus()
	return report
}

// replaceNonFiniteValues zeroes a scenario's NaN or infinity, which JSON cannot encode.
func (r *Report) replaceNonFiniteValues() {
	isFinite := func(value float64) bool { return !math.IsNaN(value) && !math.IsInf(value, 0) }
	for index := range r.Measurements {
		if measurement := &r.Measurements[index]; !isFinite(measurement.Value) {
			measurement.Value, measurement.Unit = 0, fmt.Sprintf("(invalid: %v)", measurement.Value)
		}
	}
	for index := range r.Gates {
		if !isFinite(r.Gates[index].Value) {
			r.Gates[index].Value = 0
		}
	}
}

// lowerStatus records a reason why the run did not pass. A failure outranks the other statuses.
func (r *Report) lowerStatus(status Status, reason string) {
	if r.Status != StatusFailed {
		r.Status = status
	}
	r.Reasons = append(r.Reasons, reason)
}

func (e *evaluation) decideStatus() {
	report := e.report
	for _, gate := range report.Gates {
		switch gate.Status {
		case StatusPassed, StatusNotExercised, StatusInvalid:
		case StatusFailed:
			report.lowerStatus(StatusFailed, fmt.Sprintf("%s failed: %s (limit: %s)", gate.ID, gate.Measured, gate.Limit))
		default:
			report.lowerStatus(StatusInconclusive, fmt.Sprintf("%s is inconclusive: %s", gate.ID, gate.Measured))
		}
	}
	for _, id := range e.input.Gates {
		if !slices.ContainsFunc(report.Gates, func(gate Gate) bool { return gate.ID == id }) {
			report.lowerStatus(StatusInconclusive, fmt.Sprintf("the scenario requires the gate %q, which does not exist", id))
		}
	}
	if report.Load.RotationCount == 0 && !e.input.IsControl {
		report.lowerStatus(StatusInconclusive, "no group rotated during the run")
	}
	if e.traffic.SavedCount == 0 {
		report.lowerStatus(StatusInconclusive, "no write of the load was saved")
	}
	if slices.ContainsFunc(report.Gates, func(gate Gate) bool { return gate.Status == StatusInvalid }) {
		report.lowerStatus(StatusInvalid, "the run is invalid for the gates that depend on timing: "+report.Validity.String())
	}
}

func (e *evaluation) buildTimeline() Timeline {
	traffic := e.traffic
	timeline := Timeline{
		SecondCount: e.schedule.secondCount,
		ReadP50:     traffic.AllReads.listPercentiles(50), ReadP99: traffic.AllReads.listPercentiles(99),
		ReadP999: traffic.AllReads.listPercentiles(99.9), WriteP99: traffic.Writes.listPercentiles(99),
		Reads: traffic.AllReads.Counts, Writes: traffic.Writes.Counts, Goodput: traffic.Goodput,
		PostCutoffMisses: traffic.PostCutoff.Misses, PreCutoffMisses: traffic.PreCutoff.Misses,
		AbsentMisses: traffic.Absent.Misses, WriteMisses: traffic.Writes.Misses,
		FaultedNodes: e.countFaultedNodes(), LoadRatio: e.load.listRatios(), HeatMap: e.load.buildHeatMap(),
	}
	if attack := e.input.Attack; !attack.IsEmpty() {
		timeline.AttackStart, timeline.AttackEnd = e.schedule.getOffset(attack.Start), e.schedule.getOffset(attack.End)
	}
	if e.input.ExposurePassedAt != 0 {
		timeline.ExposurePassedAt = new(e.schedule.getOffset(e.input.ExposurePassedAt))
	}
	return timeline
}

// countFaultedNodes counts the distinct nodes under each kind of fault at any time in each second.
func (e *evaluation) countFaultedNodes() map[FaultKind][]float64 {
	type faultedNode struct {
		kind FaultKind
		id   wire.NodeID
	}
	counts := map[FaultKind][]float64{}
	isCounted := map[faultedNode][]bool{}
	for _, fault := range e.input.Faults {
		if counts[fault.Kind] == nil {
			counts[fault.Kind] = make([]float64, e.schedule.secondCount)
		}
		seconds := e.schedule.getOverlappingSeconds(e.schedule.getFaultInterval(fault))
		for _, id := range fault.Nodes {
			node := faultedNode{fault.Kind, id}
			if isCounted[node] == nil {
				isCounted[node] = make([]bool, e.schedule.secondCount)
			}
			for second := seconds.first; second < seconds.end; second++ {
				if !isCounted[node][second] {
					isCounted[node][second] = true
					counts[fault.Kind][second]++
				}
			}
		}
	}
	return counts
}
