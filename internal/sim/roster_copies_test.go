package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCopiesAreCountedDuringAPause(t *testing.T) {
	config := newCopiesConfig(10)
	config.Settings.IsRelocationPaused = true
	f := startFixture(t, config)
	f.putKeys(30, objectSize)
	f.updateCatalog(api.CatalogUpdate{EndAbsences: []wire.NodeID{0}})
	f.RunFor(10 * time.Second)
	f.require(f.getStatus().Copies.UncountedPageCount > 0, "no page is uncounted after the change")
	f.SetLayoutFrozen(false)
	f.pollUntil("the count", func() bool { return f.getStatus().Copies.UncountedPageCount == 0 })
}
