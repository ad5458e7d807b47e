package report

import (
	"fmt"
	"slices"
)

// The gates and goals of A1 to A6.
const (
	goalWorstWindowP999 = 100 // milliseconds

	maxLoadRatio, goalLoadRatio = 4, 2
	// minGatedReadRate is the rate of 150,000 reads/s on 4,096 nodes, less 5% for random arrivals.
	minGatedReadRate = 0.95 * 150_000 / 4096

	minWriteShare, goalWriteShare           = 0.99, 0.9999
	maxFanOutRatio, goalFanOutRatio         = 1.5, 1.1
	maxMaintenanceRate, goalMaintenanceRate = 300_000, 100_000 // bytes a second
)

// evaluateAttackGates measures A1 to A10, and then takes the verdict from those that the input does not list.
func (e *evaluation) evaluateAttackGates() []Gate {
	gates := []Gate{
		e.evaluatePostCutoffReads(), e.evaluateOlderReads(), e.evaluateLoadRatio(), e.evaluateWrites(),
		e.evaluateFanOut(), e.evaluateMaintenance(), e.evaluateRecovery(),
		e.evaluateFloodSpread(), e.evaluateGoodput(), e.evaluateIsolation(),
	}
	for index := range gates {
		if !slices.Contains(e.input.Gates, gates[index].ID) {
			gates[index].Status, gates[index].IsGoalMet = StatusNotExercised, nil
		}
	}
	return gates
}

func (g Gate) setVerdict(isPassed bool, value float64, format string, arguments ...any) Gate {
	g.Value, g.Measured, g.Status = value, fmt.Sprintf(format, arguments...), StatusFailed
	if isPassed {
		g.Status = StatusPassed
	}
	return g
}

func (g Gate) setInconclusive(reason string) Gate {
	g.Measured, g.Status, g.IsGoalMet = reason, StatusInconclusive, nil
	return g
}

// describeMissingSamples returns why the samples cannot decide a gate, or "".
func (e *evaluation) describeMissingSamples() string {
	if count := e.report.Load.UnsampledNodeCount; count > 0 {
		return fmt.Sprintf("%d nodes without a fault have too few samples", count)
	}
	if e.report.Load.RequestRatio.Ratio == 0 {
		return "no window has samples of the nodes' requests"
	}
	return ""
}

func (e *evaluation) evaluatePostCutoffReads() Gate {
	reads, warmP999 := e.report.Traffic.PostCutoff, e.report.Traffic.WarmReads.WorstWindowP999
	gate := Gate{
		ID: "A1", Description: "Reads of keys written after the cutoff are right within 2 s",
		Limit: "every read", Goal: "warm p99.9 under 100 ms in the worst 5 s",
		IsGoalMet: new(reads.MissCount == 0 && warmP999 < goalWorstWindowP999),
	}
	if reads.AttackCount == 0 && reads.MissCount == 0 {
		return gate.setInconclusive("no post-cutoff read during the attack")
	}
	return gate.setVerdict(reads.MissCount == 0, float64(reads.MissCount),
		"%d misses in %d reads; warm p99.9 %.1f ms in the worst 5 s", reads.MissCount, reads.Count, warmP999)
}

func (e *evaluation) evaluateOlderReads() Gate {
	traffic := &e.report.Traffic
	reads := traffic.AfterExposure
	gate := Gate{
		ID: "A2", Description: "The same for older and absent keys, once the exposure age has passed the cutoff",
		Limit: "every read", Goal: "frequently read keys within 2 epochs",
	}
	earlier := fmt.Sprintf("%d misses in %d reads", traffic.PreCutoff.MissCount+traffic.Absent.MissCount-reads.MissCount,
		traffic.PreCutoff.Count+traffic.Absent.Count-reads.Count)
	if reads.AttackCount == 0 && reads.MissCount == 0 {
		return gate.setInconclusive("no such read during the attack; " + earlier + " while exposed")
	}
	if e.input.Epoch > 0 {
		gate.IsGoalMet = new(e.traffic.FrequentKeyMissCount == 0)
	}
	return gate.setVerdict(reads.MissCount == 0, float64(reads.MissCount), "%d misses in %d reads; %s while exposed", reads.MissCount, reads.Count, earlier)
}

