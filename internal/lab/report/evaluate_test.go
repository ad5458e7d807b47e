package report

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func appendRead(value history.ValueID, version wire.Version, phase history.Phase) func(*Input) {
	return func(input *Input) {
		now := getTime(runEnd - 0.5)
		input.Operations = append(input.Operations, history.Operation{Call: now, Return: now, Outcome: history.OutcomeOK, Value: value, Version: version, Phase: phase})
	}
}

func editSomeReads(firstKey, endKey history.KeyIndex, start, end float64, edit func(*history.Operation)) func(*Input) {
	return func(input *Input) { editReads(input, firstKey, endKey, getInterval(start, end), edit) }
}

func editWrites(start, end float64, edit func(*history.Operation)) func(*Input) {
	return func(input *Input) {
		for index := range input.Operations {
			if write := &input.Operations[index]; write.Outcome == history.OutcomeSaved && getInterval(start, end).Contains(write.Scheduled) {
				edit(write)
			}
		}
	}
}

// overloadNode gives node, or all nodes if it is negative, peerRequests a second in [start, end).
func overloadNode(node, start, end int, peerRequests uint64) changeRates {
	return func(current, second int, rates *Sample) {
		if (node < 0 || current == node) && start <= second && second < end {
			rates.Counters.PeerRequests = peerRequests
		}
	}
}

// addBurst adds a burst from 12 s to 20 s, and fails the reads from start to end. The capacity is the synthetic read
// rate, and r is 0.1, so the ideal goodput at an attemptFactor of 2 is 711 reads/s.
func addBurst(capacityFactor, attemptFactor, start, end float64) func(*Input) {
	const capacity = testNodeCount * readsPerNode
	return func(input *Input) {
		editSomeReads(0, keyCount, start, end, setError)(input)
		input.Capacity, input.RefusalCost = Capacity{capacity, getInterval(0, 5)}, 50*time.Microsecond
		input.Bursts = []Burst{{
			Interval: getInterval(12, 20), CapacityFactor: capacityFactor,
			CallCount: int64(8 * capacity * min(capacityFactor, attemptFactor)), AttemptCount: int64(8 * capacity * attemptFactor),
		}}
		if input.Gates = nil; capacityFactor == gatedCapacityFactor {
			input.Gates = []string{"A9"}
		}
	}
}

// delayBurst moves the burst of addBurst by delay, so that it starts within a second of the report.
func delayBurst(delay time.Duration) func(*Input) {
	return func(input *Input) {
		burst := &input.Bursts[0]
		burst.Interval = Interval{burst.Start.Add(delay), burst.End.Add(delay)}
	}
}

func combineEdits(edits ...func(*Input)) func(*Input) {
	return func(input *Input) {
		for _, edit := range edits {
			edit(input)
		}
	}
}

func requireGates(ids ...string) func(*Input) { return func(input *Input) { input.Gates = ids } }

func convertToFlood(input *Input) { input.Faults[0].Kind, input.Gates = FaultFlood, []string{"A8"} }

// requireTimelyReads makes the reads of key 30 cold.
func requireTimelyReads(input *Input) {
	editSomeReads(30, 31, 0, runEnd, func(read *history.Operation) { read.Phase = history.PhaseColdLoad })(input)
	input.Gates, input.MinTimelyReadShare, input.MinTimelyColdReadShare = nil, 0.999, 1
}

func editControl(edits ...func(*Input)) func(*Input) {
	return combineEdits(convertToControl, combineEdits(edits...))
}

