package index

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A brief jump of the clocks moves the floor to the catch-up floor.
func TestLateResultsDoNotRaiseTheCatchUpFloorAboveTheirIDs(t *testing.T) {
	now := wire.NewTimestamp(time.Unix(1_800_000_000, 0))
	floor, writtenAt := now.Add(-DefaultResultRetention), now.Add(-4*time.Minute)
	snapshot := &wire.State{Metadata: wire.ShardMetadata{WriteIDTime: floor}, Pages: []wire.Page{{}}}
	for index := range uint64(catchUpResultCount) {
		var id wire.WriteID
		binary.BigEndian.PutUint64(id[8:], index)
		snapshot.Results = append(snapshot.Results, wire.WriteRecord{ID: getLateResultID(id.WithTimestamp(writtenAt)), Status: wire.StatusApplied})
	}
	for resultLimit, expected := range map[int]wire.Timestamp{MaxResultCount: floor, 2 * catchUpResultCount: writtenAt} {
		state := newState(snapshot)
		state.results.SetLimit(resultLimit)
		if actual := state.GetCatchUpFloor(); actual != expected {
			t.Errorf("resultLimit %d: the catch-up floor is %d ms from now, expected %d", resultLimit, actual-now, expected-now)
		}
	}
}
