package index

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const correctionTestStart wire.Timestamp = 1_800_000_000_000

func newCorrectionTestState() *State {
	state := NewGenesisState(1, nil, correctionTestStart, 0)
	state.Metadata.Format = wire.SafetyFormat
	return state
}

// jumpAndCorrectFloor moves the floor a day ahead, and back to now.
func jumpAndCorrectFloor(t *testing.T, state *State, now wire.Timestamp) {
	t.Helper()
	applyCommand(state, &wire.Command{Body: &wire.WriteIDFloor{WriteIDTime: now.Add(24 * time.Hour)}})
	applyCommand(state, &wire.Command{Body: &wire.WriteIDFloor{WriteIDTime: now, IsCorrection: true}})
	if state.Metadata.WriteIDTime != now {
		t.Fatalf("WriteIDTime = %d after the correction, expected %d", state.Metadata.WriteIDTime, now)
	}
}

// The floors and the IDs have arbitrary times, and the shard is often full. A final answer may only turn into an expiry.
func TestCorrectionsChangeNoFinalAnswer(t *testing.T) {
	savedAfterCorrectionCount := 0
	for seed := range uint64(450) {
		random, state := rand.New(rand.NewPCG(seed, 1)), newCorrectionTestState()
		drawTime := func() wire.Timestamp {
			return correctionTestStart.Add(time.Duration(random.IntN(12))*3*time.Hour + time.Duration(random.IntN(30))*time.Minute)
		}
		ids, answers := make([]wire.WriteID, 40), map[int]wire.Result{}
		for index := range ids {
			ids[index] = wire.WriteID{15: byte(index)}.WithTimestamp(drawTime())
		}
		for step := range 200 {
			index, isIDOld := random.IntN(1+step/5), random.IntN(2) == 0
			command := &wire.Command{Body: &wire.Write{ID: ids[index], Record: wire.Record{Key: "a"}, IsIDOld: isIDOld}, Token: 1, ResultLimit: 8}
			var result wire.Result
			switch random.IntN(12) {
			case 0, 1:
				state.Epoch++
				// A floor that stays low leaves results in the future.
				update := &wire.WriteIDFloor{WriteIDTime: drawTime(), IsCorrection: seed%3 == 0 || random.IntN(2) == 0}
				applyCommand(state, &wire.Command{Body: update})
				state, _ = LoadState(state.Clone().GetSnapshot())
				continue
			case 2, 3:
				result = state.GetRepeatResult(command)
			case 4, 5:
				command.Body = &wire.Cancel{ID: ids[index], Key: "a", IsIDOld: isIDOld}
				fallthrough
			default:
				result = applyCommand(state, command)
			}
			earlier, hasAnswer := answers[index]
			// A full shard may refuse to resolve an ID that it has cancelled without a result.
			_, isCancel := command.Body.(*wire.Cancel)
			isRefused := isCancel && result.Status == wire.StatusFull && earlier.Status == wire.StatusCancelled
			if hasAnswer && !isRefused && result.Status != wire.StatusIDExpired && (result.Status != earlier.Status || result.Version != earlier.Version) {
				t.Fatalf("seed %d, step %d: ID %d has the result %+v after %+v", seed, step, index, result, earlier)
			}
			if !hasAnswer && result.Status != wire.StatusFull && result.Status != wire.StatusOutdated {
				if answers[index] = result; result.Status == wire.StatusApplied && state.Metadata.CorrectionEpoch != 0 {
					savedAfterCorrectionCount++
				}
			}
		}
	}
	if savedAfterCorrectionCount == 0 {
		t.Error("no write was saved after a correction")
	}
}

func TestDuplicatesFromBeforeACorrectionDeleteNoValue(t *testing.T) {
	state, future := newCorrectionTestState(), correctionTestStart.Add(10*time.Hour)
	newReference := func(seed byte) *wire.Reference { return &wire.Reference{Seed: wire.Seed{seed}, Epoch: state.Epoch} }
	fresh := &wire.Write{ID: wire.WriteID{}.WithTimestamp(correctionTestStart), Record: wire.Record{Key: "a", Inline: make([]byte, 2*DefaultInlineValueSize)}}
	version := applyCommand(state, &wire.Command{Body: fresh}).Version
	bodies := []wire.CommandBody{
		&wire.ValueOffload{ID: wire.WriteID{}.WithTimestamp(future), Records: []wire.Record{{Key: "a", Version: version, Value: newReference(1)}}},
		&wire.Write{ID: wire.DeriveWriteID(wire.WriteID{}.WithTimestamp(future), "b", 1), Record: wire.Record{Key: "b", Value: newReference(2)}},
	}
	for _, body := range bodies {
		applyCommand(state, &wire.Command{Body: body})
	}
	expected := fmt.Sprint(state.FindRecent("a").Value, state.FindRecent("b").Value, state.Metadata.Version)
	jumpAndCorrectFloor(t, state, correctionTestStart.Add(2*time.Hour))
	inline := &wire.Write{ID: wire.DeriveWriteID(wire.WriteID{}.WithTimestamp(future), "c", 1), Record: wire.Record{Key: "c"}, PageSeed: wire.Seed{1}}
	if status := applyCommand(state, &wire.Command{Body: inline}).Status; status != wire.StatusIDRequired {
		t.Errorf("a write without an ID has the status %d before the floor moves again, expected %d", status, wire.StatusIDRequired)
	}
	applyCommand(state, &wire.Command{Body: &wire.WriteIDFloor{WriteIDTime: state.Metadata.WriteIDTime + 1}})
	for _, body := range bodies {
		if effect := state.applyCommand(&wire.Command{Body: body}); len(effect.Superseded)+len(effect.Unstored) > 0 {
			t.Errorf("the duplicate of a %T has the effect %+v", body, effect)
		}
	}
	if actual := fmt.Sprint(state.FindRecent("a").Value, state.FindRecent("b").Value, state.Metadata.Version); actual != expected {
		t.Errorf("the values and the version are %s, expected %s", actual, expected)
	}
}

func TestCorrectionKeepsTheAgeOfAnImportRun(t *testing.T) {
	state, now := newCorrectionTestState(), correctionTestStart.Add(2*time.Hour)
	runID := wire.WriteID{}.WithTimestamp(correctionTestStart)
	applyCommand(state, &wire.Command{Body: &wire.ImportCommand{Action: wire.ImportStart, ID: runID}})
	jumpAndCorrectFloor(t, state, now)
	if run, status := state.imports.FindRun(runID); status != wire.StatusApplied || run.RenewedAt > now || run.RenewedAt < now.Add(-time.Hour) {
		t.Errorf("the run has the status %d and RenewedAt %d, expected %d and about %d", status, run.RenewedAt, wire.StatusApplied, now)
	}
}
