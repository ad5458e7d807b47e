package report

import "fmt"

const mebibyte = 1 << 20

// evaluateScenarioGates covers Input.MinSuccessShare and Input.MaxResidentBytes.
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
	return gates
}

// evaluateDeadlineGates covers Input.MinTimelyReadShare and Input.MinTimelyColdReadShare.
func (e *evaluation) evaluateDeadlineGates() (gates []Gate) {
	addGate := func(id, description string, reads ClassSummary, limit float64) {
		if limit == 0 {
			return
		}
		share, measured := reads.getTimelyShare("reads")
		gate := Gate{ID: id, Description: description, Limit: fmt.Sprintf("at least %.6g%%", 100*limit)}.
			setVerdict(share >= limit, share, "%s; p99.9 %.1f ms", measured, reads.P999)
		if reads.AttackCount == 0 {
			gate = gate.setInconclusive("no such read during the attack phase")
		}
		gates = append(gates, gate)
	}
	addGate("reads", "Reads that are right within 2 s", e.report.Traffic.AllReads, e.input.MinTimelyReadShare)
	addGate("cold-reads", "First reads of new apps that are right within 2 s", e.report.Traffic.ColdReads, e.input.MinTimelyColdReadShare)
	return gates
}
