package index

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRecentBudgetFollowsTheLastMinutesWrites(t *testing.T) {
	// 160 writes a second are four times the rate for which the base budget is the best.
	const writeCount, start = 160 * 60, wire.Timestamp(1 << 40)
	state := newState(&wire.State{})
	for index := range writeCount {
		var id wire.WriteID
		binary.BigEndian.PutUint64(id[8:], uint64(index))
		state.recordResult(wire.WriteRecord{ID: id.WithTimestamp(start.Add(time.Minute * time.Duration(index) / writeCount))})
	}
	for elapsed, expected := range map[time.Duration]float64{time.Minute: 2, 3 * time.Minute: 1} {
		if factor := float64(state.GetRecentBudget(start.Add(elapsed))) / GetRecentBudget(1); factor < expected-0.05 || factor > expected+0.05 {
			t.Errorf("after %v, the budget is %.2f times the base, expected %v", elapsed, factor, expected)
		}
	}
}