func (e *evaluation) evaluateLoadRatio() Gate {
	load := &e.report.Load
	worst := load.RequestRatio
	gate := Gate{
		ID: "A3", Description: "Load ratio of the busiest unblocked node in the worst 10 s",
		Limit: "at most 4", Goal: "at most 2", IsGoalMet: new(worst.Ratio <= goalLoadRatio),
	}
	if reason := e.describeMissingSamples(); reason != "" {
		return gate.setInconclusive(reason)
	}
	gate = gate.setVerdict(worst.Ratio <= maxLoadRatio, worst.Ratio, "%.2f (node %d, from %d s)", worst.Ratio, worst.Node, worst.WindowStart)
	if load.ReadRatePerNode < minGatedReadRate {
		gate.Status, gate.IsGoalMet = StatusNotExercised, nil
		gate.Measured += fmt.Sprintf("; not a gate at %.1f reads/s a node", load.ReadRatePerNode)
	}
	return gate
}

// getTimelyShare returns the share without a miss during the attack or in the whole run, whichever is lower. Neither
// a quiet baseline nor a quiet attack may dilute the other's misses.
func (c ClassSummary) getTimelyShare(className string) (share float64, description string) {
	count, missCount, scope := c.AttackCount, c.AttackMissCount, "during the attack"
	if c.MissCount*count > missCount*c.Count {
		count, missCount, scope = c.Count, c.MissCount, "in the whole run"
	}
	share = divide(float64(count-missCount), float64(count))
	return share, fmt.Sprintf("%.3f%% (%d misses in %d %s %s)", 100*share, missCount, count, className, scope)
}

func (e *evaluation) evaluateWrites() Gate {
	writes := e.report.Traffic.Writes
	share, measured := writes.getTimelyShare("writes")
	gate := Gate{ID: "A4", Description: "Writes acknowledged within 5 s", Limit: "99%", Goal: "99.99%", IsGoalMet: new(share >= goalWriteShare)}
	if writes.AttackCount == 0 {
		return gate.setInconclusive("no write during the attack")
	}
	return gate.setVerdict(share >= minWriteShare, share, "%s", measured)
}

func (e *evaluation) evaluateFanOut() Gate {
	baseline, attack := e.report.Load.BaselineCost.PeerReadRequests, e.report.Load.AttackCost.PeerReadRequests
	ratio := divide(attack, baseline)
	gate := Gate{
		ID: "A5", Description: "Peer requests a read, attacked over unattacked",
		Limit: "at most 1.5", Goal: "at most 1.1", IsGoalMet: new(ratio <= goalFanOutRatio),
	}
	if reason := e.describeMissingSamples(); reason != "" {
		return gate.setInconclusive(reason)
	}
	if ratio == 0 {
		return gate.setInconclusive("the baseline or the attack has no sampled reads")
	}
	return gate.setVerdict(ratio <= maxFanOutRatio, ratio, "%.2f (%.2f over %.2f)", ratio, attack, baseline)
}

func (e *evaluation) evaluateMaintenance() Gate {
	load := &e.report.Load
	gate := Gate{
		ID: "A6", Description: "Inbound maintenance traffic a node",
		Limit: "300 KB/s", Goal: "100 KB/s", IsGoalMet: new(load.MaxMaintenanceRate <= goalMaintenanceRate),
	}
	if reason := e.describeMissingSamples(); reason != "" {
		return gate.setInconclusive(reason)
	}
	if load.MaxMaintenanceRate == 0 {
		return gate.setInconclusive("no node counted maintenance bytes")
	}
	return gate.setVerdict(load.MaxMaintenanceRate <= maxMaintenanceRate, load.MaxMaintenanceRate,
		"%.1f KB/s at the busiest node, mean %.1f KB/s", load.MaxMaintenanceRate/1000, load.MeanMaintenanceRate/1000)
}
