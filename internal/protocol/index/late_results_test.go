package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const lateResultTestLimit = 64

// fillWithResults writes with token 1 until the shard refuses it.
func fillWithResults(t *testing.T, state *State, idTime wire.Timestamp, isIDOld bool) {
	t.Helper()
	for nonce := range byte(2 * lateResultTestLimit) {
		write := &wire.Write{ID: wire.WriteID{15: nonce}.WithTimestamp(idTime), Record: wire.Record{Key: "a"}, IsIDOld: isIDOld}
		if applyCommand(state, &wire.Command{Body: write, Token: 1, ResultLimit: lateResultTestLimit}).Status == wire.StatusFull {
			return
		}
	}
	t.Fatal("the shard refused no write")
}

func TestOneTokenLeavesRoomForLateResults(t *testing.T) {
	state, idTime := NewGenesisState(1, nil, 0, 0), wire.Timestamp(0).Add(time.Minute)
	state.Metadata.Format = wire.SafetyFormat
	fillWithResults(t, state, idTime, true)
	state, err := LoadState(state.Clone().GetSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	for token, expected := range map[wire.TokenTag]wire.Status{1: wire.StatusFull, 2: wire.StatusApplied} {
		write := &wire.Write{ID: wire.WriteID{}.WithTimestamp(idTime), Record: wire.Record{Key: fmt.Sprint("b", token)}, IsIDOld: true}
		if status := applyCommand(state, &wire.Command{Body: write, Token: token, ResultLimit: lateResultTestLimit}).Status; status != expected {
			t.Errorf("the write of token %d has status %d, expected %d", token, status, expected)
		}
	}
}

func TestFullShardKeepsAFailedOutcomeFor15Minutes(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	fillWithResults(t, state, wire.Timestamp(0).Add(DefaultResultRetention), false)
	cancel := &wire.Cancel{ID: wire.WriteID{}.WithTimestamp(wire.Timestamp(0).Add(time.Second)), Key: "b", IsIDOld: true}
	resolveID := func() wire.Status {
		return applyCommand(state, &wire.Command{Body: cancel, Token: 1, ResultLimit: lateResultTestLimit}).Status
	}
	if status := resolveID(); status != wire.StatusCancelled {
		t.Fatalf("the first resolution has status %d, expected %d", status, wire.StatusCancelled)
	}
	applyCommand(state, &wire.Command{Body: &wire.WriteIDFloor{WriteIDTime: wire.Timestamp(0).Add(time.Minute)}})
	var violation error
	if status := resolveID(); status != wire.StatusCancelled {
		violation = fmt.Errorf("a minute later, the resolution has status %d, expected %d", status, wire.StatusCancelled)
	}
	knownbug.ExpectFailure(t, "bug-full-shard-forgets-failed-outcome", violation)
}
