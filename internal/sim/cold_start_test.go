package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	coldStartNodeCount      = flag.Int("cold-start-nodes", 0, "run TestColdStart with this many nodes")
	coldStartFullShardCount = flag.Int("cold-start-full-shards", 4, "the shards of TestColdStart whose state has its full size, at about 1 GB each")
	coldStartSyncDelay      = flag.Duration("cold-start-sync-delay", 0, "the time that TestColdStart adds to every sync")
)

// buildFullStates gives the first groups of shardCount shards the write results and the page table of 200 million keys in 128 shards, without the pages.
func buildFullStates(t *testing.T, genesis *wire.Genesis, shardCount int) map[wire.NodeID][]env.Mutation {
	const pageCount, holderCount, typicalResultCount = 24_000, 16, 44_000
	records, random := map[wire.NodeID][]env.Mutation{}, simenv.NewRandom(1, 1)
	for shard := wire.ShardID(1); int(shard) <= min(shardCount, genesis.ShardCount); shard++ {
		snapshot := index.NewGenesisState(shard, nil, genesis.CreatedAt, index.DefaultResultRetention).GetSnapshot()
		resultCount := typicalResultCount
		if shard == dataShard {
			resultCount = hottestResultCount
		}
		snapshot.Results = drawResults(genesis, resultCount)
		for page := range pageCount {
			row := wire.Page{Start: fmt.Sprintf("newsroom-%08d/article-%010d", page, page), RecordCount: 1, OldestEpoch: 1, OldestPlacedAt: genesis.CreatedAt, MinCopyCount: holderCount, CountedVersion: 1}
			holders := make([]wire.NodeID, holderCount)
			for position := range holders {
				holders[position] = wire.NodeID(random.IntN(len(genesis.Nodes)))
			}
			row.Object = wire.Reference{Epoch: 1, PlacedAt: genesis.CreatedAt, Holders: wire.NewHolders(holders)}
			snapshot.Pages = append(snapshot.Pages, row)
		}
		state, err := index.LoadState(snapshot)
		if err != nil {
			t.Fatal(err)
		}
		descriptor := directory.DrawGenesisGroup(genesis, directory.NewGenesisRoster(genesis), shard)
		mutations := tstore.EncodeInitialGroup(descriptor, state)
		for _, node := range descriptor.GetNodes() {
			records[node] = append(records[node], mutations...)
		}
	}
	return records
}

// The nodes start within 3 s. Each has a tenth of a core and shares a link of 300 Mbit/s with 19 others, and a third are on slow machines.
func TestColdStart(t *testing.T) {
	const startSpread, timeout = 3 * time.Second, 90 * time.Second
	if *coldStartNodeCount == 0 {
		t.Skip("-cold-start-nodes is not set")
	}
	f := newFixture(t, sim.Config{
		Seed: *profileSeedFlag, NodeCount: *coldStartNodeCount, ShardCount: placement.GetShardCount(*coldStartNodeCount),
		Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour, IsRelocationPaused: true},
		GetInitialRecords: func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
			return buildFullStates(t, genesis, *coldStartFullShardCount)
		},
	})
	f.MaxEventCount, f.Network.Conditions.Latency = math.MaxInt, simenv.Latency{Min: time.Millisecond, Max: 3 * time.Millisecond}
	nodes := f.ListNodes()
	f.Crash(nodes...)
	for _, node := range nodes {
		f.GetMachine(node).Capacity = simenv.Capacity{CoreShare: 0.1, BytesPerSecond: 1_900_000}
		f.Schedule(simenv.DrawDuration(f.Random, 0, startSpread), func() { f.Restart(node) })
	}
	f.SlowDown(slowdown.Slowdown{PausedShare: 0.3, MaxPause: 200 * time.Millisecond, SyncDelay: 100 * time.Millisecond}, timeout, nodes[:len(nodes)/3]...)
	f.SlowDown(slowdown.Slowdown{SyncDelay: *coldStartSyncDelay}, timeout, nodes...)
	leaderTimes, rotationTimes, readyTimes := map[int]time.Duration{}, map[int]time.Duration{}, map[int]time.Duration{}
	recordFirstTime := func(times map[int]time.Duration, key int, hasHappened bool) {
		if times[key] == 0 && hasHappened {
			times[key] = f.Now()
		}
	}
	for (len(readyTimes) < len(nodes) || len(rotationTimes) <= f.Config.ShardCount) && f.Now() < timeout && f.GetFailure() == nil {
		f.RunFor(250 * time.Millisecond)
		for shard := range f.Config.ShardCount + 1 {
			epoch := f.GetShardProgress(wire.ShardID(shard)).AppliedEpoch
			recordFirstTime(leaderTimes, shard, epoch > 0)
			recordFirstTime(rotationTimes, shard, epoch > 1)
		}
		for _, node := range nodes {
			recordFirstTime(readyTimes, int(node), readyTimes[int(node)] == 0 && f.GetNode(node) != nil && f.GetNode(node).GetNodeStatus().IsReady)
		}
	}
	describeTimes := func(times map[int]time.Duration) string {
		sorted := append(slices.Sorted(maps.Values(times)), 0)
		return fmt.Sprintf("%d with median %v and maximum %v", len(times), sorted[len(times)/2], slices.Max(sorted))
	}
	t.Logf("first commits: %s; rotations: %s; ready nodes: %s; %+v", describeTimes(leaderTimes), describeTimes(rotationTimes), describeTimes(readyTimes), f.GetCounters())
	f.require(len(readyTimes) == len(nodes) && slices.Max(slices.Collect(maps.Values(readyTimes))) < 30*time.Second, "a node was not ready within 30 s")
}

