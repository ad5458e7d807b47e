package sim_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// runHotShardOnset blocks 10% of the nodes, and doubles the reads with distinct keys of a shard that has resultCount results.
// Without -skew-nodes, a small group gives 192 nodes the ratio of nodes to members that 1,024 have.
func runHotShardOnset(t *testing.T, resultCount int) (violation error) {
	nodeCount, shardCount, groupSize := 192, 32, 5
	if *skewNodeCount != 0 {
		nodeCount, shardCount = *skewNodeCount, placement.GetShardCount(*skewNodeCount)
		groupSize = placement.GetGroupSize(nodeCount, shardCount)
	}
	config := sim.Config{
		Seed: *profileSeedFlag, NodeCount: nodeCount, ShardCount: shardCount, CacheSize: 16 << 20,
		Settings:          wire.Settings{EpochDuration: 30 * time.Second, RelocationPeriod: 24 * time.Hour, IsRelocationPaused: true},
		GetInitialRecords: newLargeStateConfig(t, groupSize, resultCount, resultCount/24).GetInitialRecords,
	}
	config.Tuning.GroupSize = groupSize
	f := &fixture{t: t, Cluster: sim.NewCluster(config)}
	f.MaxEventCount = math.MaxInt
	f.Network.Conditions.Latency = simenv.Latency{Min: time.Millisecond / 2, Max: 3 * time.Millisecond / 2}
	f.RunFor(12 * time.Second)
	f.limitCapacity()
	nodes, apps, zipf := f.ListNodes(), f.createReaderApps(), keyspace.NewZipf(skewKeyCount, 0.99)
	f.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	attacked, healthy := nodes[:len(nodes)/10], nodes[len(nodes)/10:]
	drawNormalKey := func() history.KeyIndex { return history.KeyIndex(zipf.DrawRank(f.Random)) }
	f.startDesignWrites(healthy, drawNormalKey)
	f.runAppReads(apps, normalReadRate, 2*time.Second, func() (history.KeyIndex, bool) { return drawNormalKey(), true })
	for _, node := range attacked {
		f.GetMachine(node).LossRate = 1
	}
	load, reads := f.measurePeerLoadFor(loadWindowSeconds*time.Second, apps, healthy, 2*normalReadRate, func() (history.KeyIndex, bool) {
		if f.Random.IntN(2) == 0 {
			return f.FindKey(dataShard, history.KeyIndex(f.Random.IntN(2*skewKeyCount))), true
		}
		return drawNormalKey(), true
	})
	loadRatio := load.maxRequestCount * float64(len(healthy)) / load.requestCount
	t.Logf("%d results: A3 %.2f; %v", resultCount, loadRatio, reads)
	if reads.countMisses() > 0 || loadRatio > 4 {
		return fmt.Errorf("with %d results, %d reads missed 2 s, and the load ratio is %.2f; expected none, and at most 4", resultCount, reads.countMisses(), loadRatio)
	}
	return nil
}

func TestShardWithALargeStateBecomesHot(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "bug-hot-shard-outgrows-its-group", runHotShardOnset(t, 140_000))
}
