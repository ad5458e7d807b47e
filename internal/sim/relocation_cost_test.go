package sim_test

import (
	"flag"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	relocationCostNodeCount = flag.Int("relocation-cost.nodes", 520, "the cluster size of TestPeriodicRelocationOfALargeClusterIsCheap")
	relocationCostDuration  = flag.Duration("relocation-cost.duration", 40*time.Second, "the measured period of that test")
)

// One shard relocates as many pages a second as each does with 200 million keys on 4,096 nodes. See journal/datagrams.md.
func TestPeriodicRelocationOfALargeClusterIsCheap(t *testing.T) {
	t.Parallel()
	const keyCount, period, burstWindow = 2800, 2 * time.Minute, 10 * time.Millisecond
	content := make(rankedContent, keyCount)
	for position := range content {
		content[position] = firstScaleKey + history.KeyIndex(position)
	}
	nodeCount, run := *relocationCostNodeCount, &costRun{contents: []rankedContent{content}}
	f := newFixture(t, sim.Config{
		Seed: 1, NodeCount: nodeCount, ShardCount: 1, Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: period},
		GetInitialRecords: func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
			return run.buildRecords(t, genesis, placement.GetGroupSize(nodeCount, 1))
		},
	})
	f.MaxEventCount = math.MaxInt
	// The first deletions follow the first relocations by the default retention for survivors.
	const survivorRetention = 2 * time.Minute
	f.RunFor(survivorRetention + period/4 + *relocationCostDuration/2)
	type window struct {
		sender wire.NodeID
		index  time.Duration
	}
	counter, putCounts, immediateCount, copyCount := newDatagramCounter(f), map[window]int{}, 0, 0
	f.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		if describeMessageKind(sent.Payload) == "PutRequest" {
			putCounts[window{sent.From, f.Now() / burstWindow}]++
			envelope, _ := wire.DecodeMessage(sent.Payload)
			if request, isSingle := envelope.Body.(*wire.PutRequest); isSingle && len(request.Data) == objectValueSize {
				if copyCount++; request.SyncDelayMillis <= 1 {
					immediateCount++
				}
			}
		}
		return counter.countMessage(sent)
	}
	before := f.GetCounters().Relocations
	f.RunFor(*relocationCostDuration)
	pageCount, maxBurst := int(f.GetCounters().Relocations-before), slices.Max(slices.Collect(maps.Values(putCounts)))
	f.require(pageCount >= 10, "%d pages were relocated, expected at least 10", pageCount)
	notices := counter.kinds["DeleteNotice"].datagramCount / pageCount
	t.Logf("%d pages, at most %d puts in %v, %d of %d with an immediate sync, %d notices of deletions a page\n%s",
		pageCount, maxBurst, burstWindow, immediateCount, copyCount, notices, counter.describeTotals(pageCount))
	f.require(maxBurst <= 150, "a node sent %d puts within %v, expected at most 150", maxBurst, burstWindow)
	f.require(10*immediateCount <= copyCount, "%d of %d copies needed a sync of their own", immediateCount, copyCount)
	f.require(notices > 0 && 2*notices <= nodeCount, "a page cost %d notices of deletions, expected 1 to %d", notices, nodeCount/2)
}