func newWholeClusterGroupConfig() sim.Config {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 37, 37
	return config
}

// restartAllOnSlowDisks also ends the freeze of the layout.
func (f *fixture) restartAllOnSlowDisks() {
	f.Crash(f.ListNodes()...)
	f.SlowDown(slowdown.Slowdown{SyncDelay: 700 * time.Millisecond}, time.Hour, f.ListNodes()...)
	f.Restart(f.ListNodes()...)
}

// An election on these disks takes longer than the interval at which some member of the group repeats its recovery.
func TestLargeGroupElectsALeaderOnSlowDisksAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, newWholeClusterGroupConfig(), 4, func(f *fixture) {
		f.restartAllOnSlowDisks()
		// The recovered group itself must save the write. The next test covers its successors.
		f.SetLayoutFrozen(true)
		before := f.GetCounters()
		f.RunFor(40 * time.Second)
		_, err := f.Attempt(0, f.NewPut(0, inlineSize))
		recoveryCount, memberCount := int(f.GetCounters().Recoveries-before.Recoveries), 2*f.Config.NodeCount
		f.require(err == nil && recoveryCount == memberCount, "after %d recoveries of %d members, a write returned %v", recoveryCount, memberCount, err)
	})
}

// The group rotates again as soon as it can, and the writes span several rotations.
func TestRotatingGroupSavesWritesOnSlowDisksAfterAPowerLoss(t *testing.T) {
	const writeCount, interval = 40, time.Second / 2
	f := startFixture(t, newWholeClusterGroupConfig())
	f.restartAllOnSlowDisks()
	epoch := f.getEpoch()
	f.RunFor(40 * time.Second)
	f.require(f.getEpoch() > epoch, "the group has not left epoch %d", epoch)
	var attempts []*future[api.WriteResult]
	for range writeCount {
		attempts = append(attempts, f.startAttempt(0, f.NewPut(0, inlineSize)))
		f.RunFor(interval)
	}
	var violation error
	savedCount := 0
	for _, attempt := range attempts {
		if _, err := attempt.wait(f); err == nil {
			savedCount++
		} else {
			violation = err
		}
	}
	f.require(savedCount > 0, "none of %d writes was saved: %v", writeCount, violation)
	t.Logf("%d of %d writes were saved", savedCount, writeCount)
	knownbug.ExpectFailure(t, "bug-rotation-exceeds-write-timeout", violation)
}
