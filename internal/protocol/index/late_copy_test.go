package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestLateCopyOfAWriteWithoutIDKeepsALaterWrite(t *testing.T) {
	checkCopy := func(delay time.Duration) error {
		state := NewGenesisState(1, nil, 0, 0)
		applyCommand(state, &wire.Command{Body: newDerivedWrite(1, time.Hour, "x", wire.Condition{})})
		applyCommand(state, &wire.Command{Body: newDerivedWrite(2, time.Hour, "y", wire.Condition{})})
		applyCommand(state, &wire.Command{Body: &wire.WriteIDFloor{WriteIDTime: wire.Timestamp(0).Add(time.Hour + delay - DefaultResultRetention)}})
		applyCommand(state, &wire.Command{Body: newDerivedWrite(3, time.Hour+delay, "x", wire.Condition{})})
		if value := string(state.FindRecent("a").Inline); value != "y" {
			return fmt.Errorf("after a copy with a delay of %v, the value is %q, expected %q", delay, value, "y")
		}
		return nil
	}
	if err := checkCopy(14 * time.Minute); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "bug-plain-write-behind-proxy", checkCopy(time.Hour))
}
