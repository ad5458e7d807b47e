package sim_test

import (
	"flag"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var skewNodeCount = flag.Int("skew-nodes", 0, "run TestSkewedReads and TestBulkWrites with this node count")

const skewKeyCount = 8000

func (f *fixture) limitCapacity() {
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Capacity = simenv.Capacity{CoreShare: 0.25, BytesPerSecond: 12_500_000}
	}
}

// TestSkewedReads runs the read patterns of the scenarios with the same names, with the default tuning and the client's policy.
func TestSkewedReads(t *testing.T) {
	if *skewNodeCount == 0 {
		t.Skip("-skew-nodes is not set")
	}
	for _, name := range []string{"hot-shard", "breaking-story", "shifting-ranking", "flood-one-shard"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSkewedReads(t, name)
		})
	}
}

// startDesignWrites sends puts of 1 KiB through vias, at writesPerNode for each node of the cluster.
func (f *fixture) startDesignWrites(vias []wire.NodeID, drawKey func() history.KeyIndex) {
	f.startAttempt(vias[f.Random.IntN(len(vias))], f.NewPut(drawKey(), 1<<10))
	f.Schedule(time.Duration(f.Random.ExpFloat64()/writesPerNode/float64(f.Config.NodeCount)*float64(time.Second)), func() { f.startDesignWrites(vias, drawKey) })
}

func runSkewedReads(t *testing.T, scenario string) {
	f := startProfileFixture(t, readProfile{nodeCount: *skewNodeCount, storedKeyCount: skewKeyCount, roundTrip: 2 * time.Millisecond}, *profileSeedFlag)
	f.MaxEventCount = math.MaxInt
	f.limitCapacity()
	nodes, apps, zipf := f.ListNodes(), f.createReaderApps(), keyspace.NewZipf(skewKeyCount, 0.99)
	f.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	attacked, healthy := nodes[:len(nodes)/10], nodes[len(nodes)/10:]
	drawNormalKey := func() history.KeyIndex { return history.KeyIndex(zipf.DrawRank(f.Random)) }
	drawShardKey := func(*fixture) history.KeyIndex {
		return f.FindKey(wire.GetShard(sim.GetKeyName(0), f.Config.ShardCount), history.KeyIndex(f.Random.IntN(2*skewKeyCount)))
	}
	f.startDesignWrites(healthy, drawNormalKey)
	runPhase := func(name string, ratePerNode int, drawKey func() history.KeyIndex) (requestsPerRead float64) {
		phase, before := &scalePhase{fixture: f}, f.GetCounters()
		f.Network.Filter = phase.countMessage
		load, reads := f.measurePeerLoadAtRate(apps, healthy, ratePerNode, func() (history.KeyIndex, bool) { return drawKey(), true })
		after, readCount := f.GetCounters(), float64(len(reads))
		loadRatio := load.maxRequestCount * float64(len(healthy)) / load.requestCount
		t.Logf("%s: median %v, %v; A3 %.2f; for each read %.2f requests, %.2f relayed, %.2f from ranges", name, reads.getQuantile(0.5), reads,
			loadRatio, load.readRequestCount/readCount, float64(after.RelayedReads-before.RelayedReads)/readCount,
			float64(after.RangeReads-before.RangeReads)/readCount)
		t.Logf("  the busiest node received %v", phase.listFrequentMessages(load.busiestNode, *floodDuration))
		phase.logTraffic(*floodDuration)
		if reads.countMisses() > 0 || loadRatio > 4 {
			t.Errorf("%s: expected no miss and a load ratio of at most 4", name)
		}
		return load.readRequestCount / readCount
	}
	f.runAppReads(apps, normalReadRate, time.Second, func() (history.KeyIndex, bool) { return drawNormalKey(), true })
	normalCost := runPhase("normal", normalReadRate, drawNormalKey)
	for index, name := range []string{"onset", "attack"} {
		rate, drawKey, lossRate := normalReadRate, drawNormalKey, 1.0
		mixKeys := func(share float64, drawOtherKey func(*fixture) history.KeyIndex) func() history.KeyIndex {
			return func() history.KeyIndex {
				if f.Random.Float64() < share {
					return drawOtherKey(f)
				}
				return drawNormalKey()
			}
		}
		switch scenario {
		case "hot-shard":
			rate, drawKey = 2*normalReadRate, mixKeys(0.5, drawShardKey)
		case "breaking-story":
			drawKey = mixKeys([]float64{0.3, 1}[index], func(*fixture) history.KeyIndex { return 1 })
		case "shifting-ranking":
			steepZipf := keyspace.NewZipf(skewKeyCount, 1.25)
			drawKey = func() history.KeyIndex { return history.KeyIndex(steepZipf.DrawRank(f.Random) + 1000*(index+1)) }
		case "flood-one-shard":
			lossRate = 0
			f.startFlood(attacked, 2000, 512, drawShardKey)
		}
		for _, node := range attacked {
			f.GetMachine(node).LossRate = lossRate
		}
		if ratio := runPhase(name, rate, drawKey) / normalCost; ratio > 1.5 {
			t.Errorf("%s: A5 is %.2f, expected at most 1.5", name, ratio)
		}
	}
}
