package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestResolutionsAtTheQuotaFailNoWriteOutsideTheirPrefix(t *testing.T) {
	const keyCount = 10 * maxCancelledPrefixCount
	state, now := NewGenesisState(1, nil, 0, 0), wire.Timestamp(0).Add(DefaultResultRetention)
	state.Metadata.Format = wire.SafetyFormat
	fillWithResults(t, state, now, false)
	sendCommand := func(token wire.TokenTag, body wire.CommandBody, expected wire.Status) {
		t.Helper()
		if status := applyCommand(state, &wire.Command{Body: body, Token: token, ResultLimit: lateResultTestLimit}).Status; status != expected {
			t.Fatalf("%+v has the status %d, expected %d", body, status, expected)
		}
		state, _ = LoadState(state.Clone().GetSnapshot())
	}
	getID := func(index int) wire.WriteID {
		return wire.WriteID{}.WithTimestamp(now.Add(-5*time.Minute + time.Duration(index*7%keyCount)*time.Millisecond))
	}
	getKey := func(index int) string { return fmt.Sprintf("site/a/%x", index*index) }
	for index := range keyCount {
		sendCommand(1, &wire.Cancel{ID: getID(index), Key: getKey(index), IsIDOld: true}, wire.StatusCancelled)
	}
	for index := range keyCount {
		sendCommand(2, &wire.Write{ID: getID(index), Record: wire.Record{Key: getKey(index)}, IsIDOld: true}, wire.StatusCancelled)
	}
	olderID := wire.WriteID{}.WithTimestamp(now.Add(-10 * time.Minute))
	sendCommand(2, &wire.Write{ID: olderID, Record: wire.Record{Key: "site/b/0"}, IsIDOld: true}, wire.StatusApplied)
	if count := len(state.cancelledPrefixes); count != maxCancelledPrefixCount {
		t.Errorf("the state has %d prefixes, expected %d", count, maxCancelledPrefixCount)
	}
	if sendCommand(0, &wire.WriteIDFloor{WriteIDTime: now}, wire.StatusApplied); len(state.cancelledPrefixes) > 0 {
		t.Errorf("the prefixes %v outlast the floor", state.cancelledPrefixes)
	}
}
