package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCoordinatorThatMissedTheRestoreSavesNoWrite(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	stale := resetScript{fixture: s.fixture, via: others[0]}
	dropMessages(s.fixture, func(sent message, _ *wire.View) bool { return sent.to == stale.via })
	s.updateCatalog(api.CatalogUpdate{Restore: &wire.Restore{Phase: wire.RestoreClosing}})
	s.RunFor(10 * time.Second)
	result, _ := stale.write(stale.newWrite("key"))
	s.require(result.Outcome != api.OutcomeSaved, "a write during the restore was saved")
}
