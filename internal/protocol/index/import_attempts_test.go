package index

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// One lookup for each minute up to the greatest timestamp takes several minutes.
func TestResultFromTheFarFutureDelaysNoImport(t *testing.T) {
	state := NewGenesisState(1, nil, 0, 0)
	state.recordResult(wire.WriteRecord{ID: wire.WriteID{}.WithTimestamp(1<<48 - 1)})
	found := make(chan bool, 1)
	go func() { found <- state.hasLaterAttempt(&wire.ImportCommand{AttemptDigest: 7}) }()
	select {
	case isFound := <-found:
		if isFound {
			t.Error("hasLaterAttempt returned true without a marker")
		}
	case <-time.After(20 * time.Second):
		t.Error("hasLaterAttempt did not return within 20 s")
	}
}
