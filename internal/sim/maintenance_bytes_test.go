package sim_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/cli/plan"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	maintenanceWriteRate = flag.Float64("maintenance-writes", 0, "run TestMaintenanceBytes for this many writes a second in the whole cluster")
	maintenanceNodeCount = flag.Int("maintenance-nodes", 4096, "the node count of TestMaintenanceBytes")
	maintenanceKeyCount  = flag.Int64("maintenance-keys", 200e6, "the key count of TestMaintenanceBytes")
	maintenanceIsZipf    = flag.Bool("maintenance-zipf", false, "draw the keys of TestMaintenanceBytes from a Zipf distribution, and not uniformly")
)

// articleContent has keys of 64 bytes: a path, a number and random letters. An inline value is as large as a reference.
type articleContent struct {
	fillerContent
	shardCount int
}

func (c articleContent) GetKey(position int) string {
	key, random := fmt.Appendf(nil, "example.org/articles/2030/%010d/", position*c.shardCount), rand.NewPCG(1, uint64(position))
	for len(key) < 64 {
		key = append(key, byte('a'+random.Uint64()%26))
	}
	return string(key)
}

// maintenanceCounter adds up the maintenance payload of a shard, with the references of a larger cluster.
type maintenanceCounter struct {
	// reference has the holders of the larger cluster, whose IDs need more bits.
	reference wire.Reference
	leader    wire.NodeID

	rotationByteCount, pageByteCount, otherByteCount int
	// leaderByteCount is the part of otherByteCount that the leader receives, apart from copies.
	leaderByteCount int
}

func newUniformHolders(nodeCount, copyCount int) wire.Holders {
	return wire.NewHolders(slices.Repeat([]wire.NodeID{wire.NodeID(nodeCount - 1)}, copyCount))
}

func newMaintenanceCounter(nodeCount, copyCount int) *maintenanceCounter {
	return &maintenanceCounter{reference: wire.Reference{Size: 1000, Holders: newUniformHolders(nodeCount, copyCount), Epoch: 1 << 10, PlacedAt: 1 << 40}}
}

// getHolderSizeIncrease returns the bytes that the larger cluster adds to a reference of simulatedNodeCount nodes.
func (c *maintenanceCounter) getHolderSizeIncrease(simulatedNodeCount int) int {
	simulated := newUniformHolders(simulatedNodeCount, len(c.reference.Holders.GetNodes()))
	return int(c.reference.Holders.GetLayout().GetPackedSize()) - int(simulated.GetLayout().GetPackedSize())
}

func (c *maintenanceCounter) countPayload(receiver wire.NodeID, payload []byte) {
	envelope, _ := wire.DecodeMessage(payload)
	switch body := envelope.Body.(type) {
	case *wire.StateReply, *wire.FollowReply:
		c.rotationByteCount += len(payload)
	case *wire.Bundle:
		for _, bundled := range body.Payloads {
			c.countPayload(receiver, bundled)
		}
	case *wire.PutRequest:
		c.countObject(payload, body.Data)
	case *wire.GetReply:
		c.countObject(payload, body.Data)
	default:
		if envelope.Class == wire.ClassMaintenance {
			if c.otherByteCount += len(payload); receiver == c.leader {
				c.leaderByteCount += len(payload)
			}
		}
	}
}

// countObject counts a page as if each of its records had c.reference.
func (c *maintenanceCounter) countObject(payload, object []byte) {
	records, err := page.Data(object).DecodeRecords()
	if err != nil || len(records) == 0 {
		c.otherByteCount += len(payload)
		return
	}
	for index := range records {
		records[index].Inline, records[index].Value = nil, &c.reference
	}
	c.pageByteCount += len(payload) - len(object) + len(page.Encode(records))
}

