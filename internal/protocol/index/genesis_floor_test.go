package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyAnUnchangedGenesisFloorIsLowered(t *testing.T) {
	correction := wire.Floors{WriteIDTime: 10, ReplacedWriteIDTime: 1000}
	for _, test := range []struct {
		earlier  []wire.Floors
		expected wire.Timestamp
	}{
		{nil, 10},
		{[]wire.Floors{{WriteIDTime: 1001}}, 1001},
		{[]wire.Floors{{RestoringGeneration: 1}}, 1000},
		{[]wire.Floors{correction, {WriteIDTime: 1000}}, 1000},
	} {
		state := NewGenesisState(1, nil, 1000, 0)
		for _, floors := range append(test.earlier, correction) {
			state.replaceGenesisFloor(&floors)
			state.applyFloors(&floors)
		}
		if state.Floors.WriteIDTime != test.expected {
			t.Errorf("after %+v, got floor %d, expected %d", test.earlier, state.Floors.WriteIDTime, test.expected)
		}
	}
}
