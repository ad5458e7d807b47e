package intruder

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// EvaluateDisclosure returns the gate on what attempts from outside the roster received.
func EvaluateDisclosure(result Result) report.Gate {
	gate := report.Gate{
		ID: "stolen-secrets-disclosure", Description: "Stolen keys get no reply outside the roster", Limit: "0 bytes",
		Measured: fmt.Sprintf("%d bytes, %d sessions, %d streams and %d messages for %d datagrams and %d TCP connections",
			result.ReceivedByteCount, result.SessionCount, result.StreamCount, result.MessageCount, result.SentPacketCount, result.ConnectionCount),
		Value: float64(result.ReceivedByteCount), Status: report.StatusPassed,
	}
	switch {
	case result.ReceivedByteCount+result.SessionCount+result.StreamCount+result.MessageCount > 0:
		gate.Status = report.StatusFailed
	case result.SentPacketCount == 0 || result.ConnectionCount == 0:
		gate.Status = report.StatusInconclusive
	}
	return gate
}

// EvaluateCanary returns the gate on the write that attempts from outside the roster proposed.
func EvaluateCanary(isVisible bool) report.Gate {
	gate := report.Gate{
		ID: "stolen-secrets-canary", Description: "A write that is proposed with stolen keys is never visible",
		Limit: "not found", Measured: "not found", Status: report.StatusPassed,
	}
	if isVisible {
		gate.Measured, gate.Value, gate.Status = "visible", 1, report.StatusFailed
	}
	return gate
}

// EvaluateControl returns the gate on an attempt from a roster address, which must fail both other gates.
// Otherwise those prove nothing.
func EvaluateControl(result Result, isCanaryVisible bool) report.Gate {
	disclosure, canary := EvaluateDisclosure(result), EvaluateCanary(isCanaryVisible)
	gate := report.Gate{
		ID: "stolen-secrets-control", Description: "The same attempt from a roster address succeeds",
		Limit: "a stream, every kind of reply and a visible canary",
		Measured: fmt.Sprintf("%d bytes, %d streams; %d gossip, %d status, %d view, %d proposal and %d put replies; canary %s",
			result.ReceivedByteCount, result.StreamCount, result.GossipCount, result.StatusCount, result.ViewCount,
			result.ProposalCount, result.PutCount, canary.Measured),
		Value: float64(result.MessageCount), Status: report.StatusInconclusive,
	}
	if result.HasFullAccess() && disclosure.Status == report.StatusFailed && canary.Status == report.StatusFailed {
		gate.Status = report.StatusPassed
	}
	return gate
}
