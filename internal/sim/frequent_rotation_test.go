package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestFrequentRotationRequestsDoNotStarveARelayout(t *testing.T) {
	f := startClockFixture(t)
	f.requireMovedValues(f.putKeys(40, objectSize), func() {
		version := f.requestRelayout(wire.NewTimestamp(f.GetWallTime().Add(wire.MaxClockSkew)))
		for requestCount := 0; f.getStatus().RelayoutVersion < version; requestCount++ {
			f.require(requestCount < 30, "the relayout is incomplete after %d requests", requestCount)
			f.require(requestCount > 2 || f.getStatus().RotationVersion < version, "the request counted before its cutoff")
			catalog := f.readCurrentCatalog()
			settings := catalog.Settings
			settings.RotateBefore, settings.RotationVersion = wire.NewTimestamp(f.GetWallTime().Add(wire.MaxClockSkew)), catalog.Version+1
			f.updateCatalog(api.CatalogUpdate{Settings: &settings})
			f.RunFor(time.Second)
		}
	})
}
