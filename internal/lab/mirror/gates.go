package mirror

import (
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// maxLag limits the 99th percentile.
const maxLag = 5 * time.Second

// outcome is all that the gates need.
type outcome struct {
	Result
	gaps                        []Gap
	changeCount, killCount      int
	keyCount, differentKeyCount int
}

func (o *outcome) getLagPercentile(percent int) time.Duration {
	if len(o.Lags) == 0 {
		return 0
	}
	return o.Lags[(len(o.Lags)*percent+99)/100-1]
}

func newGate(id, description, limit string, value float64, hasFailed bool, measured string) report.Gate {
	gate := report.Gate{ID: id, Description: description, Limit: limit, Value: value, Measured: measured, Status: report.StatusPassed}
	if hasFailed {
		gate.Status = report.StatusFailed
	}
	return gate
}

// buildGates requires a gap if expectsGap is set, and otherwise refuses one.
func (o *outcome) buildGates(expectsGap bool) []report.Gate {
	violationCount, example := 0, ""
	for _, count := range o.ViolationCounts {
		violationCount, example = violationCount+count, ", such as a "+o.FirstViolation
	}
	silentCount := o.ViolationCounts[ViolationMissing] + o.ViolationCounts[ViolationFalseClaim]
	lag := o.getLagPercentile(99)
	gates := []report.Gate{
		newGate("C1", "The feed has every saved change once, in each key's order, and no failed write", "0 violations", float64(violationCount), violationCount > 0,
			fmt.Sprintf("%d violations in %d changes of %d saved writes, with %d kills of the mirror%s", violationCount, o.changeCount, o.SavedCount, o.killCount, example)),
		newGate("C2", "No change is missing without an explicit gap", "0 violations, and a gap only after an outage", float64(silentCount), silentCount > 0 || len(o.gaps) > 0 && !expectsGap,
			fmt.Sprintf("%d violations, and %d reported gaps with %d saved writes", silentCount, len(o.gaps), o.GapCount)),
		newGate("mirror-state", "The mirror ends equal to the cluster", "0 different keys", float64(o.differentKeyCount), o.differentKeyCount > 0,
			fmt.Sprintf("%d of %d keys differ", o.differentKeyCount, o.keyCount)),
		newGate("mirror-lag", "A write is durable in the mirror soon after its acknowledgement", fmt.Sprintf("%v at p99", maxLag), lag.Seconds(), lag > maxLag,
			fmt.Sprintf("%.2f s at p99, %.2f s at p50 and at most %.2f s, over %d writes", lag.Seconds(), o.getLagPercentile(50).Seconds(), o.getLagPercentile(100).Seconds(), len(o.Lags))),
	}
	for index, isExercised := range []bool{o.SavedCount > 0, !expectsGap || o.GapCount > 0, o.keyCount > 0, len(o.Lags) > 0} {
		if !isExercised && gates[index].Status == report.StatusPassed {
			gates[index].Status = report.StatusInconclusive
		}
	}
	return gates
}
