package sim_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	refillNodeCount  = flag.Int("refill-nodes", 0, "run TestRefillCost with this many nodes")
	refillShardCount = flag.Int("refill-shards", 8, "the shard count of TestRefillCost")
	refillKeyCount   = flag.Int("refill-keys", 400_000, "the key count of TestRefillCost")
	refillLossRate   = flag.Float64("refill-loss", 1, "the share of datagrams that the blocked nodes of TestRefillCost lose")
	refillSpread     = flag.Duration("refill-spread", 3*time.Second, "TestRefillCost restarts the nodes at even intervals within this duration")
)

// objectContent is the keys of one shard, each with a value in the p-store.
type objectContent []string

func (c objectContent) GetCount() int              { return len(c) }
func (c objectContent) GetKey(position int) string { return c[position] }
func (objectContent) GetValueSize(int) int         { return objectSize }
func (objectContent) GetValue(int) []byte          { return objectValue }

var objectValue = make([]byte, objectSize)

// refillScenario restarts nodes with empty disks in a cluster that was created with its content.
type refillScenario struct {
	nodeCount, shardCount, keyCount int
	emptyCount, blockedCount        int
	restartSpread, epochDuration    time.Duration
}

type refillCost struct {
	pageCount, inspectionCount, inventoryCount, getCount int
	medianDuration, maxDuration                          time.Duration
	// maxMaintenanceBytes is what the busiest of the other nodes received until the last refill ended.
	maxMaintenanceBytes uint64
}

