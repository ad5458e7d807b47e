package sim_test

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	slowNodeCount = flag.Int("slow-nodes", 0, "run TestInsiderOnSlowMachines with this node count")
	slowSeedCount = flag.Int("slow-seeds", 1, "the number of seeds of TestInsiderOnSlowMachines")
	slowDuration  = flag.Duration("slow-duration", 70*time.Second, "the duration of the attack in TestInsiderOnSlowMachines")
)

// startRollingCrashes keeps one of nodes down until endAt, and replaces it after downtime.
func (f *fixture) startRollingCrashes(nodes []wire.NodeID, downtime, endAt time.Duration) {
	if node := nodes[f.Random.IntN(len(nodes))]; f.Now() < endAt {
		f.Crash(node)
		f.Schedule(downtime, func() {
			f.Restart(node)
			f.startRollingCrashes(nodes, downtime, endAt)
		})
	}
}

// runInsiderOnSlowMachines has the load and the faults of scenarios/insider.yaml, and applies fault to one in nodesPerSlowNode nodes.
func runInsiderOnSlowMachines(f *fixture, fault slowdown.Slowdown, nodesPerSlowNode int, duration time.Duration) appLoad {
	const downtime = 10 * time.Second
	f.MaxEventCount = math.MaxInt
	f.limitCapacity()
	nodes, apps, zipf := f.ListNodes(), f.createReaderApps(), keyspace.NewZipf(skewKeyCount, 0.99)
	shuffleNodes := func() {
		f.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	}
	drawKey := func() history.KeyIndex { return history.KeyIndex(zipf.DrawRank(f.Random)) }
	runReads := func(duration time.Duration) appLoad {
		return f.runAppReads(apps, normalReadRate, duration, func() (history.KeyIndex, bool) { return drawKey(), true })
	}
	shuffleNodes()
	blocked, healthy := nodes[:len(nodes)/10], excludeNodes(nodes, nodes[:len(nodes)/10]...)
	f.startDesignWrites(healthy, drawKey)
	runReads(2 * time.Second)
	for _, node := range blocked {
		f.GetMachine(node).LossRate = 1
	}
	for slot, slotCount := 0, max(1, len(nodes)/50); slot < slotCount; slot++ {
		f.Schedule(downtime*time.Duration(slot)/time.Duration(slotCount), func() { f.startRollingCrashes(healthy, downtime, math.MaxInt64) })
	}
	shuffleNodes()
	f.SlowDown(fault, duration+appTimeout, nodes[:len(nodes)/nodesPerSlowNode]...)
	return runReads(duration)
}

func TestInsiderOnSlowMachines(t *testing.T) {
	if *slowNodeCount == 0 {
		t.Skip("-slow-nodes is not set")
	}
	for name, test := range map[string]struct {
		fault            slowdown.Slowdown
		nodesPerSlowNode int
	}{
		"none":         {slowdown.Slowdown{}, 1},
		"third paused": {slowdown.Slowdown{PausedShare: 0.3, MaxPause: 200 * time.Millisecond, SyncDelay: 100 * time.Millisecond}, 3},
		"third 1s":     {slowdown.Slowdown{SyncDelay: time.Second}, 3},
		"third 5s":     {slowdown.Slowdown{SyncDelay: 5 * time.Second}, 3},
		"all 100ms":    {slowdown.Slowdown{SyncDelay: 100 * time.Millisecond}, 1},
		"all 1s":       {slowdown.Slowdown{SyncDelay: time.Second}, 1},
		"all 5s":       {slowdown.Slowdown{SyncDelay: 5 * time.Second}, 1},
	} {
		for seed := *profileSeedFlag; seed < *profileSeedFlag+uint64(*slowSeedCount); seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				f := startProfileFixture(t, readProfile{nodeCount: *slowNodeCount, storedKeyCount: skewKeyCount}, seed)
				reads := runInsiderOnSlowMachines(f, test.fault, test.nodesPerSlowNode, *slowDuration)
				t.Logf("%s, seed %d: median %v, %v; %+v", name, seed, reads.getQuantile(0.5), reads, f.GetCounters())
				f.require(f.GetFailure() == nil && reads.countMisses() == 0, "expected no miss and no failure, got %v", f.GetFailure())
			})
		}
	}
}

func TestInsiderCausesNoMissOnSlowDisks(t *testing.T) {
	for name, nodesPerSlowNode := range map[string]int{"a third": 3, "all": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startProfileFixture(t, readProfile{nodeCount: 40, storedKeyCount: skewKeyCount}, 2)
			reads := runInsiderOnSlowMachines(f, slowdown.Slowdown{SyncDelay: 5 * time.Second}, nodesPerSlowNode, 25*time.Second)
			f.require(f.GetFailure() == nil && reads.countMisses() == 0, "%v and failure %v, expected neither", reads, f.GetFailure())
		})
	}
}

// Up to two followers answer no barrier, so the syncs of the others leave each write and each seal undecided for a while.
func TestReadsOfAWrittenKeyWaitForNoSyncDuringRotations(t *testing.T) {
	const duration, minSyncTime, silentNodeCount = 55 * time.Second, time.Second, 2
	runOnSeeds(t, newConfig(), 4, func(f *fixture) {
		for _, node := range f.ListNodes() {
			f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: minSyncTime, Max: 3 * minSyncTime}
		}
		epoch := f.getEpoch()
		dropMessages(f, func(sent message, reply *wire.BarrierReply) bool {
			return sent.from < silentNodeCount && len(reply.LedTerms) == 0
		})
		for delay := time.Duration(0); delay < duration; delay += 500 * time.Millisecond {
			f.Schedule(delay, func() { f.startAttempt(0, f.NewPut(0, inlineSize)) })
		}
		f.SetLayoutFrozen(false)
		load := f.runReads(f.ListNodes(), 50, duration, func() history.KeyIndex { return 0 })
		f.require(load.errorCount == 0 && load.maxLatency < minSyncTime/4 && f.getEpoch() >= epoch+2, "load = %+v in %d rotations", load, f.getEpoch()-epoch)
	})
}

// The leader and two followers have synced the write, so it may have been acknowledged. The other two sync it 5 s later.
func TestReadWaitsForNoSyncAfterTheLeaderHasCrashed(t *testing.T) {
	f := startFixture(t, newConfig())
	f.putKeys(1, inlineSize)
	leader, followers, coordinator := f.getLeader(), f.getFollowers(), f.getNonMembers()[0]
	f.SlowDown(slowdown.Slowdown{SyncDelay: 5 * time.Second}, time.Minute, followers[:2]...)
	dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return sent.to == leader })
	f.startAttempt(leader, f.NewPut(0, inlineSize))
	f.RunFor(100 * time.Millisecond)
	f.Crash(leader)
	_, err := f.Get(coordinator, 1)
	f.require(err == nil, "the read of another key returned %v", err)
	_, err = f.Get(coordinator, 0)
	knownbug.ExpectFailure(t, "bug-silent-leader-on-slow-disks", err)
}
