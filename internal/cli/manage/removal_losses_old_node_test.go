package manage

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestEarlierGroupIsDerivedFromTheTimeOfTheDraw(t *testing.T) {
	const drawnAt wire.Timestamp = 1_800_000_000_000
	newest := adminapi.GroupSummary{Members: []wire.NodeID{1, 2, 3}, DrawnAt: drawnAt.ToTime()}
	for _, test := range []struct {
		stateDrawnAt wire.Timestamp
		lostNodes    []wire.NodeID
		expected     bool
	}{
		{drawnAt, []wire.NodeID{1, 2}, false},
		{drawnAt - 1, []wire.NodeID{1, 2, 3}, true},
		{drawnAt - 1, []wire.NodeID{1}, false},
	} {
		if actual := mayBeOfEarlierGroup(adminapi.SurvivorPage{CompleteBefore: test.stateDrawnAt}, newest, test.lostNodes); actual != test.expected {
			t.Errorf("%+v: got %t", test, actual)
		}
	}
}
