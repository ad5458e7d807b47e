package client

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/calltrace"
)

// traceDial needs client.mutex. A dial that starts after the end of its call is left out.
func (call *call) traceDial(cause calltrace.DialCause) {
	if call.trace != nil && call.request != nil {
		call.trace.Dials = append(call.trace.Dials, cause)
	}
}

// traceAttempts needs client.mutex, and follows the last attempt of the current request.
func (call *call) traceAttempts() {
	if call.trace == nil {
		return
	}
	call.trace.Restraints |= call.policy.GetRestraints()
	for _, attempt := range call.attempts {
		traced := calltrace.Attempt{URL: attempt.endpoint.url, Kind: attempt.kind, Result: call.getResult(attempt), StartedAt: attempt.startedAt.Sub(call.startedAt)}
		if attempt.isAccepted {
			traced.EndedAt = max(attempt.endedAt.Sub(call.startedAt), time.Nanosecond)
		}
		call.trace.Attempts = append(call.trace.Attempts, traced)
	}
}

func (call *call) getResult(attempt *reply) calltrace.Result {
	switch {
	case attempt == call.answer:
		return calltrace.ResultAnswered
	case !attempt.isAccepted || isTimeout(attempt.networkError):
		if attempt.hasConnection.Load() {
			return calltrace.ResultSilent
		}
		return calltrace.ResultUnconnected
	case attempt.isDeclined():
		return calltrace.ResultDeclined
	case attempt.isClusterOverloaded || isOverloadAlert(attempt.networkError):
		return calltrace.ResultClusterOverload
	case attempt.status == 0:
		return calltrace.ResultConnectionFailure
	case attempt.retryAfter > 0:
		return calltrace.ResultRefused
	default:
		return calltrace.ResultError
	}
}
