package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The attacker blocks a tenth of the nodes, before the group that they know has rotated.
func TestKeyWrittenAfterTheCutoffSurvivesABlockOfTheKnownGroup(t *testing.T) {
	config := newConfig()
	config.NodeCount = 30
	f := startFixture(t, config)
	known, via := f.getMembers()[:3], f.getNonMembers()[0]
	f.requireValue(via, 0, f.save(f.NewPut(0, inlineSize)))
	f.Isolate(known...)
	f.SetLayoutFrozen(false)
	f.RunFor(time.Minute)
	_, err := f.Get(via, 0)
	knownbug.ExpectFailure(t, "bug-blocked-placement-never-moves", err)
}

func TestOldKeyIsRelocatedDespiteABlockOfItsHolders(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.CopyCount = 30, 2
	f := startFixture(t, config)
	f.save(f.NewPut(0, objectSize))
	known := f.getEntry(0).ValueHolders
	f.require(len(known) == 2, "the holders are %v, expected 2", known)
	settings := f.Config.Settings
	f.RunFor(time.Second)
	settings.IsRelocationPaused, settings.RelocateBefore = false, wire.NewTimestamp(f.GetWallTime())
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.Isolate(known...)
	f.SetLayoutFrozen(false)
	f.RunFor(time.Minute)
	via := excludeNodes(f.ListNodes(), known...)[0]
	_, err := f.GetShardStatus(via, dataShard)
	f.require(err == nil, "GetShardStatus: %v", err)
	_, err = f.Get(via, 0)
	knownbug.ExpectFailure(t, "bug-blocked-placement-never-moves", err)
}
