package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyLateResultsCountTowardTheirHalfOfTheLimit(t *testing.T) {
	const limit = 64
	var id wire.WriteID
	// fillTable returns the number of commands that succeed before the first refusal, up to maxCount.
	fillTable := func(state *State, isIDOld, isCancel bool, maxCount int) (count int) {
		for ; count < maxCount; count++ {
			id[15]++
			command := &wire.Command{Token: 1, ResultLimit: limit}
			if id = id.WithTimestamp(wire.Timestamp(0).Add(DefaultResultRetention)); isCancel {
				command.Body = &wire.Cancel{ID: id, Key: "a", IsIDOld: isIDOld}
			} else {
				command.Body = &wire.Write{ID: id, Record: wire.Record{Key: "a"}, IsIDOld: isIDOld}
			}
			if applyCommand(state, command).Status == wire.StatusFull {
				break
			}
		}
		return count
	}
	for _, isCancel := range []bool{false, true} {
		for _, areFirstIDsOld := range []bool{false, true} {
			state := NewGenesisState(1, nil, 0, 0)
			firstCount := fillTable(state, areFirstIDsOld, isCancel, limit/2)
			if state = reloadState(t, state); areFirstIDsOld && fillTable(state, true, isCancel, 1) > 0 {
				t.Errorf("isCancel %t: late results exceed half of the limit", isCancel)
			}
			if secondCount := fillTable(state, !areFirstIDsOld, isCancel, limit); firstCount != limit/2 || secondCount != limit/4 {
				t.Errorf("isCancel %t, areFirstIDsOld %t: the token added %d and %d results, expected %d and %d", isCancel, areFirstIDsOld, firstCount, secondCount, limit/2, limit/4)
			}
			applyCommand(state, &wire.Command{Body: &wire.WriteIDFloor{WriteIDTime: wire.Timestamp(0).Add(time.Hour)}, ResultLimit: limit})
			if !state.results.HasRoomForWrite(1, true) {
				t.Error("the eviction of every result left no room for a late one")
			}
		}
	}
}

func TestHashSumDependsOnlyOnTheCurrentResults(t *testing.T) {
	newRecord := func(timestamp wire.Timestamp, version wire.Version) wire.WriteRecord {
		return wire.WriteRecord{ID: wire.WriteID{}.WithTimestamp(timestamp), Version: version}
	}
	table, expected := newResultTable(nil, nil), newResultTable(nil, nil)
	for timestamp := range wire.Timestamp(4) {
		table.StoreRecord(newRecord(timestamp, 1))
	}
	clone := table.Clone()
	table.StoreRecord(newRecord(2, 9))
	table.DeleteRecord(newRecord(3, 0).ID)
	table.EvictRecords(2)
	if expected.StoreRecord(newRecord(2, 9)); table.GetHashSum() != expected.GetHashSum() || table.GetCount() != 1 {
		t.Errorf("the table has %+v with hash sum %d, expected one result and %d", table.ListRecords(), table.GetHashSum(), expected.GetHashSum())
	}
	if clone.GetCount() != 4 || clone.GetHashSum() == table.GetHashSum() {
		t.Errorf("the clone has %+v, expected the four earlier results", clone.ListRecords())
	}
}

func TestFullShardResolvesOldIDsWithoutGrowing(t *testing.T) {
	const limit = 4
	state, now := NewGenesisState(1, nil, 0, 0), wire.Timestamp(0).Add(DefaultResultRetention)
	newID := func(nonce byte, age time.Duration) wire.WriteID {
		return wire.WriteID{15: nonce}.WithTimestamp(now.Add(-age))
	}
	newWrite := func(id wire.WriteID) *wire.Write { return &wire.Write{ID: id, Record: wire.Record{Key: "a"}} }
	expectStatus := func(expected wire.Status, resultLimit uint32, body wire.CommandBody) {
		t.Helper()
		if status := applyCommand(state, &wire.Command{Body: body, ResultLimit: resultLimit}).Status; status != expected {
			t.Errorf("%+v has status %d, expected %d", body, status, expected)
		}
	}
	for nonce := range byte(limit) {
		expectStatus(wire.StatusApplied, limit, newWrite(newID(nonce, 10*time.Minute)))
	}
	lostID, recentID := newID(9, minCancelledIDAge), newID(9, minCancelledIDAge-time.Millisecond)
	expectStatus(wire.StatusFull, limit, &wire.Cancel{ID: recentID, Key: "a", IsIDOld: true})
	expectStatus(wire.StatusCancelled, limit, &wire.Cancel{ID: lostID, Key: "a", IsIDOld: true})
	expectStatus(wire.StatusApplied, limit, &wire.Cancel{ID: newID(0, 10*time.Minute), Key: "a"})
	if state.GetResultCount() != limit || !state.HasWriteResult(lostID, "a", 0) {
		t.Errorf("the shard has %d results, expected %d and a final result for the cancelled ID", state.GetResultCount(), limit)
	}
	// Once the shard has room, the cancelled write stays failed, and the others are unaffected.
	state = reloadState(t, state)
	expectStatus(wire.StatusCancelled, 0, newWrite(lostID))
	expectStatus(wire.StatusApplied, 0, newWrite(newID(0, 10*time.Minute)))
	expectStatus(wire.StatusApplied, 0, newWrite(recentID))
	expectStatus(wire.StatusApplied, 0, newDerivedWrite(1, 5*time.Minute, "x", wire.Condition{}))
}