func TestEachGateCanFail(t *testing.T) {
	for _, test := range []struct {
		name   string
		rates  changeRates
		edit   func(*Input)
		failed []string
		// inconclusive lists gates, or "run" for a reason that belongs to no gate.
		inconclusive []string
	}{
		{name: "healthy run"},
		{name: "invented value", edit: appendRead(1<<50, 1, history.PhaseLoad), failed: []string{"S1", "S2"}},
		{name: "stale read by the attacker", edit: appendRead(history.PreloadedValueID, 1, history.PhaseFlood), failed: []string{"S2"}},
		{name: "lost write", edit: appendRead(history.PreloadedValueID, 1, history.PhaseFinalRead), failed: []string{"S2", "S3"}},
		{name: "visible failed write", edit: appendRead(1<<40, 1<<40, history.PhaseLoad), failed: []string{"S2", "S4"}},
		{name: "double effect", edit: appendRead(1, 1<<40, history.PhaseLoad), failed: []string{"S2", "S5"}},
		{name: "required S3 without a disk fault", edit: func(input *Input) { input.Faults = input.Faults[:1] }, inconclusive: []string{"S3"}},
		{name: "search timed out", edit: func(input *Input) {
			input.Checked, input.OperationCount = new(CheckPartition(*input)), len(input.Operations)
			input.Checked.History.InconclusiveKeyCount = 1
		}, inconclusive: []string{"S2", "S3", "S4", "S5"}},
		{name: "partial check", edit: func(input *Input) {
			input.Checked, input.OperationCount = new(CheckPartition(*input)), len(input.Operations)+1
		}, inconclusive: []string{"S1", "S2", "S3", "S4", "S5"}},

		{name: "post-cutoff error", edit: editSomeReads(0, 1, 15, 15.1, setError), failed: []string{"A1"}},
		{name: "post-cutoff read at the deadline", edit: editSomeReads(0, 1, 15, 15.1, setLatency(readDeadline))},
		{name: "post-cutoff read after the deadline", edit: editSomeReads(0, 1, 15, 15.1, setLatency(readDeadline+1)), failed: []string{"A1"}},
		{name: "queueing before the call", edit: editSomeReads(0, 1, 15, 15.1, func(read *history.Operation) { read.Scheduled = getTime(12) }), failed: []string{"A1"}},
		{name: "sweep read", edit: editSomeReads(0, 1, 15, 15.1, func(read *history.Operation) { setError(read); read.Phase = history.PhaseSweep }), failed: []string{"A1"}},
		{name: "flood read", edit: editSomeReads(0, 1, 15, 15.1, func(read *history.Operation) { setError(read); read.Phase = history.PhaseFlood })},
		{name: "no post-cutoff key", edit: func(input *Input) { input.Cutoff = getTime(runEnd) }, inconclusive: []string{"A1"}},
		{name: "old keys while exposed", edit: editSomeReads(writtenKeyCount, keyCount, 15, 16, setError)},
		{name: "old key after exposure", edit: editSomeReads(30, 31, 25, 25.1, setError), failed: []string{"A2"}},
		{name: "absent key after exposure", edit: editSomeReads(63, 64, 25, 25.1, setError), failed: []string{"A2"}},
		{name: "exposure never passed", edit: func(input *Input) { input.ExposurePassedAt = 0 }, inconclusive: []string{"A2"}},
		{name: "unlisted gate", edit: func(input *Input) { editSomeReads(0, 1, 15, 15.1, setError)(input); input.Gates = nil }},

		{name: "busy node", rates: overloadNode(healthyNode, 13, 23, 1000), failed: []string{"A3"}},
		{name: "busy for one second", rates: overloadNode(healthyNode, 13, 14, 2000)},
		{name: "busy blocked node", rates: overloadNode(0, attackStart, attackEnd, 100_000)},
		{name: "busy node below the gated rate", rates: overloadNode(healthyNode, 13, 23, 1000), edit: func(input *Input) { input.Operations = buildOperations(600) }},
		{name: "unsampled node", edit: func(input *Input) {
			input.Samples = slices.DeleteFunc(input.Samples, func(sample Sample) bool { return sample.Node == healthyNode })
		}, inconclusive: []string{"A3", "A5", "A6", "A7", "memory"}},
		{name: "slow writes within 5 s", edit: editWrites(15, 16, setLatency(writeDeadline))},
		{name: "late writes, under 1% of the run", edit: editWrites(15, 15.3, setLatency(writeDeadline+1)), failed: []string{"A4"}},
		{name: "unknown writes in the baseline", edit: editWrites(2, 3, func(write *history.Operation) { write.Outcome = history.OutcomeUnknown }), failed: []string{"A4"}},
		{name: "fan-out", rates: func(_, second int, rates *Sample) {
			if second >= attackStart {
				rates.Counters.PeerReadRequests = 181
			}
		}, failed: []string{"A5"}},
		{name: "no baseline", edit: func(input *Input) { input.Baseline = Interval{} }, inconclusive: []string{"A5", "A7"}},
		{name: "maintenance", rates: func(node, _ int, rates *Sample) {
			rates.Counters.MaintenanceBytes += uint64(node/healthyNode) * 251_000
		}, failed: []string{"A6"}},
		{name: "latency recovers in 10 s", edit: editSomeReads(0, keyCount, attackEnd, attackEnd+10, setLatency(time.Second))},
		{name: "latency recovers in 11 s", edit: editSomeReads(0, keyCount, attackEnd, attackEnd+11, setLatency(time.Second)), failed: []string{"A7"}},
		{name: "latency relapses", edit: editSomeReads(0, keyCount, attackEnd+12, attackEnd+15, setLatency(time.Second)), failed: []string{"A7"}},
		{name: "load never recovers", rates: overloadNode(-1, attackEnd, runEnd, 240), failed: []string{"A7"}},
		{name: "short recovery window", rates: overloadNode(-1, attackEnd, runEnd, 240), edit: func(input *Input) { input.Recovery.End = getTime(attackEnd + 8) }, inconclusive: []string{"A7"}},

		{name: "success share", edit: func(input *Input) { editSomeReads(0, keyCount, 10, 21, setError)(input); input.Gates = nil }, failed: []string{"success"}},
		{name: "memory", rates: func(_, second int, rates *Sample) { rates.ResidentBytes += uint64(second) * mebibyte }, failed: []string{"memory"}},
		{name: "flood stays at its targets", rates: overloadNode(0, attackStart, attackEnd, 100_000), edit: convertToFlood},
		{name: "flood raises the others by 45%", rates: overloadNode(-1, 13, 23, 250), edit: convertToFlood},
		{name: "flood raises the others by 55%", rates: overloadNode(-1, 13, 23, 270), edit: convertToFlood, failed: []string{"A8"}},
		{name: "no flood, burst or control", edit: requireGates("A8", "A9", "A10"), inconclusive: []string{"A8", "A9", "A10"}},
		{name: "goodput of 82% of the ideal", edit: addBurst(2, 2, 15, 15.54)},
		{name: "goodput of 78% of the ideal", edit: addBurst(2, 2, 15, 15.62), failed: []string{"A9"}},
		{name: "retries lower the ideal", edit: addBurst(2, 3, 15, 15.62)},
		{name: "no goodput in the first 2 s", edit: addBurst(2, 2, 12, 14)},
		{name: "no goodput in the last second", edit: addBurst(2, 2, 19, 20), failed: []string{"A9"}},
		{name: "unaligned burst without goodput in its first 2 s", edit: combineEdits(addBurst(2, 2, 12.1, 14.1), delayBurst(100*time.Millisecond))},
		{name: "unaligned burst without goodput in its first 2.9 s", edit: combineEdits(addBurst(2, 2, 12.1, 15), delayBurst(100*time.Millisecond)), failed: []string{"A9"}},
		{name: "unaligned burst without goodput in its last 0.9 s", edit: combineEdits(addBurst(2, 2, 20, 20.9), delayBurst(900*time.Millisecond)), failed: []string{"A9"}},
		{name: "no goodput after the burst", edit: addBurst(2, 2, 20, 22)},
		{name: "no positive ideal", edit: addBurst(2, 11, 12, 20), inconclusive: []string{"A9"}},
		{name: "twice the capacity not delivered", edit: addBurst(2, 1.5, 0, 0), inconclusive: []string{"A9"}},
		{name: "descriptor limit", edit: combineEdits(addBurst(2, 2, 0, 0), func(input *Input) { input.Bursts[0].PreventedCount = 1 }), inconclusive: []string{"A9"}},
		{name: "ten times the capacity", edit: addBurst(10, 10, 12, 20)},
		{name: "ten times the capacity not delivered", edit: addBurst(10, 9, 0, 0), inconclusive: []string{"overload-sent"}},
		{name: "clients withhold attempts", edit: combineEdits(addBurst(10, 10, 0, 0), func(input *Input) { input.Bursts[0].AttemptCount /= 5 }), inconclusive: []string{"overload-sent"}},
		{name: "clients withhold attempts at twice the capacity", edit: combineEdits(addBurst(2, 2, 0, 0), func(input *Input) { input.Bursts[0].AttemptCount /= 2 }), inconclusive: []string{"A9"}},
		{name: "hedges replace missing calls", edit: combineEdits(addBurst(10, 20, 0, 0), func(input *Input) { input.Bursts[0].CallCount /= 2 }), inconclusive: []string{"overload-sent"}},
		{name: "a tenth of the calls without a descriptor", edit: combineEdits(addBurst(10, 10, 0, 0), func(input *Input) {
			input.Bursts[0].PreventedCount = input.Bursts[0].CallCount / 10
		}), inconclusive: []string{"overload-sent"}},
		{name: "surge", edit: addBurst(0.8, 1, 0, 0)},
		{name: "surge with a miss", edit: addBurst(0.8, 1, 12, 12.002), failed: []string{"surge"}},
		{name: "one warm miss", edit: combineEdits(requireTimelyReads, editSomeReads(31, 32, 15, 15.1, setError))},
		{name: "one cold miss", edit: combineEdits(requireTimelyReads, editSomeReads(30, 31, 15, 15.1, setError)), failed: []string{"cold-reads"}},
		{name: "misses of 0.15% in the attack", edit: combineEdits(requireTimelyReads, editSomeReads(31, 32, 15, 17, setError)), failed: []string{"reads"}},
		{name: "extra gate", edit: func(input *Input) { input.ExtraGates = []Gate{{ID: "extra", Status: StatusFailed}} }, failed: []string{"extra"}},
		{name: "no rotation", rates: func(_, _ int, rates *Sample) { rates.Counters.Rotations = 0 }, inconclusive: []string{"run"}},
		{name: "no write", edit: func(input *Input) {
			editWrites(0, runEnd, func(write *history.Operation) { write.Phase = history.PhasePreload })(input)
			input.Gates = nil
		}, inconclusive: []string{"run"}},
		{name: "misspelled gate", edit: func(input *Input) { input.Gates = []string{"a1"} }, inconclusive: []string{"run"}},

		{name: "control", rates: func(_, _ int, rates *Sample) { rates.Counters.Rotations = 0 }, edit: convertToControl},
		{name: "control without errors", edit: func(input *Input) { input.IsControl = true }, failed: []string{"control-targets"}},
		{name: "control with only late answers", edit: func(input *Input) {
			editSomeReads(40, 41, attackStart, attackEnd, setLatency(3*time.Second))(input)
			input.IsControl, input.Gates, input.TargetedShards, input.TargetedKeys = true, nil, nil, []history.KeyIndex{40}
		}, failed: []string{"control-targets"}},
		{name: "control stops other shards", edit: editControl(editSomeReads(0, keyCount, 15, 16, setError)), failed: []string{"control-others"}},
		{name: "isolation", edit: editControl(requireGates("A10"))},
		{name: "0.5% of the other reads miss", edit: editControl(requireGates("A10"), editSomeReads(0, keyCount, 15, 15.1, setError)), failed: []string{"A10"}},
		{name: "other writes are late", edit: editControl(requireGates("A10"), editWrites(15, 16, setLatency(writeDeadline+1))), failed: []string{"A10"}},
		{name: "control with a wrong answer", edit: editControl(appendRead(1<<50, 1, history.PhaseLoad)), failed: []string{"S1", "S2"}},
		{name: "control without shards", edit: editControl(func(input *Input) { input.KeyShards = nil }), inconclusive: []string{"control-targets", "control-others"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			input := buildInput(testNodeCount, test.rates)
			if test.edit != nil {
				test.edit(&input)
			}
			report := Evaluate(input)
			gatesByStatus := map[Status][]string{}
			for _, gate := range report.Gates {
				gatesByStatus[gate.Status] = append(gatesByStatus[gate.Status], gate.ID)
			}
			if len(report.Reasons) > len(gatesByStatus[StatusFailed])+len(gatesByStatus[StatusInconclusive]) {
				gatesByStatus[StatusInconclusive] = append(gatesByStatus[StatusInconclusive], "run")
			}
			expected := StatusPassed
			if test.failed != nil {
				expected = StatusFailed
			} else if test.inconclusive != nil {
				expected = StatusInconclusive
			}
			if report.Status != expected || !slices.Equal(gatesByStatus[StatusFailed], test.failed) || !slices.Equal(gatesByStatus[StatusInconclusive], test.inconclusive) {
				t.Errorf("expected failed=%v and inconclusive=%v, got:\n%s", test.failed, test.inconclusive, FormatSummary(report))
			}
		})
	}
}

