package report

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// minTargetErrorShare is the share of one target's reads that must fail in a control. A few errors
	// could have any cause.
	minTargetErrorShare = 0.5
	// minUntargetedShare is the share of the other reads that must be answered in time.
	minUntargetedShare = 0.99
	// minGoodputShare is the least goodput in one second of a burst, over that of the run's best second.
	minGoodputShare = 0.8
	mebibyte        = 1 << 20
)

type readCounts struct{ count, failureCount int }

func (c *readCounts) add(isFailure bool) {
	c.count++
	if isFailure {
		c.failureCount++
	}
}

func (c *readCounts) getFailureShare() float64 {
	return divide(float64(c.failureCount), float64(c.count))
}

// countTargetedReads counts the reads during the attack: the explicit errors of each targeted shard and,
// last, of all targeted keys together; and the misses of the others.
func (e *evaluation) countTargetedReads() (targets []readCounts, others readCounts) {
	input := e.input
	targets = make([]readCounts, len(input.TargetedShards)+1)
	isTargetedKey := map[history.KeyIndex]bool{}
	for _, key := range input.TargetedKeys {
		isTargetedKey[key] = true
	}
	for index := range input.Operations {
		read := &input.Operations[index]
		if !isLegitimate(read) || read.IsWrite() || !e.schedule.attack.Contains(getScheduledTime(read)) {
			continue
		}
		shard := wire.SystemShard
		if int(read.Key) < len(input.KeyShards) {
			shard = input.KeyShards[read.Key]
		}
		switch targetIndex := slices.Index(input.TargetedShards, shard); {
		case shard != wire.SystemShard && targetIndex >= 0:
			targets[targetIndex].add(read.Outcome == history.OutcomeError)
		case isTargetedKey[read.Key]:
			targets[len(targets)-1].add(read.Outcome == history.OutcomeError)
		case shard != wire.SystemShard || len(input.TargetedShards) == 0:
			// A key without an entry in KeyShards could belong to a targeted shard, and counts for neither side.
			others.add(measureOperation(read, e.schedule).isMiss)
		}
	}
	return targets, others
}

// evaluateControlGates leaves the third condition of a control, that no answer is wrong, to S1 to S5.
func (e *evaluation) evaluateControlGates() []Gate {
	if !e.input.IsControl {
		return nil
	}
	targets, others := e.countTargetedReads()
	var total readCounts
	worstShare := 0.0
	for _, target := range targets {
		total.count, total.failureCount = total.count+target.count, total.failureCount+target.failureCount
		worstShare = max(worstShare, target.getFailureShare())
	}
	targeted := Gate{ID: "control-targets", Description: "Targeted reads fail with explicit errors", Limit: "at least 50% of one target's reads"}.
		setVerdict(worstShare >= minTargetErrorShare, worstShare, "%.1f%% of the worst target's; %d errors in %d targeted reads", 100*worstShare, total.failureCount, total.count)
	if total.count == 0 {
		targeted = targeted.setInconclusive("no targeted read during the attack")
	}
	share := divide(float64(others.count-others.failureCount), float64(others.count))
	untargeted := Gate{ID: "control-others", Description: "The other shards keep answering within 2 s", Limit: "99%"}.
		setVerdict(share >= minUntargetedShare, share, "%.3f%% (%d misses in %d reads)", 100*share, others.failureCount, others.count)
	if others.count == 0 {
		untargeted = untargeted.setInconclusive("no untargeted read during the attack")
	}
	return []Gate{targeted, untargeted}
}

// evaluateScenarioGates covers Input.MinSuccessShare, Input.MaxResidentBytes and Input.Bursts.
func (e *evaluation) evaluateScenarioGates() []Gate {
	var gates []Gate
	if limit := e.input.MinSuccessShare; limit > 0 {
		share := divide(float64(e.traffic.SuccessCount), float64(e.traffic.OperationCount))
		gates = append(gates, Gate{ID: "success", Description: "Operations that get a definite answer", Limit: "at least " + formatNumber(100*limit) + "%"}.
			setVerdict(share >= limit, share, "%.2f%% of %d operations", 100*share, e.traffic.OperationCount))
	}
	if limit := e.input.MaxResidentBytes; limit > 0 {
		peak := e.report.Load.PeakResidentBytes
		gate := Gate{ID: "memory", Description: "Peak resident memory of any node", Limit: "under " + formatNumber(float64(limit)/mebibyte) + " MiB"}.
			setVerdict(peak < limit, float64(peak), "%.1f MiB", float64(peak)/mebibyte)
		if peak == 0 || peak < limit && e.report.Load.UnsampledNodeCount > 0 {
			gate = gate.setInconclusive("some nodes have too few samples of their memory")
		}
		gates = append(gates, gate)
	}
	for _, burst := range e.input.Bursts {
		gates = append(gates, e.evaluateGoodput(burst))
	}
	return gates
}

func (e *evaluation) evaluateGoodput(burst Interval) Gate {
	gate := Gate{ID: "goodput", Description: "Reads answered in time in the worst second of a burst", Limit: "80% of the run's best second"}
	seconds := e.schedule.getContainedSeconds(burst)
	if seconds.countSeconds() < 2 {
		return gate.setInconclusive("the burst contains fewer than 2 whole seconds")
	}
	counts := e.traffic.Goodput[seconds.first:seconds.end]
	worst, best := slices.Min(counts), slices.Max(e.traffic.Goodput)
	share := divide(worst, best)
	return gate.setVerdict(share >= minGoodputShare, share, "%.0f%% (%.0f of %.0f reads/s)", 100*share, worst, best)
}
