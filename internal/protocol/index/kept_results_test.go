package index

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestIdenticalWriteOfAKeptKeyResolvesAsSavedUntilTheNextRestore(t *testing.T) {
	for isFormat5, expected := range map[bool]wire.Status{true: wire.StatusApplied, false: wire.StatusIDExpired} {
		f := newImportFixture(t)
		restoreShard := func(generation wire.Generation) {
			f.requireStatus(wire.StatusApplied, wire.Command{Floors: &wire.Floors{Version: wire.Version(generation) << wire.VersionGenerationShift, RestoringGeneration: generation}})
			f.requireStatus(wire.StatusApplied, wire.Command{Floors: &wire.Floors{RestoredGeneration: generation}})
		}
		first := f.requireStatus(wire.StatusApplied, wire.Command{Write: newDerivedWrite(1, time.Hour, "x", wire.Condition{})})
		restoreShard(1)
		write := newDerivedWrite(2, time.Hour+time.Minute, "x", wire.Condition{})
		write.RenewsTombstone = isFormat5
		if result := f.requireStatus(wire.StatusApplied, wire.Command{Write: write}); result.Version != first.Version {
			t.Errorf("the identical write has version %d, expected %d", result.Version, first.Version)
		}
		f.transferState()
		resolution := wire.Command{Cancel: &wire.Cancel{ID: write.ID, Key: "a"}}
		f.requireStatus(expected, resolution)
		f.requireStatus(expected, wire.Command{Write: write})
		restoreShard(2)
		f.requireStatus(wire.StatusIDExpired, resolution)
	}
}
