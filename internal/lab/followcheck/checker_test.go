package followcheck

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func convertSeconds(seconds float64) history.Time {
	return history.Time(seconds * float64(time.Second))
}

// newWrite lasts for the second before returnSeconds. A put has its version as its value.
func newWrite(kind history.Kind, outcome history.Outcome, version wire.Version, returnSeconds float64) history.Operation {
	write := history.Operation{Kind: kind, Outcome: outcome, Call: convertSeconds(returnSeconds - 1), Return: convertSeconds(returnSeconds)}
	if kind == history.KindPut {
		write.Value = history.ValueID(version)
	}
	if outcome == history.OutcomeSaved {
		write.Version = version
	}
	return write
}

func newDelivery(version wire.Version, seconds float64) Delivery {
	return Delivery{ReceivedAt: convertSeconds(seconds), Value: history.ValueID(version), Version: version}
}

// buildValidRun has one preloaded key. Its follower skips version 25, and stays absent across version 45.
func buildValidRun() ([]history.Operation, Follower) {
	writes := []history.Operation{
		newWrite(history.KindPut, history.OutcomeSaved, 20, 20),
		newWrite(history.KindPut, history.OutcomeSaved, 25, 30),
		newWrite(history.KindPut, history.OutcomeSaved, 30, 29.9),
		newWrite(history.KindPut, history.OutcomeFailed, 35, 35),
		newWrite(history.KindDelete, history.OutcomeSaved, 40, 40),
		newWrite(history.KindPut, history.OutcomeSaved, 45, 45),
		newWrite(history.KindDelete, history.OutcomeSaved, 46, 46.5),
		newWrite(history.KindPut, history.OutcomeUnknown, 50, 50),
		newWrite(history.KindPut, history.OutcomeSaved, 60, 60),
	}
	follower := Follower{Keys: []history.KeyIndex{0}, StartedAt: convertSeconds(10), EndedAt: convertSeconds(80), Deliveries: []Delivery{
		{ReceivedAt: convertSeconds(10.1), Value: history.PreloadedValueID, Version: 7},
		newDelivery(20, 20.2), newDelivery(30, 30.2), newDelivery(0, 40.2), newDelivery(50, 55), newDelivery(60, 60.2),
	}}
	for second := 11.0; second < 80; second += 0.5 {
		follower.CurrentAt = append(follower.CurrentAt, convertSeconds(second))
	}
	return writes, follower
}

func checkRun(t *testing.T, writes []history.Operation, followers ...Follower) Result {
	path := filepath.Join(t.TempDir(), "followers.gob")
	checker := NewChecker(writes, Options{PreloadedKeyCount: 1, AttackStart: convertSeconds(25), AttackEnd: convertSeconds(70)})
	if err := WriteFile(path, followers); err != nil {
		t.Fatal(err)
	}
	if err := checker.AddFile(path); err != nil {
		t.Fatal(err)
	}
	return checker.GetResult()
}

func TestValidRunPasses(t *testing.T) {
	writes, follower := buildValidRun()
	result := checkRun(t, writes, follower)
	if result.WrongChanges.Count+result.FalseCurrent.Count != 0 || result.All.Count != 7 || result.Attack.PromptCount != 6 || result.All.Max != 500*time.Millisecond {
		t.Errorf("unexpected result %+v", result)
	}
}

func TestPlantedErrorsAreRejected(t *testing.T) {
	insertDelivery := func(index int, delivery Delivery) func(*Follower) {
		return func(follower *Follower) { follower.Deliveries = slices.Insert(follower.Deliveries, index, delivery) }
	}
	removeDelivery := func(index int) func(*Follower) {
		return func(follower *Follower) { follower.Deliveries = slices.Delete(follower.Deliveries, index, index+1) }
	}
	for name, testCase := range map[string]struct {
		plantError                      func(*Follower)
		isWrong, isFalseCurrent, isLate bool
	}{
		"omitted last value": {plantError: removeDelivery(5), isFalseCurrent: true, isLate: true},
		"omitted deletion":   {plantError: removeDelivery(3), isFalseCurrent: true, isLate: true},
		"omission while disconnected": {isLate: true, plantError: func(follower *Follower) {
			follower.Deliveries, follower.CurrentAt = follower.Deliveries[:5], follower.CurrentAt[:90]
		}},
		"current 3.5 s after a change": {isFalseCurrent: true, plantError: func(follower *Follower) { follower.Deliveries[1] = newDelivery(20, 23.6) }},
		"current before the first state": {isFalseCurrent: true, plantError: func(follower *Follower) {
			follower.Deliveries[0].ReceivedAt = convertSeconds(11.1)
		}},
		"older value":                 {plantError: insertDelivery(3, newDelivery(25, 30.3)), isWrong: true, isFalseCurrent: true},
		"deleted value":               {plantError: insertDelivery(4, newDelivery(30, 40.3)), isWrong: true, isFalseCurrent: true},
		"value of a failed write":     {plantError: insertDelivery(3, newDelivery(35, 39)), isWrong: true},
		"value before its write":      {plantError: insertDelivery(2, newDelivery(25, 28)), isWrong: true},
		"absence before a delete":     {plantError: insertDelivery(2, newDelivery(0, 30.1)), isWrong: true},
		"absence of an older delete":  {plantError: insertDelivery(5, newDelivery(0, 60.1)), isWrong: true},
		"absence of a preloaded key":  {plantError: insertDelivery(0, newDelivery(0, 10.05)), isWrong: true},
		"value with another version":  {plantError: func(follower *Follower) { follower.Deliveries[5].Version++ }, isWrong: true},
		"bytes that were not written": {plantError: func(follower *Follower) { follower.Deliveries[5].Value = 0 }, isWrong: true},
		"another key":                 {plantError: insertDelivery(6, Delivery{ReceivedAt: convertSeconds(70), Key: 1}), isWrong: true},
	} {
		writes, follower := buildValidRun()
		testCase.plantError(&follower)
		result := checkRun(t, writes, follower)
		if result.WrongChanges.Count > 0 != testCase.isWrong || result.FalseCurrent.Count > 0 != testCase.isFalseCurrent || result.All.Max > MaxDelay != testCase.isLate {
			t.Errorf("%s: unexpected result %+v", name, result)
		}
	}
}

func TestUnknownDeleteExplainsAnAbsence(t *testing.T) {
	writes, follower := buildValidRun()
	follower.Deliveries = append(follower.Deliveries, newDelivery(0, 75))
	if result := checkRun(t, append(writes, newWrite(history.KindDelete, history.OutcomeUnknown, 0, 58)), follower); result.WrongChanges.Count+result.FalseCurrent.Count != 0 {
		t.Errorf("unexpected result %+v", result)
	}
}

func TestWriteIsSlowIfOverOnePercentOfItsFollowersAreLate(t *testing.T) {
	writes, prompt := buildValidRun()
	_, late := buildValidRun()
	late.Deliveries[5] = newDelivery(60, 62)
	for lateCount, expectedCount := range map[int]int{1: 0, 2: 1} {
		followers := append(slices.Repeat([]Follower{prompt}, 100-lateCount), slices.Repeat([]Follower{late}, lateCount)...)
		if result := checkRun(t, writes, followers...); result.PopularWriteCount != 6 || result.SlowWriteCount != expectedCount {
			t.Errorf("%d late followers: unexpected result %+v", lateCount, result)
		}
	}
}
