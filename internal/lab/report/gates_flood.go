package report

import "slices"

const maxFloodSpread, goalFloodSpread = 1.5, 1.2

// floodSecond compares the requests of the unattacked nodes in one second with the same nodes' baseline.
type floodSecond struct {
	requests, baselineRequests float64
	hasFlood                   bool
}

func (e *evaluation) listFloodSeconds() []floodSecond {
	seconds := make([]floodSecond, e.schedule.secondCount)
	baseline := e.schedule.getContainedSeconds(e.input.Baseline)
	for _, node := range e.load.nodes {
		baselineRate := divide(node.sumUnblocked(metricRequests, baseline), node.getUnblockedCoverage(baseline))
		for second := range seconds {
			if current := &node.seconds[second]; !current.isBlocked {
				seconds[second].requests += current.values[metricRequests]
				seconds[second].baselineRequests += baselineRate * current.coverage
			}
		}
	}
	for second, floodedCount := range e.report.Timeline.FaultedNodes[FaultFlood] {
		seconds[second].hasFlood = floodedCount > 0
	}
	return seconds
}

// getFloodedRequestRates returns the mean and the upper quartile of the client requests per second that a node received
// during a flood. Nodes that lose packets lower the mean, so the quartile shows whether the senders reached their rate.
func (e *evaluation) getFloodedRequestRates() (mean, upperQuartile float64) {
	var rates []float64
	totalCount, totalCoverage := 0.0, 0.0
	for _, fault := range e.input.Faults {
		if fault.Kind != FaultFlood {
			continue
		}
		seconds := e.schedule.getContainedSeconds(e.schedule.getFaultInterval(fault))
		for _, node := range e.load.nodes {
			if !slices.Contains(fault.Nodes, node.id) {
				continue
			}
			requestCount, coverage := 0.0, 0.0
			for second := seconds.first; second < seconds.end; second++ {
				requestCount += node.seconds[second].values[metricClientRequests]
				coverage += node.seconds[second].coverage
			}
			rates, totalCount, totalCoverage = append(rates, divide(requestCount, coverage)), totalCount+requestCount, totalCoverage+coverage
		}
	}
	if len(rates) == 0 {
		return 0, 0
	}
	slices.Sort(rates)
	return divide(totalCount, totalCoverage), rates[len(rates)*3/4]
}

func (e *evaluation) evaluateFloodSpread() Gate {
	gate := Gate{
		ID: "A8", Description: "Mean requests of the nodes that are not flooded in the worst 10 s, over their mean before",
		Limit: "at most 1.5", Goal: "at most 1.2",
	}
	if e.report.Timeline.FaultedNodes[FaultFlood] == nil {
		return gate.setInconclusive("no flood")
	}
	if reason := e.describeMissingSamples(); reason != "" {
		return gate.setInconclusive(reason)
	}
	seconds, worstRatio, worstStart := e.listFloodSeconds(), 0.0, 0
	for first := 0; first+loadWindowSeconds <= len(seconds); first++ {
		var sum floodSecond
		for _, second := range seconds[first : first+loadWindowSeconds] {
			sum = floodSecond{sum.requests + second.requests, sum.baselineRequests + second.baselineRequests, sum.hasFlood || second.hasFlood}
		}
		if ratio := divide(sum.requests, sum.baselineRequests); sum.hasFlood && ratio > worstRatio {
			worstRatio, worstStart = ratio, first
		}
	}
	if worstRatio == 0 {
		return gate.setInconclusive("no sampled baseline, or no window of 10 s")
	}
	gate.IsGoalMet = new(worstRatio <= goalFloodSpread)
	meanRate, upperQuartileRate := e.getFloodedRequestRates()
	return gate.setVerdict(worstRatio <= maxFloodSpread, worstRatio,
		"%.2f (from %d s); a flooded node received %.0f client requests/s, and a quarter of them at least %.0f", worstRatio, worstStart, meanRate, upperQuartileRate)
}
