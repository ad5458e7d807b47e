package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyAnUnchangedGenesisFloorIsLowered(t *testing.T) {
	correction := &wire.GenesisFloorCorrection{WriteIDTime: 10, GenesisTime: 1000}
	for _, test := range []struct {
		earlier  []wire.MetadataUpdate
		expected wire.Timestamp
	}{
		{nil, 10},
		{[]wire.MetadataUpdate{&wire.WriteIDFloor{WriteIDTime: 1001}}, 1001},
		{[]wire.MetadataUpdate{&wire.RestoreStart{RestoringGeneration: 1}}, 1000},
		{[]wire.MetadataUpdate{correction, &wire.WriteIDFloor{WriteIDTime: 1000}}, 1000},
	} {
		state := NewGenesisState(1, nil, 1000, 0)
		for _, update := range append(test.earlier, correction) {
			applyCommand(state, &wire.Command{Body: update})
		}
		if state.Metadata.WriteIDTime != test.expected {
			t.Errorf("after %+v, got floor %d, expected %d", test.earlier, state.Metadata.WriteIDTime, test.expected)
		}
	}
}