// One shard of the cluster runs on 128 nodes, at its full size and rate. It checks the traffic that "shiftkv plan" predicts.
func TestMaintenanceBytes(t *testing.T) {
	const valueSize, warmUpWriteCount, measuredEpochCount = 1000, 80_000, 4
	if *maintenanceWriteRate == 0 {
		t.Skip("-maintenance-writes is not set")
	}
	predicted, err := plan.Calculate(plan.Input{
		NodeCount: *maintenanceNodeCount, ZoneCount: 1, KeyCount: *maintenanceKeyCount, KeySize: 64, ValueSize: valueSize, WriteRate: *maintenanceWriteRate,
		EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour,
	})
	if err != nil {
		t.Fatal(err)
	}
	resources, shardCount := predicted.Resources, placement.GetShardCount(*maintenanceNodeCount)
	content := articleContent{fillerContent{count: int(resources.KeysPerShard)}, shardCount}
	f := newFixture(t, sim.Config{
		Seed: 1, NodeCount: 128, ShardCount: 1, Tuning: core.Tuning{GroupSize: predicted.Sizes.GroupSize},
		Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour, IsRelocationPaused: true},
		GetInitialRecords: func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
			records, layout := map[wire.NodeID][]env.Mutation{}, core.NewInitialLayout(genesis, genesis.CreatedAt, wire.ListNodeIDs(genesis.Nodes))
			layout.SetGroupSize(predicted.Sizes.GroupSize)
			layout.EditState = func(snapshot *wire.State) {
				snapshot.Results = drawResults(genesis, int(resources.ShardWriteRate*index.DefaultResultRetention.Seconds()))
			}
			if err := layout.BuildShard(dataShard, content, func(node wire.NodeID, mutations []env.Mutation) error {
				records[node] = append(records[node], mutations...)
				return nil
			}); err != nil {
				t.Fatal(err)
			}
			return records
		},
	})
	f.MaxEventCount = math.MaxInt
	f.RunFor(20 * time.Second)
	var startWrite func()
	startWrite = func() {
		position := f.Random.IntN(content.count)
		if *maintenanceIsZipf {
			position = int(math.Pow(float64(2*content.count), f.Random.Float64())-1) / 2 * 2_654_435_761 % content.count
		}
		request := f.NewPut(0, valueSize).Request
		request.Key = content.GetKey(position)
		sim.StartCall(f.Cluster, wire.NodeID(f.Random.IntN(f.Config.NodeCount)), func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) },
			func(_ api.WriteResult, err error) { f.require(err == nil, "a write failed: %v", err) })
		f.Schedule(time.Duration(f.Random.ExpFloat64()/resources.ShardWriteRate*float64(time.Second)), startWrite)
	}
	startWrite()
	f.RunFor(time.Duration(warmUpWriteCount / resources.ShardWriteRate * float64(time.Second)))

	counter := newMaintenanceCounter(*maintenanceNodeCount, predicted.Sizes.CopyCount)
	// A member of two successive groups needs no copy. That is rare in the whole cluster, and common among 128 nodes.
	rotate := func() (newMemberCount int) {
		previous := f.GetNode(0).GetNodeStatus().Directory[dataShard]
		for f.getEpoch() == previous.Epoch && f.GetFailure() == nil {
			f.RunFor(time.Second)
			counter.leader = f.getLeader()
		}
		f.RunFor(10 * time.Second)
		return len(excludeNodes(f.GetNode(0).GetNodeStatus().Directory[dataShard].Members, previous.Members...))
	}
	rotate()
	startedAt := f.Now()
	f.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		counter.countPayload(sent.To, sent.Payload)
		return simenv.Deliver
	}
	copyCount := 0
	for range measuredEpochCount {
		copyCount += rotate()
	}
	// A node of the whole cluster receives this share of one shard's traffic.
	share := float64(shardCount) / float64(*maintenanceNodeCount)
	status, seconds := f.getStatus(), (f.Now() - startedAt).Seconds()
	stateSize := float64(counter.rotationByteCount/copyCount + (status.PageCount+status.RecentCount)*counter.getHolderSizeIncrease(f.Config.NodeCount))
	rotationRate := share * stateSize * float64(predicted.Sizes.GroupSize) / time.Minute.Seconds()
	flushRate := share * float64(counter.pageByteCount+counter.otherByteCount) / seconds
	rate := rotationRate + flushRate + resources.RelocationBytesPerSecond
	t.Logf("KB/s at the mean node, simulated and planned: rotation %.0f and %.0f, flush %.0f and %.0f, with the planned relocation %.0f and %.0f",
		rotationRate/1000, resources.RotationBytesPerSecond/1000, flushRate/1000, resources.FlushBytesPerSecond/1000, rate/1000, resources.MaintenanceBytesPerSecond/1000)
	t.Logf("pages are %.0f KB/s of the flush; a leader receives %.0f KB/s of replies and proposals; a state has %.2f MB, with %d pages, %d recent records and %d results",
		share*float64(counter.pageByteCount)/seconds/1000, float64(counter.leaderByteCount)/seconds/1000, stateSize/1e6, status.PageCount, status.RecentCount, status.ResultCount)
	if ratio := rate / resources.MaintenanceBytesPerSecond; ratio > 1.1 || !*maintenanceIsZipf && ratio < 0.85 {
		t.Errorf("the traffic is %.2f times the planned one, expected at most 1.1, and for uniform writes at least 0.85", ratio)
	}
}