func (s refillScenario) buildRecords(t *testing.T, genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
	records, contents := map[wire.NodeID][]env.Mutation{}, make([]objectContent, s.shardCount+1)
	for key := range history.KeyIndex(s.keyCount) {
		name := sim.GetKeyName(firstScaleKey + key)
		shard := wire.GetShard(name, s.shardCount)
		contents[shard] = append(contents[shard], name)
	}
	var nodes []wire.NodeID
	for _, node := range genesis.Nodes {
		nodes = append(nodes, node.ID)
	}
	layout := core.NewInitialLayout(genesis, genesis.CreatedAt, nodes)
	for offset := range wire.ShardID(s.shardCount) {
		if err := layout.BuildShard(offset+1, contents[offset+1], func(node wire.NodeID, mutations []env.Mutation) error {
			records[node] = append(records[node], mutations...)
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	return records
}

// measureCost requires that each empty disk gets back exactly the copies that it had.
func (s refillScenario) measureCost(t *testing.T) (cost refillCost) {
	f := newFixture(t, sim.Config{
		Seed: 1, NodeCount: s.nodeCount, ShardCount: s.shardCount,
		Settings:          wire.Settings{EpochDuration: s.epochDuration, RelocationPeriod: 1000 * time.Hour, IsRelocationPaused: true},
		GetInitialRecords: func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation { return s.buildRecords(t, genesis) },
	})
	f.MaxEventCount = math.MaxInt
	f.RunFor(5 * time.Second)
	for offset := range wire.ShardID(s.shardCount) {
		status, err := f.GetShardStatus(0, offset+1)
		f.require(err == nil, "GetShardStatus: %v", err)
		cost.pageCount += status.PageCount
	}
	nodes := f.ListNodes()
	simenv.NewRandom(1, 1).Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	emptied, blocked, others := nodes[:s.emptyCount], nodes[s.emptyCount:][:s.blockedCount], nodes[s.emptyCount+s.blockedCount:]
	for _, node := range blocked {
		f.GetMachine(node).LossRate = *refillLossRate
	}
	f.Network.Filter = cost.newMessageCounter()
	expectedKeys, restartedAt, initialBytes := map[wire.NodeID][]string{}, map[wire.NodeID]time.Duration{}, map[wire.NodeID]uint64{}
	for _, node := range others {
		initialBytes[node] = f.GetNode(node).GetNodeStatus().Counters.MaintenanceBytes
	}
	for position, node := range emptied {
		expectedKeys[node] = f.SaveDiskImage(node).ListKeys(sim.ObjectKeyPrefix)
		f.Schedule(s.restartSpread*time.Duration(position)/time.Duration(len(emptied)), func() {
			restartedAt[node] = f.Now()
			f.restartWithEmptyDisks(node)
		})
	}
	var durations []time.Duration
	for deadline := f.Now() + 5*time.Minute; len(durations) < len(emptied); f.RunFor(100 * time.Millisecond) {
		f.require(f.Now() < deadline && f.GetFailure() == nil, "%d of %d nodes have refilled", len(durations), len(emptied))
		for _, node := range emptied {
			if startedAt, isRefilling := restartedAt[node]; isRefilling && f.GetNode(node).GetNodeStatus().IsReady {
				f.require(slices.Equal(f.SaveDiskImage(node).ListKeys(sim.ObjectKeyPrefix), expectedKeys[node]), "node %d has other copies than before", node)
				durations = append(durations, f.Now()-startedAt)
				delete(restartedAt, node)
			}
		}
	}
	slices.Sort(durations)
	cost.medianDuration, cost.maxDuration = durations[len(durations)/2].Round(100*time.Millisecond), slices.Max(durations).Round(100*time.Millisecond)
	for _, node := range others {
		cost.maxMaintenanceBytes = max(cost.maxMaintenanceBytes, f.GetNode(node).GetNodeStatus().Counters.MaintenanceBytes-initialBytes[node])
	}
	return cost
}

func (c *refillCost) newMessageCounter() simenv.Filter {
	getKind := func(body wire.Value) byte { return wire.EncodeMessage(wire.Envelope{Body: body})[1] }
	counts := map[byte]*int{
		getKind(new(wire.InspectPageRequest)): &c.inspectionCount, getKind(new(wire.InventoryRequest)): &c.inventoryCount, getKind(new(wire.GetRequest)): &c.getCount,
	}
	return func(sent simenv.Message) simenv.Verdict {
		if count := counts[sent.Payload[1]]; count != nil {
			*count++
		}
		return simenv.Deliver
	}
}

// TestRefillCost logs the cost of 1 to 9% of empty disks, without and with 10% of the nodes blocked.
func TestRefillCost(t *testing.T) {
	if *refillNodeCount == 0 {
		t.Skip("-refill-nodes is not set")
	}
	for _, emptyCount := range []int{1, 4, *refillNodeCount * 9 / 100} {
		for _, blockedCount := range []int{0, *refillNodeCount / 10} {
			t.Run(fmt.Sprintf("empty=%d/blocked=%d", emptyCount, blockedCount), func(t *testing.T) {
				scenario := refillScenario{*refillNodeCount, *refillShardCount, *refillKeyCount, emptyCount, blockedCount, *refillSpread, time.Minute}
				cost := scenario.measureCost(t)
				t.Logf("%s: %d pages, %d inspections, %d inventory requests, %d gets; ready after a median of %v and at most %v; the busiest other node received %d KB",
					t.Name(), cost.pageCount, cost.inspectionCount, cost.inventoryCount, cost.getCount, cost.medianDuration, cost.maxDuration, cost.maxMaintenanceBytes/1000)
			})
		}
	}
}

// The refills start at different times, and the shard rotates during them.
func TestRefillsShareTheirInspections(t *testing.T) {
	for _, blockedCount := range []int{0, 9} {
		t.Run(fmt.Sprintf("blocked=%d", blockedCount), func(t *testing.T) {
			t.Parallel()
			scenario := refillScenario{
				nodeCount: 96, shardCount: 1, keyCount: 40_000, emptyCount: 8, blockedCount: blockedCount, restartSpread: time.Second, epochDuration: 3 * time.Second,
			}
			if cost := scenario.measureCost(t); cost.inspectionCount > 3*cost.pageCount {
				t.Errorf("%d refills inspected %d pages %d times, expected at most 3 times each", scenario.emptyCount, cost.pageCount, cost.inspectionCount)
			}
		})
	}
}