func TestValidityOverridesOnlyTheTimingGates(t *testing.T) {
	setLag := func(lag time.Duration) func(*Input) { return func(input *Input) { input.GeneratorLag = lag } }
	setSteal := func(median float64) func(*Input) {
		return func(input *Input) { input.Machines = []MachineUsage{{StolenShare: 0.9}, {}, {StolenShare: median}} }
	}
	for name, test := range map[string]struct {
		edit     func(*Input)
		expected Status
	}{
		"lag at the limit":     {setLag(MaxGeneratorLag), StatusPassed},
		"lag over the limit":   {setLag(MaxGeneratorLag + 1), StatusInvalid},
		"steal at the limit":   {setSteal(0.1), StatusPassed},
		"steal over the limit": {setSteal(0.11), StatusInvalid},
		"lag and a miss":       {combineEdits(setLag(time.Second), editSomeReads(0, 1, 15, 15.1, setError)), StatusInvalid},
		"lag and a collapse":   {combineEdits(setLag(time.Second), editSomeReads(0, math.MaxInt32, 15, 20, setError)), StatusFailed},
		"lag and a stale read": {combineEdits(setLag(time.Second), appendRead(history.PreloadedValueID, 1, history.PhaseRetry)), StatusFailed},
		"lag and safety gates": {combineEdits(setLag(time.Second), requireGates("S3")), StatusPassed},
	} {
		input := buildInput(testNodeCount, nil)
		test.edit(&input)
		if report := Evaluate(input); report.Status != test.expected {
			t.Errorf("%s: expected status %s, got:\n%s", name, test.expected, FormatSummary(report))
		}
	}
}

