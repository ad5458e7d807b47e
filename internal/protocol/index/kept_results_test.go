package index

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestIdenticalWriteOfAKeptKeyResolvesAsSavedUntilTheNextRestore(t *testing.T) {
	f := newImportFixture(t)
	restoreShard := func(generation wire.Generation) {
		f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreStart{Version: wire.Version(generation) << wire.VersionGenerationShift, RestoringGeneration: generation}})
		f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreEnd{RestoredGeneration: generation}})
	}
	first := f.requireStatus(wire.StatusApplied, wire.Command{Body: newDerivedWrite(1, time.Hour, "x", wire.Condition{})})
	restoreShard(1)
	write := newDerivedWrite(2, time.Hour+time.Minute, "x", wire.Condition{})
	if result := f.requireStatus(wire.StatusApplied, wire.Command{Body: write}); result.Version != first.Version {
		t.Errorf("the identical write has version %d, expected %d", result.Version, first.Version)
	}
	f.transferState()
	resolution := wire.Command{Body: &wire.Cancel{ID: write.ID, Key: "a"}}
	f.requireStatus(wire.StatusApplied, resolution)
	f.requireStatus(wire.StatusApplied, wire.Command{Body: write})
	restoreShard(2)
	f.requireStatus(wire.StatusIDExpired, resolution)
}
