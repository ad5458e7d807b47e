package report

import (
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

func (e *evaluation) evaluateSafetyGates() []Gate {
	result := &e.report.History
	countOutcome := func(outcome history.Outcome) int { return e.traffic.Outcomes[outcome.String()] }
	answerCount := countOutcome(history.OutcomeOK) + countOutcome(history.OutcomeNotFound) + countOutcome(history.OutcomeCorrupt)
	refusedCount := countOutcome(history.OutcomeFailed) + countOutcome(history.OutcomeConflict)
	unknownCount := countOutcome(history.OutcomeUnknown)
	hasDiskFault := slices.ContainsFunc(e.input.Faults, func(fault Fault) bool {
		return fault.Kind == FaultPowerLoss || fault.Kind == FaultWipe || fault.Kind == FaultOldDisk
	})
	finalReads := fmt.Sprintf("final reads of %d of %d written keys", result.FinalReadKeyCount, result.WrittenKeyCount)
	if !hasDiskFault {
		finalReads += ", with no power loss or disk fault"
	}
	return []Gate{
		e.evaluateSafetyGate("S1", "A read returns bytes that were written to its key", answerCount > 0,
			fmt.Sprintf("%d answered reads", answerCount)),
		e.evaluateSafetyGate("S2", "Each key's history is linearizable", answerCount > 0,
			fmt.Sprintf("%d operations on %d keys", result.OperationCount, result.KeyCount)),
		e.evaluateSafetyGate("S3", "An acknowledged write survives power loss and disk faults", hasDiskFault && result.FinalReadKeyCount > 0, finalReads),
		e.evaluateSafetyGate("S4", "A failed write is never visible", refusedCount > 0, fmt.Sprintf("%d failed writes and conflicts", refusedCount)),
		e.evaluateSafetyGate("S5", "An unknown write takes effect at most once", unknownCount > 0, fmt.Sprintf("%d unknown writes", unknownCount)),
	}
}

func (e *evaluation) evaluateSafetyGate(id, description string, isExercised bool, evidence string) Gate {
	result := &e.report.History
	violationCount := 0
	for kind, count := range result.ViolationCounts {
		if slices.Contains(kind.GetPromises(), id) {
			violationCount += count
		}
	}
	gate := Gate{
		ID: id, Description: description, Limit: "0 violations", Value: float64(violationCount),
		Measured: fmt.Sprintf("%d violations in %s", violationCount, evidence), Status: StatusPassed,
	}
	switch {
	case violationCount > 0:
		gate.Status = StatusFailed
	case result.OperationCount != e.input.OperationCount:
		gate.Status = StatusInconclusive
		gate.Measured = fmt.Sprintf("%d of %d operations were checked", result.OperationCount, e.input.OperationCount)
	case !isExercised && slices.Contains(e.input.Gates, id):
		gate.Status = StatusInconclusive
	case !isExercised:
		gate.Status = StatusNotExercised
	case result.InconclusiveKeyCount > 0 && id != "S1":
		// The direct checks prove only S1 in full. The others need the search for deletes and conditions.
		gate.Status = StatusInconclusive
		gate.Measured += fmt.Sprintf(", but the search timed out for %d keys", result.InconclusiveKeyCount)
	}
	return gate
}
