package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var readSeedCount = flag.Uint64("read-seeds", 6, "the number of seeds of TestReadsNeverGoBackOnSlowDisks, from -first-seed")

// readPoller reads one key through random nodes, and starts each read when the previous one ends. Any two of its reads
// are therefore ordered, and too close together for a late commit to hide between them.
type readPoller struct {
	*workload
	key history.KeyIndex
}

func (p readPoller) pollKey() {
	if simenv.DrawBool(p.random, 0.02) {
		p.key = p.drawKey()
	}
	hasContinued := false
	startNextRead := func() {
		if !hasContinued {
			hasContinued = true
			p.schedule(simenv.DrawDuration(p.random, 0, 5*time.Millisecond), p.pollKey)
		}
	}
	// A read through a node that is cut off must not stop the polling.
	p.schedule(150*time.Millisecond, startNextRead)
	p.cluster.StartGet(p.drawNode(), p.key, api.ReadRequest{}, func(_ api.ReadResult, err error) {
		if err == nil {
			startNextRead()
		}
	})
}

// slowDownDisksRepeatedly delays the syncs of a few nodes, often the leader's, or of all.
func (f *faultInjector) slowDownDisksRepeatedly() {
	duration, nodeCount := simenv.DrawDuration(f.random, time.Second, 4*time.Second), len(f.cluster.nodes)
	delay := drawElement(f.random, 30*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond, time.Second, 5*time.Second)
	f.cluster.SlowDown(slowdown.Slowdown{SyncDelay: delay}, duration, f.drawNodes(drawElement(f.random, 1, 1, nodeCount/3, nodeCount/2, nodeCount))...)
	f.schedule(duration, f.slowDownDisksRepeatedly)
}

// drawReadScenario gives odd seeds a cluster that is large enough for the relays of a hot shard.
func drawReadScenario(seed uint64) scenario {
	drawn, random := drawScenario(seed), simenv.NewRandom(seed, operatorStream)
	config, groupSize := &drawn.Config, drawElement(random, 3, 4, 5, 5, 7)
	config.NodeCount, config.ShardCount, config.Tuning.GroupSize = groupSize+random.IntN(3), 1, groupSize
	config.Settings.EpochDuration = drawElement(random, config.Settings.EpochDuration, 4*config.Settings.EpochDuration)
	if seed%2 == 1 {
		config.NodeCount, config.Tuning.ReadWeight = max(17, 4*groupSize), drawElement[uint32](random, 3, 10, 40)
		config.Tuning.RecentBudget *= drawElement(random, 1, 8)
		drawn.Workload.HotRate = 0.1
	}
	drawn.addZones()
	return drawn
}

func TestReadsNeverGoBackOnSlowDisks(t *testing.T) {
	const faultDuration, pollerCount = 15 * time.Second, 3
	total := make(chan Counters, *readSeedCount)
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*readSeedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				drawn := drawReadScenario(seed)
				cluster := NewCluster(drawn.Config)
				run := seedRun{Cluster: cluster, scenario: drawn, workload: startWorkload(cluster, drawn.Workload), faults: startFaultInjector(cluster, drawn.Faults)}
				run.faults.schedule(time.Second, run.faults.slowDownDisksRepeatedly)
				for range pollerCount {
					readPoller{workload: run.workload}.pollKey()
				}
				cluster.RunFor(faultDuration)
				run.workload.isStopped = true
				run.faults.stop()
				for _, runPhase := range []func(){run.requireProgress, run.readAllKeys, run.waitForCalls} {
					if cluster.GetFailure() == nil {
						runPhase()
					}
				}
				if total <- cluster.GetCounters(); cluster.Check() != nil {
					t.Errorf("%d nodes, tuning %+v: %v", drawn.Config.NodeCount, drawn.Config.Tuning, cluster.Check())
				}
			})
		}
	})
	var counters Counters
	for len(total) > 0 {
		counters.Add(<-total)
	}
	if t.Logf("counters: %+v", counters); *readSeedCount > 2 && counters.RangeReads == 0 {
		t.Error("no relay answered from a cached range")
	}
}
