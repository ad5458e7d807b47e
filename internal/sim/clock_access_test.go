package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestNodeWithoutClusterTimeAcceptsNoExpiredToken(t *testing.T) {
	f := startClockFixture(t)
	token := wire.Token{Hash: wire.Digest{7}, Roles: wire.RoleWrite, ExpiresAt: f.requireCorrectClusterTime(0).Add(5 * time.Second)}
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{token}})
	f.RunFor(10 * time.Second)
	f.Crash(2)
	f.StepClock(2, -time.Hour)
	dropMessages(f, func(sent message, _ *wire.ClockRequest) bool { return sent.from == 2 })
	f.Restart(2)
	f.RunFor(20 * time.Second)
	_, err := runCall(f, 2, func(operations api.Operations, done func(wire.Token, error)) {
		operations.Authorize(token.Hash, wire.RoleWrite, done)
	})
	f.require(errors.Is(err, api.ErrNoClusterTime), "Authorize returned %v, expected ErrNoClusterTime", err)
}

func TestPlacementUnderFastClocksIsExposedAfterTheirTimeHasPassed(t *testing.T) {
	f := startClockFixture(t)
	f.stepClocks(time.Minute, f.ListNodes()...)
	f.restartAll()
	f.SetLayoutFrozen(false)
	settings := f.Config.Settings
	settings.RotateBefore = wire.NewTimestamp(f.GetWallTime().Add(time.Minute + wire.MaxClockSkew))
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.pollUntil("the rotation", func() bool { return f.getStatus().GroupDrawnAt >= settings.RotateBefore })
	f.SetLayoutFrozen(true)
	f.stepClocks(-time.Minute, f.ListNodes()...)
	epoch, cutoff := f.getEpoch(), f.requireCorrectClusterTime(0).Add(wire.MaxClockSkew)
	f.RunFor(2 * time.Minute)
	var violation error
	if f.getStatus().OldestPlacementAt >= cutoff && f.getEpoch() == epoch {
		violation = fmt.Errorf("the group of epoch %d counts as drawn after the cutoff %d, although it has not moved", epoch, cutoff)
	}
	knownbug.ExpectFailure(t, "bug-majority-of-wrong-clocks", violation)
}