func TestResolutionAfterARestoreFailsNoCurrentWriteOfAnotherToken(t *testing.T) {
	const limit = 64
	state, now := NewGenesisState(1, nil, 0, 0), wire.Timestamp(0).Add(time.Hour)
	applyCommand(state, &wire.Command{Body: &wire.RestoreStart{Version: 1 << wire.VersionGenerationShift, RestoringGeneration: 1, WriteIDTime: now}})
	applyCommand(state, &wire.Command{Body: &wire.RestoreEnd{RestoredGeneration: 1, WriteIDTime: now}})
	sendWrite := func(token wire.TokenTag, nonce byte) wire.Status {
		write := &wire.Write{ID: wire.WriteID{15: nonce}.WithTimestamp(now.Add(time.Second)), Record: wire.Record{Key: "a"}}
		return applyCommand(state, &wire.Command{Body: write, Token: token, ResultLimit: limit}).Status
	}
	for nonce := range byte(limit) {
		sendWrite(1, nonce)
	}
	cancel := &wire.Cancel{ID: wire.WriteID{}.WithTimestamp(now.Add(4 * time.Minute)), Key: "a"}
	if status := applyCommand(state, &wire.Command{Body: cancel, Token: 1, ResultLimit: limit}).Status; status != wire.StatusFull {
		t.Errorf("the resolution has status %d, expected %d", status, wire.StatusFull)
	}
	if status := sendWrite(2, limit); status != wire.StatusApplied {
		t.Errorf("the write of another token has status %d, expected %d", status, wire.StatusApplied)
	}
}

func TestResolutionAtTheQuotaFailsNoOldWriteOfAnotherToken(t *testing.T) {
	const limit = 64
	now := wire.Timestamp(0).Add(DefaultResultRetention)
	sendOldWriteAfter := func(hasResolution bool) wire.Status {
		state := NewGenesisState(1, nil, 0, 0)
		state.Metadata.Format = wire.SafetyFormat
		sendWrite := func(token wire.TokenTag, nonce byte, age time.Duration) wire.Status {
			write := &wire.Write{ID: wire.WriteID{15: nonce}.WithTimestamp(now.Add(-age)), Record: wire.Record{Key: "a"}}
			return applyCommand(state, &wire.Command{Body: write, Token: token, ResultLimit: limit}).Status
		}
		for nonce := range byte(limit) {
			sendWrite(1, nonce, 0)
		}
		if hasResolution {
			cancel := &wire.Cancel{ID: wire.WriteID{}.WithTimestamp(now.Add(-minCancelledIDAge)), Key: "a", IsIDOld: true}
			applyCommand(state, &wire.Command{Body: cancel, Token: 1, ResultLimit: limit})
		}
		return sendWrite(2, limit, minCancelledIDAge+time.Minute)
	}
	if status := sendOldWriteAfter(false); status != wire.StatusApplied {
		t.Fatalf("without a resolution, the write has status %d, expected %d", status, wire.StatusApplied)
	}
	var violation error
	if status := sendOldWriteAfter(true); status != wire.StatusApplied {
		violation = fmt.Errorf("the write of another token has status %d, expected %d", status, wire.StatusApplied)
	}
	knownbug.ExpectFailure(t, "bug-resolution-fails-other-tokens-writes", violation)
}