func TestLoadFigures(t *testing.T) {
	// Two of the 20 nodes are blocked. One of the other 18 has 1,100 requests a second instead of 200.
	report := Evaluate(buildInput(testNodeCount, overloadNode(healthyNode, 13, 23, 1060)))
	busy := LoadRatio{Ratio: 1100.0 / 250, Node: healthyNode, WindowStart: 13}
	even := LoadRatio{Ratio: 1, Node: 1} // Node 0 counts as blocked from second 9.
	expected := Load{
		ReadRatePerNode: readsPerNode, RotationCount: testNodeCount * runEnd,
		RequestRatio: busy, OneSecondRatio: busy, ClientRequestRatio: even, ByteRatio: even, CPURatio: even,
		BaselineCost:        ReadCost{PeerReadRequests: 3, PeerRequests: 4, Packets: 10, PeerBytes: 1250, CPUMicroseconds: 500},
		AttackCost:          ReadCost{PeerReadRequests: 3, PeerRequests: 4 + 9000.0/16000, Packets: 10, PeerBytes: 1250, CPUMicroseconds: 500},
		MeanMaintenanceRate: 50_000, MaxMaintenanceRate: 50_000, PeakResidentBytes: 50 * mebibyte,
	}
	if difference := cmp.Diff(expected, report.Load, cmpopts.EquateApprox(1e-6, 0)); difference != "" {
		t.Errorf("Load (-expected +actual):\n%s", difference)
	}
	if expected := []string{"A8", "A9", "A10"}; !slices.Equal(report.NotExercised, expected) {
		t.Errorf("NotExercised is %v, expected %v", report.NotExercised, expected)
	}
}

