package mirror

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

const second = history.Time(time.Second)

func newValidRun() ([]history.Operation, []Change) {
	operations := []history.Operation{
		{Kind: history.KindPut, Value: 11, Version: 1, Outcome: history.OutcomeSaved},
		{Kind: history.KindPut, Value: 12, Version: 2, Outcome: history.OutcomeSaved},
		{Kind: history.KindPut, Value: 13, Outcome: history.OutcomeUnknown},
		{Kind: history.KindGet, Value: 13, Version: 3, Outcome: history.OutcomeOK},
		{Kind: history.KindDelete, Outcome: history.OutcomeUnknown},
		{Kind: history.KindDelete, Version: 5, Outcome: history.OutcomeSaved},
		{Kind: history.KindPut, Value: 14, Outcome: history.OutcomeFailed},
		{Kind: history.KindPut, Value: 15, Outcome: history.OutcomeUnknown},
		{Key: 1, Kind: history.KindPut, Value: 21, Outcome: history.OutcomeSaved, Phase: history.PhasePreload},
	}
	for index := range operations {
		operations[index].Call, operations[index].Return = 10*second*history.Time(index), 10*second*history.Time(index)+second
	}
	return operations, []Change{
		{Version: 1, IsOverwritten: true, ArchivedAt: 2 * second}, {Version: 2, Value: 12, ArchivedAt: 13 * second}, {Version: 3, Value: 13},
		{Version: 4, IsDeleted: true}, {Version: 5, IsDeleted: true, ArchivedAt: 54 * second, ClaimedUntil: 51 * second}, {Key: 1, Version: 1, Value: 21},
	}
}

func TestCheckAcceptsValidRun(t *testing.T) {
	operations, changes := newValidRun()
	result := Check(operations, changes, nil)
	if result.FirstViolation != "" || result.SavedCount != 4 || !slices.Equal(result.Lags, []time.Duration{time.Second, 2 * time.Second, 3 * time.Second}) {
		t.Errorf("got %+v", result)
	}
	result = Check(operations, slices.Delete(changes, 1, 2), []Gap{{From: 5 * second, Until: 15 * second}})
	if result.FirstViolation != "" || result.GapCount != 1 {
		t.Errorf("with a gap: got %+v", result)
	}
}

func TestCheckRejectsPlantedFaults(t *testing.T) {
	for name, testCase := range map[string]struct {
		plant    func([]Change) []Change
		expected ViolationKind
	}{
		"omitted put":                 {func(c []Change) []Change { return slices.Delete(c, 1, 2) }, ViolationMissing},
		"omitted delete":              {func(c []Change) []Change { return slices.Delete(c, 4, 5) }, ViolationMissing},
		"omitted import":              {func(c []Change) []Change { return c[:5] }, ViolationMissing},
		"omitted unknown write":       {func(c []Change) []Change { return slices.Delete(c, 2, 3) }, ViolationMissing},
		"reordered":                   {func(c []Change) []Change { c[1], c[2] = c[2], c[1]; return c }, ViolationOrder},
		"repeated":                    {func(c []Change) []Change { return slices.Insert(c, 1, c[1]) }, ViolationOrder},
		"failed write":                {func(c []Change) []Change { return append(c, Change{Version: 6, Value: 14}) }, ViolationUnwritten},
		"unknown write twice":         {func(c []Change) []Change { return append(c, Change{Version: 6, IsDeleted: true}) }, ViolationUnwritten},
		"key without operations":      {func(c []Change) []Change { return append(c, Change{Key: 2, Version: 6, Value: 15}) }, ViolationUnwritten},
		"corrupt value":               {func(c []Change) []Change { c[1].Value = 0; return c }, ViolationWrongChange},
		"omitted value that was read": {func(c []Change) []Change { c[2].Value, c[2].IsOverwritten = 0, true; return c }, ViolationWrongChange},
		"omitted last value":          {func(c []Change) []Change { return append(c, Change{Version: 6, IsOverwritten: true}) }, ViolationLastOmitted},
		"early claim":                 {func(c []Change) []Change { c[4].ClaimedUntil += second; return c }, ViolationFalseClaim},
	} {
		operations, changes := newValidRun()
		result := Check(operations, testCase.plant(changes), []Gap{{From: 100 * second, Until: 200 * second}})
		gates := (&outcome{Result: result}).buildGates(false)
		if result.ViolationCounts[testCase.expected] == 0 || !slices.ContainsFunc(gates[:2], func(gate report.Gate) bool { return gate.Status == report.StatusFailed }) {
			t.Errorf("%s: expected %q and a failed gate, got %q and %+v", name, testCase.expected, slices.Collect(maps.Keys(result.ViolationCounts)), gates)
		}
	}
}

func TestGatesRejectLagDifferenceAndUnexpectedGap(t *testing.T) {
	valid := Result{SavedCount: 1, Lags: append(make([]time.Duration, 99), time.Hour)}
	for id, failing := range map[string]outcome{
		"":             {Result: valid},
		"mirror-lag":   {Result: Result{SavedCount: 1, Lags: append(make([]time.Duration, 98), maxLag+1, maxLag+1)}},
		"mirror-state": {Result: valid, differentKeyCount: 1},
		"C2":           {Result: valid, gaps: []Gap{{}}},
	} {
		for _, gate := range failing.buildGates(false) {
			if (gate.Status == report.StatusFailed) != (gate.ID == id) {
				t.Errorf("expected only %q to fail, got %+v", id, gate)
			}
		}
	}
}
