package report

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/followcheck"
)

func TestWatchGates(t *testing.T) {
	const passed, failed, inconclusive = StatusPassed, StatusFailed, StatusInconclusive
	for name, testCase := range map[string]struct {
		editResult func(*followcheck.Result)
		expected   [3]Status
	}{
		"no error":            {func(*followcheck.Result) {}, [3]Status{passed, passed, passed}},
		"wrong change":        {func(r *followcheck.Result) { r.WrongChanges.Count++ }, [3]Status{failed, passed, passed}},
		"false current":       {func(r *followcheck.Result) { r.FalseCurrent.Count++ }, [3]Status{passed, failed, passed}},
		"omission":            {func(r *followcheck.Result) { r.All.Max++ }, [3]Status{passed, passed, failed}},
		"over 1% late":        {func(r *followcheck.Result) { r.Attack.PromptCount-- }, [3]Status{passed, passed, failed}},
		"never current":       {func(r *followcheck.Result) { r.NeverCurrentCount++ }, [3]Status{passed, passed, failed}},
		"no write":            {func(r *followcheck.Result) { r.Attack = followcheck.Delays{} }, [3]Status{passed, passed, inconclusive}},
		"a record is missing": {func(r *followcheck.Result) { r.FollowerCount-- }, [3]Status{inconclusive, inconclusive, inconclusive}},
	} {
		input := Input{Gates: []string{"W3"}, FollowerCount: 2, Followers: followcheck.Result{
			FollowerCount: 2, DeliveryCount: 1, CurrentCount: 1, All: followcheck.Delays{Max: 10 * time.Second}, Attack: followcheck.Delays{Count: 100, PromptCount: 99},
		}}
		testCase.editResult(&input.Followers)
		e := evaluation{input: &input, report: &Report{Validity: Validity{IsValid: true}}}
		for index, gate := range e.evaluateWatchGates() {
			if gate.Status != testCase.expected[index] {
				t.Errorf("%s: %s is %s, expected %s", name, gate.ID, gate.Status, testCase.expected[index])
			}
		}
	}
}
