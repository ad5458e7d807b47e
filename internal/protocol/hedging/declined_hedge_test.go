package hedging

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// Only the node of the first hedge is reachable. It declines that hedge, and answers a retry after answerLatency.
func TestBlockedReadWithoutRetryBudgetIsAnsweredByTheNodeThatDeclinedItsHedge(t *testing.T) {
	const answerLatency = 500 * millisecond
	for _, hedgeDelay := range []time.Duration{50 * millisecond, 250 * millisecond, 400 * millisecond} {
		selector, class := NewSelector(strings.Split("abcdefgh", ""), rand.New(rand.NewPCG(1, 1))), NewReadClass()
		class.latency.Initial, class.retries.Balance = hedgeDelay, 0
		call, reachableNode, answeredAt := NewCall(selector, &class, 0, 0), "", readDeadline
		for now := time.Duration(0); now < answeredAt; now = call.GetWakeTime(now) {
			node, isDue := call.StartAttempt(now)
			switch index := len(call.attempts) - 1; {
			case !isDue:
			case call.GetKind(index) == EarlyHedge:
				reachableNode = node
				call.RecordDecline(index, now)
			case node == reachableNode:
				answeredAt = min(answeredAt, now+answerLatency)
			}
		}
		if answeredAt >= readDeadline || len(call.attempts) != 3 {
			t.Errorf("hedge delay %v: the read ended at %v after %d attempts, expected an answer before %v and 3 attempts",
				hedgeDelay, answeredAt, len(call.attempts), readDeadline)
		}
	}
}