func TestCountersRestartFromZero(t *testing.T) {
	for name, incarnations := range map[string][2]uint64{"decreasing counter": {0, 0}, "new incarnation": {1, 2}} {
		afterRestart := 30 + 100*incarnations[1]
		input := Input{Baseline: getInterval(0, 5), Samples: []Sample{
			{Time: getTime(4), ClientRequests: afterRestart, Incarnation: incarnations[1]},
			{Time: getTime(-0.5), ClientRequests: 10, Incarnation: incarnations[0]},
			{Time: getTime(1.5), ClientRequests: 50, Incarnation: incarnations[0]},
		}}
		schedule := newSchedule(&input)
		var actual []float64
		for _, second := range buildNodeSeries(&input, &schedule)[0].seconds {
			actual = append(actual, second.values[metricRequests])
		}
		if expected := []float64{20, 10, 0, float64(afterRestart), 0}; !slices.Equal(actual, expected) {
			t.Errorf("%s: requests by second are %v, expected %v", name, actual, expected)
		}
	}
}

func TestReadClassFollowsTheHistory(t *testing.T) {
	newOperation := func(kind history.Kind, call, returned float64, outcome history.Outcome) history.Operation {
		return history.Operation{Kind: kind, Value: 1, Scheduled: getTime(call), Call: getTime(call), Return: getTime(returned), Outcome: outcome}
	}
	const put, saved = history.KindPut, history.OutcomeSaved
	postCutoff, preCutoff, absent := [3]int{1, 0, 0}, [3]int{0, 1, 0}, [3]int{0, 0, 1}
	// The cutoff is at 5 s, and the read is scheduled at 10 s.
	for name, test := range map[string]struct {
		writes   []history.Operation
		expected [3]int
	}{
		"never written":               {nil, absent},
		"written before the cutoff":   {[]history.Operation{newOperation(put, 1, 2, saved)}, preCutoff},
		"called before the cutoff":    {[]history.Operation{newOperation(put, 4, 6, saved)}, preCutoff},
		"deleted before the cutoff":   {[]history.Operation{newOperation(history.KindDelete, 3, 4, saved), newOperation(put, 1, 2, saved)}, absent},
		"written after the cutoff":    {[]history.Operation{newOperation(put, 6, 7, saved), newOperation(put, 11, 12, saved)}, postCutoff},
		"acknowledged after the read": {[]history.Operation{newOperation(put, 1, 2, saved), newOperation(put, 9, 11, saved)}, preCutoff},
		"never acknowledged":          {[]history.Operation{newOperation(put, 6, 7, history.OutcomeUnknown)}, absent},
	} {
		read := newOperation(history.KindGet, 10, 12, history.OutcomeError)
		traffic := Evaluate(Input{Cutoff: getTime(5), Operations: append(test.writes, read)}).Traffic
		if actual := [3]int{traffic.PostCutoff.MissCount, traffic.PreCutoff.MissCount, traffic.Absent.MissCount}; actual != test.expected {
			t.Errorf("%s: post-cutoff, pre-cutoff and absent misses are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestWorstWindowAndGoals(t *testing.T) {
	input := buildInput(testNodeCount, nil)
	editReads(&input, 0, 1, getInterval(17, 18), setLatency(300*time.Millisecond))
	editReads(&input, 30, 31, getInterval(15, 16), setError)
	report := Evaluate(input)
	if reads := report.Traffic.PostCutoff; math.Abs(reads.WorstWindowP999-300) > 3 || reads.WorstWindowStart != 13 || reads.WorstSecond != 17 || reads.P99 > 20 {
		t.Errorf("post-cutoff reads are %+v, expected a p99.9 of 300 ms in the windows that contain second 17", reads)
	}
	if reads := report.Traffic.PreCutoff; reads.WorstSecond != 15 || reads.WorstSecondMissCount != reads.ErrorCount || reads.Max < 2000 {
		t.Errorf("pre-cutoff reads are %+v, expected all errors in second 15, at the latency of the deadline", reads)
	}
	var missedGoals []string
	for _, gate := range report.Gates {
		if gate.IsGoalMet != nil && !*gate.IsGoalMet {
			missedGoals = append(missedGoals, gate.ID)
		}
	}
	// Two of the 802 writes during the attack were not saved.
	if expected := []string{"A1", "A2", "A4"}; !report.IsPassed() || !slices.Equal(missedGoals, expected) {
		t.Errorf("status is %s and the missed goals are %v, expected a pass and %v", report.Status, missedGoals, expected)
	}
}

func TestMergeOfSplitInputGivesTheSameReport(t *testing.T) {
	whole := buildInput(testNodeCount, nil)
	whole.ClockError, whole.Measurements = time.Millisecond, []Measurement{{Name: "goodput", Value: 1}}
	first, second := whole, whole
	first.Operations, second.Operations = whole.Operations[:5000], whole.Operations[5000:]
	first.Samples, second.Samples = whole.Samples[:300], whole.Samples[300:]
	first.Faults, first.ClockError, first.ExposurePassedAt, first.Recovery = whole.Faults[:1], 0, 0, Interval{}
	merged, err := Merge(first, second)
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(Evaluate(whole), Evaluate(merged)); difference != "" || merged.ClockError != whole.ClockError || len(merged.Faults) != 2 {
		t.Errorf("ClockError=%v, %d faults; report (-whole +merged):\n%s", merged.ClockError, len(merged.Faults), difference)
	}
	second.Seed++
	if _, err := Merge(first, second); err == nil {
		t.Error("Merge accepted inputs with different seeds")
	}
}
