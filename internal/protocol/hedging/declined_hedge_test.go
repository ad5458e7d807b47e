package hedging

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// Only the node of the first hedge is reachable. It declines that hedge, and answers a retry after answerLatency.
func TestBlockedReadWithoutRetryBudgetIsAnsweredByTheNodeThatDeclinedItsHedge(t *testing.T) {
	const answerLatency = 500 * millisecond
	for _, hedgeDelay := range []time.Duration{50 * millisecond, 250 * millisecond, 400 * millisecond} {
		selector, class := NewSelector(strings.Split("abcdefgh", ""), rand.New(rand.NewPCG(1, 1))), NewReadClass()
		class.latency.Initial, class.retries.Balance, class.hasUnansweredCall = hedgeDelay, 0, true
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

// Earlier reads have emptied the retry budget, but have been answered. Every node refuses this read.
func TestRefusedReadWithoutRetryBudgetHasAnAttemptInEachLateRound(t *testing.T) {
	selector, class := NewSelector(strings.Split("abcdefgh", ""), rand.New(rand.NewPCG(1, 1))), NewReadClass()
	class.retries.Balance = 0
	call := NewCall(selector, &class, 0, 0)
	var startTimes []time.Duration
	for now := time.Duration(0); now < readDeadline; now = call.GetWakeTime(now) {
		for _, isDue := call.StartAttempt(now); isDue; _, isDue = call.StartAttempt(now) {
			startTimes = append(startTimes, now)
			call.RecordRefusal(len(startTimes)-1, now, time.Second)
		}
	}
	if expected := []time.Duration{0, 680 * millisecond, 1200 * millisecond, 1600 * millisecond}; !slices.Equal(startTimes, expected) {
		t.Errorf("the attempts started at %v, expected %v", startTimes, expected)
	}
}
