package lease

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// All nodes but node 0 restart on empty directories, so the system shard is down. A server retires the earlier disk in OnFirstLease.
func TestEmptyMajorityRetiresNoEarlierDisk(t *testing.T) {
	world, leases := startLeases(t, *nodeCount, true)
	survivor, retiredCount := leases[0], 0
	if !world.RunUntil(survivor.IsHeld, LeaseDuration) {
		t.Fatal("node 0 got no lease")
	}
	hooks := Hooks{
		HasNewDisk: func() bool { return true }, IsSystemLeader: func() bool { return false },
		RefreshCatalog: func(done func(error)) { done(api.ErrUnavailable) }, OnFirstLease: func() { retiredCount++ },
	}
	survivor.hooks.IsSystemLeader, survivor.hooks.RefreshCatalog = hooks.IsSystemLeader, hooks.RefreshCatalog
	for id := wire.NodeID(1); int(id) < len(leases); id++ {
		world.GetMachine(id).Crash()
		err := world.GetMachine(id).Start(func(environment env.Env) (simenv.Handler, error) {
			environment.Network.SetRoster(survivor.catalog.Roster.Nodes)
			endpoint := rpc.NewEndpoint(environment, id)
			environment.Clock.RunAfter(0, NewLease(endpoint, survivor.catalog, hooks).StartRenewals)
			return endpoint.HandleMessage, nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if world.RunFor(LeaseDuration); world.GetFailure() != nil {
		t.Fatal(world.GetFailure())
	}
	var violation error
	if retiredCount > 0 {
		violation = fmt.Errorf("%d of %d nodes retired their earlier disks while the system shard was down", retiredCount, len(leases))
	}
	knownbug.ExpectFailure(t, "bug-copied-lease-retires-intact-disks", violation)
}
