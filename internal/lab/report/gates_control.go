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
	// minIsolatedReadShare is the same for A10.
	minIsolatedReadShare = 0.999
)

type operationCounts struct{ count, failureCount int }

func (c *operationCounts) add(isFailure bool) {
	c.count++
	if isFailure {
		c.failureCount++
	}
}

func (c *operationCounts) getFailureShare() float64 {
	return divide(float64(c.failureCount), float64(c.count))
}

func (c *operationCounts) getSuccessShare() float64 {
	return divide(float64(c.count-c.failureCount), float64(c.count))
}

// countTargetedOperations covers the attack. It counts the explicit read errors of each targeted shard and,
// last, of all targeted keys together; and the misses of the others.
func (e *evaluation) countTargetedOperations() (targets []operationCounts, otherReads, otherWrites operationCounts) {
	input := e.input
	targets = make([]operationCounts, len(input.TargetedShards)+1)
	isTargetedKey := map[history.KeyIndex]bool{}
	for _, key := range input.TargetedKeys {
		isTargetedKey[key] = true
	}
	for index := range input.Operations {
		operation := &input.Operations[index]
		if !operation.IsLegitimate() || !e.schedule.attack.Contains(getScheduledTime(operation)) {
			continue
		}
		shard := wire.SystemShard
		if int(operation.Key) < len(input.KeyShards) {
			shard = input.KeyShards[operation.Key]
		}
		targetIndex := slices.Index(input.TargetedShards, shard)
		if targetIndex < 0 && isTargetedKey[operation.Key] {
			targetIndex = len(targets) - 1
		}
		switch isMiss := measureOperation(operation, e.schedule).isMiss; {
		case targetIndex >= 0:
			if !operation.IsWrite() {
				targets[targetIndex].add(operation.Outcome == history.OutcomeError)
			}
		case shard == wire.SystemShard && len(input.TargetedShards) > 0:
			// A key without an entry in KeyShards could belong to a targeted shard, and counts for neither side.
		case !operation.IsWrite():
			otherReads.add(isMiss)
		case operation.Outcome != history.OutcomeConflict || isMiss:
			otherWrites.add(isMiss)
		}
	}
	return targets, otherReads, otherWrites
}

// evaluateControlGates leaves the third condition of a control, that no answer is wrong, to S1 to S5.
func (e *evaluation) evaluateControlGates() []Gate {
	if !e.input.IsControl {
		return nil
	}
	targets, others, _ := e.countTargetedOperations()
	var total operationCounts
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
	share := others.getSuccessShare()
	untargeted := Gate{ID: "control-others", Description: "The other shards keep answering within 2 s", Limit: "99%"}.
		setVerdict(share >= minUntargetedShare, share, "%.3f%% (%d misses in %d reads)", 100*share, others.failureCount, others.count)
	if others.count == 0 {
		untargeted = untargeted.setInconclusive("no untargeted read during the attack")
	}
	return []Gate{targeted, untargeted}
}

func (e *evaluation) evaluateIsolation() Gate {
	gate := Gate{
		ID: "A10", Description: "While a shard is down, the others meet their deadlines",
		Limit: "99.9% of the reads, 99% of the writes", Goal: "every read",
	}
	if !e.input.IsControl {
		return gate.setInconclusive("no shard is down outside a control")
	}
	_, reads, writes := e.countTargetedOperations()
	if reads.count == 0 || writes.count == 0 {
		return gate.setInconclusive("no untargeted read, or no untargeted write, during the attack")
	}
	readShare, writeShare := reads.getSuccessShare(), writes.getSuccessShare()
	gate.IsGoalMet = new(reads.failureCount == 0)
	return gate.setVerdict(readShare >= minIsolatedReadShare && writeShare >= minWriteShare, readShare,
		"%.3f%% of %d reads, %.3f%% of %d writes", 100*readShare, reads.count, 100*writeShare, writes.count)
}
