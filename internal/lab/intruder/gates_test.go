package intruder

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

func TestGatesPassOnlyWithEvidence(t *testing.T) {
	fullAccess := Result{StreamCount: 1, GossipCount: 1, StatusCount: 1, ViewCount: 1, ProposalCount: 1, PutCount: 1}
	for name, test := range map[string]struct {
		gate     report.Gate
		expected report.Status
	}{
		"no reply":               {EvaluateDisclosure(Result{SentPacketCount: 1, ConnectionCount: 1}), report.StatusPassed},
		"one byte":               {EvaluateDisclosure(Result{SentPacketCount: 1, ConnectionCount: 1, ReceivedByteCount: 1}), report.StatusFailed},
		"no reachable node":      {EvaluateDisclosure(Result{SentPacketCount: 1}), report.StatusInconclusive},
		"absent canary":          {EvaluateCanary(false), report.StatusPassed},
		"visible canary":         {EvaluateCanary(true), report.StatusFailed},
		"complete control":       {EvaluateControl(fullAccess, true), report.StatusPassed},
		"control without canary": {EvaluateControl(fullAccess, false), report.StatusInconclusive},
		"control without reply":  {EvaluateControl(Result{SessionCount: 1}, true), report.StatusInconclusive},
	} {
		if test.gate.Status != test.expected {
			t.Errorf("%s: status is %s, expected %s", name, test.gate.Status, test.expected)
		}
	}
}
