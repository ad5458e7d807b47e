package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/followcheck"
)

// evaluateWatchGates covers W1 to W3 in a run with followers. W1 and W2 are safety, so they always decide the verdict.
func (e *evaluation) evaluateWatchGates() []Gate {
	if e.input.FollowerCount == 0 {
		return nil
	}
	result := e.input.Followers
	gates := []Gate{
		buildViolationGate("W1", "A follower gets only saved values, in order", result.WrongChanges, result.DeliveryCount, "changes"),
		buildViolationGate("W2", "A follower that is current has every change from over 3 s ago", result.FalseCurrent, result.CurrentCount, "samples of current"),
		buildDelayGate(result),
	}
	for index, gate := range gates {
		if gate.Status != StatusFailed && result.FollowerCount != e.input.FollowerCount {
			gates[index] = gate.setInconclusive(fmt.Sprintf("%d of %d followers were checked", result.FollowerCount, e.input.FollowerCount))
		}
	}
	if !slices.Contains(e.input.Gates, gates[2].ID) {
		gates[2].Status = StatusNotExercised
	}
	e.report.Validity.applyToGates(gates[2:], e.report.Traffic.AllReads)
	return gates
}

func buildViolationGate(id, description string, violations followcheck.Violations, checkedCount int, unit string) Gate {
	gate := Gate{ID: id, Description: description, Limit: "0 violations"}.
		setVerdict(violations.Count == 0, float64(violations.Count), "%d violations in %d %s", violations.Count, checkedCount, unit)
	if violations.Count > 0 {
		gate.Measured += "; " + violations.First
	} else if checkedCount == 0 {
		gate = gate.setInconclusive("no " + unit)
	}
	return gate
}

func buildDelayGate(result followcheck.Result) Gate {
	attack := result.Attack
	share := divide(float64(attack.PromptCount), float64(attack.Count))
	isComplete := result.All.Max <= followcheck.MaxDelay && result.NeverCurrentCount == 0
	gate := Gate{ID: "W3", Description: "Changes reach their followers", Limit: "99% within 1 s during the attack, and all within 10 s"}.
		setVerdict(isComplete && share >= followcheck.MinPromptShare, share,
			"%.3f%% of %d deliveries within 1 s; p50 %v, p99 %v, longest %v; %d of %d popular writes under 99%%; %d of %d followers never current",
			100*share, attack.Count, attack.P50.Round(time.Millisecond), attack.P99.Round(time.Millisecond), result.All.Max.Round(time.Millisecond),
			result.SlowWriteCount, result.PopularWriteCount, result.NeverCurrentCount, result.FollowerCount)
	if isComplete && attack.Count == 0 {
		gate = gate.setInconclusive("no followed key changed during the attack phase")
	}
	return gate
}
