package lease

import (
	"flag"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var nodeCount = flag.Int("nodes", 128, "size of the roster")

// startLeases runs the first runningCount nodes of the roster. Node 0 leads the system shard, if that is up.
func startLeases(t *testing.T, runningCount int, isSystemShardUp bool) (*simenv.World, []*Lease) {
	world, leases := simenv.NewWorld(1, nil), make([]*Lease, runningCount)
	// The default limit is reached without a livelock from about 15,000 nodes on.
	world.MaxEventCount *= max(1, *nodeCount/4096)
	catalog := &directory.Catalog{Version: 1, Roster: &directory.Roster{}}
	for range *nodeCount {
		catalog.Roster.Nodes = append(catalog.Roster.Nodes, wire.Node{ID: world.AddMachine(0).ID})
	}
	for id := range wire.NodeID(runningCount) {
		err := world.GetMachine(id).Start(func(environment env.Env) (simenv.Handler, error) {
			environment.Network.SetRoster(catalog.Roster.Nodes)
			endpoint, isLeader := rpc.NewEndpoint(environment, id), isSystemShardUp && id == 0
			leases[id] = NewLease(endpoint, catalog, Hooks{
				HasNewDisk:     func() bool { return false },
				IsSystemLeader: func() bool { return isLeader },
				RefreshCatalog: func(done func(error)) {
					if isLeader {
						done(nil)
					} else {
						done(api.ErrUnavailable)
					}
				},
			})
			environment.Clock.RunAfter(endpoint.DrawDuration(time.Second), leases[id].StartRenewals)
			return endpoint.HandleMessage, nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return world, leases
}

func TestEveryRunningNodeKeepsItsLease(t *testing.T) {
	for name, test := range map[string]struct {
		runningPercent  int
		isSystemShardUp bool
		maxMessageRate  float64
	}{
		"no fault":                           {100, true, 2.5},
		"a tenth down":                       {90, true, 2.5},
		"a tenth down with the system shard": {90, false, 5},
		"half down with the system shard":    {50, false, 15},
		"two thirds down":                    {33, true, 15},
	} {
		t.Run(name, func(t *testing.T) {
			const duration = 3 * time.Minute
			runningCount := *nodeCount * test.runningPercent / 100
			startedCount := runningCount
			if !test.isSystemShardUp {
				// The first lease of new processes needs two thirds of the roster.
				startedCount = max(runningCount, (2**nodeCount+2)/3)
			}
			world, leases := startLeases(t, startedCount, test.isSystemShardUp)
			world.RunFor(LeaseDuration)
			for id := runningCount; id < startedCount; id++ {
				world.GetMachine(wire.NodeID(id)).Crash()
			}
			leases = leases[:runningCount]
			minRemaining, sentCount := LeaseDuration, world.Network.Counters.Sent
			for range duration / time.Second {
				world.RunFor(time.Second)
				for _, lease := range leases {
					minRemaining = min(minRemaining, lease.getRemaining())
				}
			}
			messageRate := float64(world.Network.Counters.Sent-sentCount) / duration.Seconds() / float64(len(leases))
			t.Logf("shortest remaining lease %v, %.1f messages per node and second", minRemaining, messageRate)
			if world.GetFailure() != nil || minRemaining <= time.Second || messageRate > test.maxMessageRate {
				t.Errorf("expected over 1 s and at most %.1f messages; failure: %v", test.maxMessageRate, world.GetFailure())
			}
		})
	}
}

func TestMinorityWithoutSystemShardGetsNoLease(t *testing.T) {
	world, leases := startLeases(t, *nodeCount/2-1, false)
	if world.RunUntil(leases[0].IsHeld, 2*LeaseDuration) {
		t.Errorf("node 0 holds a lease after %v", world.Now())
	}
}

func TestNewProcessesGetNoLeaseBelowTwoThirdsOfTheRoster(t *testing.T) {
	world, leases := startLeases(t, (2**nodeCount-1)/3, false)
	if world.RunUntil(leases[0].IsHeld, 2*LeaseDuration) {
		t.Errorf("node 0 holds a lease after %v", world.Now())
	}
}

func TestSuspendedMachineLosesItsLease(t *testing.T) {
	world, leases := startLeases(t, 2, true)
	wasHeld := world.RunUntil(leases[0].IsHeld, LeaseDuration)
	world.GetMachine(0).ClockOffset += LeaseDuration
	if !wasHeld || leases[0].IsHeld() {
		t.Errorf("IsHeld is %t before the wall clock advanced and %t afterwards, expected true and false", wasHeld, leases[0].IsHeld())
	}
}
