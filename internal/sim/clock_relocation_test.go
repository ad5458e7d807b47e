package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRelocationContinuesAfterAClockCorrection(t *testing.T) {
	f := startClockFixture(t)
	f.stepClocks(time.Hour, f.ListNodes()...)
	f.RunFor(10 * time.Second)
	f.requireMovedValues(f.putKeys(40, objectSize), func() {
		settings := f.readCurrentCatalog().Settings
		settings.IsRelocationPaused, settings.RelocateBefore = true, wire.NewTimestamp(f.GetWallTime().Add(time.Hour+wire.MaxClockSkew))
		f.updateCatalog(api.CatalogUpdate{Settings: &settings})
		f.stepClocks(-time.Hour, f.ListNodes()...)
		f.RunFor(20 * time.Second)
		settings = f.readCurrentCatalog().Settings
		settings.IsRelocationPaused = false
		f.updateCatalog(api.CatalogUpdate{Settings: &settings})
		f.pollUntil("the relocation", func() bool { return f.getStatus().PendingRelocationCount == 0 })
		f.require(settings.RotateBefore.ToTime().Before(f.GetWallTime()), "RotateBefore = %v, expected a past time", settings.RotateBefore.ToTime())
	})
}
