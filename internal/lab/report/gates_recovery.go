package report

// The gate and the goal of A7, and the definition of a normal second.
const (
	maxRecoverySeconds, goalRecoverySeconds = 10, 2
	// Recovery starts with stableSeconds normal seconds in a row, and relapseSeconds abnormal ones undo it.
	stableSeconds  = 5
	relapseSeconds = 3

	normalLatencyFactor = 2
	normalLatencySlack  = 25 // milliseconds
	normalMeanFactor    = 1.25
	normalPeakFactor    = 1.5
)

// normalLimits bounds a normal second.
type normalLimits struct {
	readP99, writeP99 float64
	// meanRequests is the mean over the nodes, and maxRequests the busiest node's count.
	meanRequests, maxRequests float64
}

func (e *evaluation) deriveNormalLimits(baseline secondRange) normalLimits {
	getLatencyLimit := func(series *latencySeries) float64 {
		p99 := getPercentile(series.mergeHistograms(baseline), 99)
		return max(normalLatencyFactor*p99, p99+normalLatencySlack)
	}
	limits := normalLimits{readP99: getLatencyLimit(e.traffic.AllReads), writeP99: getLatencyLimit(e.traffic.Writes)}
	for second := baseline.first; second < baseline.end; second++ {
		if load := &e.load.seconds[second]; load.isSampled() && e.traffic.AllReads.Counts[second] > 0 {
			limits.meanRequests = max(limits.meanRequests, normalMeanFactor*load.mean[metricRequests])
			limits.maxRequests = max(limits.maxRequests, normalPeakFactor*load.maxRequests)
		}
	}
	return limits
}

func (e *evaluation) isNormal(second int, limits normalLimits) bool {
	traffic, timeline, load := e.traffic, &e.report.Timeline, &e.load.seconds[second]
	return traffic.AllReads.Counts[second] > 0 && traffic.AllReads.Misses[second] == 0 && traffic.Writes.Misses[second] == 0 &&
		timeline.ReadP99[second] <= limits.readP99 && timeline.WriteP99[second] <= limits.writeP99 &&
		load.isSampled() && load.mean[metricRequests] <= limits.meanRequests && load.maxRequests <= limits.maxRequests
}

// findRecoverySecond returns the first second of the recovery that lasted, or -1.
func (e *evaluation) findRecoverySecond(seconds secondRange, limits normalLimits) int {
	recoverySecond, normalCount, abnormalCount := -1, 0, 0
	for second := seconds.first; second < seconds.end; second++ {
		if e.isNormal(second, limits) {
			normalCount, abnormalCount = normalCount+1, 0
		} else {
			normalCount, abnormalCount = 0, abnormalCount+1
		}
		if normalCount == stableSeconds && recoverySecond < 0 {
			recoverySecond = second + 1 - stableSeconds
		} else if abnormalCount == relapseSeconds {
			recoverySecond = -1
		}
	}
	return recoverySecond
}

func (e *evaluation) evaluateRecovery() Gate {
	gate := Gate{ID: "A7", Description: "Latency and load are back to normal after the faults end", Limit: "10 s", Goal: "2 s"}
	limits := e.deriveNormalLimits(e.schedule.getContainedSeconds(e.input.Baseline))
	if limits.meanRequests == 0 || e.input.Recovery.IsEmpty() {
		return gate.setInconclusive("no sampled baseline, or no recovery window")
	}
	if reason := e.describeMissingSamples(); reason != "" {
		return gate.setInconclusive(reason)
	}
	faultsEnd := e.schedule.getOffset(e.input.Recovery.Start)
	if !e.input.Attack.IsEmpty() {
		faultsEnd = e.schedule.getOffset(e.input.Attack.End)
	}
	seconds := e.schedule.getContainedSeconds(e.input.Recovery)
	if second := e.findRecoverySecond(seconds, limits); second >= 0 {
		duration := max(0, float64(second)-faultsEnd)
		gate.IsGoalMet = new(duration <= goalRecoverySeconds)
		return gate.setVerdict(duration <= maxRecoverySeconds, duration, "%.1f s", duration)
	}
	observed := float64(seconds.end) - faultsEnd
	if observed < maxRecoverySeconds+stableSeconds {
		return gate.setInconclusive("not yet normal at the end of a recovery window that is shorter than 15 s")
	}
	gate.IsGoalMet = new(false)
	return gate.setVerdict(false, observed, "not normal after %.0f s", observed)
}
