package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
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
	scaleNodeCount      = flag.Int("scale-nodes", 0, "run TestScale with this many nodes")
	scaleFullShardCount = flag.Int("scale-full-shards", 8, "the shards of TestScale whose state has its full size, at about 1 GB each")
	scaleEpochDuration  = flag.Duration("scale-epoch", time.Minute, "the epoch of TestScale, which is idle for 3/4 of one at first")
	scaleLossRate       = flag.Float64("scale-loss", 0, "the share of all datagrams that TestScale loses")
	scalePhaseDuration  = flag.Duration("scale-phase", 3*time.Second, "the virtual duration of each phase of TestScale")
)

// These are the rates of 4,096 nodes with 150,000 reads/s and 5,000 writes/s. A full shard has half of the keys and results
// that it has with 200 million keys, except for the results of the hottest.
const (
	keysPerShard, resultsPerShard, hottestResultCount = 780_000, 22_000, 330_000
	readsPerNode, writesPerNode, floodFactor          = 36.62, 1.221, 25
)

// firstScaleKey gives all key names one length, so that they sort like their indexes.
const firstScaleKey = 1_000_000_000

// fillerContent fills the pages between the keys of the workload. An inline value is as large as a reference.
type fillerContent struct{ count, stride, offset int }

func (c fillerContent) GetCount() int { return c.count }
func (c fillerContent) GetKey(position int) string {
	return sim.GetKeyName(history.KeyIndex(firstScaleKey+position*c.stride+c.offset)) + "/filler-of-a-typical-length"
}
func (fillerContent) GetValueSize(int) int  { return 100 }
func (c fillerContent) GetValue(int) []byte { return make([]byte, c.GetValueSize(0)) }

// buildScaleRecords gives the full size to the shard of the hottest key, and to those after it.
func buildScaleRecords(t *testing.T, genesis *wire.Genesis, fullShardCount int) map[wire.NodeID][]env.Mutation {
	records := map[wire.NodeID][]env.Mutation{}
	for _, node := range genesis.Nodes {
		records[node.ID] = nil
	}
	layout, shardCount := core.NewInitialLayout(genesis, genesis.CreatedAt, slices.Collect(maps.Keys(records))), genesis.ShardCount
	for offset := range shardCount {
		keyCount, resultCount := 1000, 0
		if offset == 0 && fullShardCount > 0 {
			keyCount, resultCount = keysPerShard, hottestResultCount
		} else if offset < fullShardCount {
			keyCount, resultCount = keysPerShard, resultsPerShard
		}
		content := fillerContent{keyCount, keysPerShard * shardCount / keyCount, offset}
		layout.EditState = func(snapshot *wire.State) {
			snapshot.Results = drawResults(genesis, resultCount)
			random := simenv.NewRandom(1, 1)
			for size := 0; resultCount > 0 && size < int(index.GetRecentBudget(float64(len(snapshot.Pages)))); {
				record := wire.Record{Key: content.GetKey(random.IntN(keyCount)), Version: snapshot.Metadata.Version, Inline: content.GetValue(0)}
				snapshot.Recent, size = append(snapshot.Recent, record), size+page.GetRecordSize(&record)
			}
		}
		err := layout.BuildShard(wire.ShardID((int(wire.GetShard(sim.GetKeyName(firstScaleKey), shardCount))-1+offset)%shardCount+1), content,
			func(node wire.NodeID, mutations []env.Mutation) error {
				records[node] = append(records[node], mutations...)
				return nil
			})
		if err != nil {
			t.Fatal(err)
		}
	}
	return records
}

// scalePhase is a period of load. Clients make one attempt, through a node that is not attacked.
type scalePhase struct {
	*fixture
	healthy                         []wire.NodeID
	readLatencies, writeLatencies   []time.Duration
	readErrorCount, writeErrorCount int
	// traffic is indexed by the kind byte of a message.
	traffic [256]struct {
		name                    string
		messageCount, byteCount int
		receivedCounts          []int
	}
}

// drawKey draws from a Zipf distribution with exponent 1, and scatters the ranks over the keys.
func (p *scalePhase) drawKey() history.KeyIndex {
	const multiplier = 2_654_435_761
	keyCount := uint64(keysPerShard * p.Config.ShardCount)
	rank := uint64(math.Pow(float64(2*keyCount), p.Random.Float64())-1) / 2
	return history.KeyIndex(firstScaleKey + rank*multiplier%keyCount)
}

// startLoad calls start for random nodes, as a Poisson process that ends with the phase.
func (p *scalePhase) startLoad(nodes []wire.NodeID, rate float64, start func(wire.NodeID)) {
	endAt := p.Now() + *scalePhaseDuration
	var startNext func()
	startNext = func() {
		if len(nodes) > 0 && p.Now() < endAt {
			start(nodes[p.Random.IntN(len(nodes))])
			p.Schedule(time.Duration(p.Random.ExpFloat64()/rate*float64(time.Second)), startNext)
		}
	}
	startNext()
}

func newOutcomeRecorder[Result any](p *scalePhase, latencies *[]time.Duration, errorCount *int) func(Result, error) {
	startedAt := p.Now()
	return func(_ Result, err error) {
		if *latencies = append(*latencies, p.Now()-startedAt); err != nil {
			*errorCount++
		}
	}
}

func (p *scalePhase) countMessage(sent simenv.Message) simenv.Verdict {
	kind := &p.traffic[sent.Payload[1]]
	if kind.name == "" {
		envelope, _ := wire.DecodeMessage(sent.Payload)
		kind.name, kind.receivedCounts = fmt.Sprintf("%T", envelope.Body), make([]int, p.Config.NodeCount)
	}
	kind.receivedCounts[sent.To]++
	kind.messageCount, kind.byteCount = kind.messageCount+1, kind.byteCount+len(sent.Payload)
	return simenv.Deliver
}

// getTotals returns each counter of each healthy node.
func (p *scalePhase) getTotals() map[string][]float64 {
	totals := map[string][]float64{}
	for _, node := range p.healthy {
		counters, machine := p.GetNode(node).GetNodeStatus().Counters, p.GetMachine(node)
		for name, value := range map[string]float64{
			"peer requests": float64(counters.PeerRequests), "maintenance KB": float64(counters.MaintenanceBytes) / 1000,
			"received KB": float64(counters.InboundBytes) / 1000, "sent KB": float64(machine.SentByteCount) / 1000, "CPU ms": machine.CPUTime.Seconds() * 1000,
		} {
			totals[name] = append(totals[name], value)
		}
	}
	return totals
}

// runScalePhase logs the figures of a phase, and returns the mean rate of peer requests at the healthy nodes.
func runScalePhase(f *fixture, name string, healthy, flooded []wire.NodeID) float64 {
	p, nodeCount, seconds := &scalePhase{fixture: f, healthy: healthy}, float64(f.Config.NodeCount), scalePhaseDuration.Seconds()
	f.Network.Filter = p.countMessage
	p.startLoad(healthy, readsPerNode*nodeCount, func(node wire.NodeID) {
		f.StartGet(node, p.drawKey(), api.ReadRequest{}, newOutcomeRecorder[api.ReadResult](p, &p.readLatencies, &p.readErrorCount))
	})
	p.startLoad(healthy, writesPerNode*nodeCount, func(node wire.NodeID) {
		f.StartAttempt(node, f.NewPut(p.drawKey(), 1024), newOutcomeRecorder[api.WriteResult](p, &p.writeLatencies, &p.writeErrorCount))
	})
	p.startLoad(flooded, floodFactor*readsPerNode*float64(len(flooded)), func(node wire.NodeID) {
		request := api.ReadRequest{Key: sim.GetKeyName(p.drawKey()) + strconv.Itoa(f.Random.Int())}
		f.GetMachine(node).Submit(func() { f.GetNode(node).Read(request, ignoreResult) })
	})
	before, meanRates := p.getTotals(), map[string]float64{}
	f.RunFor(*scalePhaseDuration)
	f.require(f.GetFailure() == nil, "the %s phase failed", name)

	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	f.t.Logf("%s: heap of %d MiB, totals %+v", name, memory.HeapAlloc>>20, f.GetCounters())
	p.checkOutcomes("reads", p.readLatencies, p.readErrorCount, 0.001)
	p.checkOutcomes("writes", p.writeLatencies, p.writeErrorCount, 0.01)
	after := p.getTotals()
	for _, counter := range slices.Sorted(maps.Keys(after)) {
		maxRate, busiest := 0.0, healthy[0]
		for node, total := range after[counter] {
			rate := (total - before[counter][node]) / seconds
			if meanRates[counter] += rate / float64(len(healthy)); rate > maxRate {
				maxRate, busiest = rate, healthy[node]
			}
		}
		f.t.Logf("  %s/s: mean %.0f, maximum %.0f at a node that received %v", counter, meanRates[counter], maxRate, p.listFrequentMessages(busiest, *scalePhaseDuration))
	}
	p.logTraffic(*scalePhaseDuration)
	return meanRates["peer requests"]
}

func (p *scalePhase) listFrequentMessages(receiver wire.NodeID, duration time.Duration) (rates []string) {
	for _, kind := range p.traffic {
		if kind.name == "" {
			continue
		}
		if rate := float64(kind.receivedCounts[receiver]) / duration.Seconds(); rate > 40 {
			rates = append(rates, fmt.Sprintf("%s=%.0f/s", kind.name, rate))
		}
	}
	return rates
}

func (p *scalePhase) logTraffic(duration time.Duration) {
	nodeSeconds := duration.Seconds() * float64(p.Config.NodeCount)
	for _, kind := range p.traffic {
		if messageRate, byteRate := float64(kind.messageCount)/nodeSeconds, float64(kind.byteCount)/nodeSeconds; messageRate > 5 || byteRate > 2000 {
			p.t.Logf("  %s: %.1f/s and %.1f KB/s a node", kind.name, messageRate, byteRate/1000)
		}
	}
}

func (p *scalePhase) checkOutcomes(name string, latencies []time.Duration, errorCount int, maxErrorShare float64) {
	count := len(latencies)
	slices.Sort(latencies)
	p.t.Logf("  %d %s, %d errors, median %v, p99.9 %v, maximum %v", count, name, errorCount, latencies[count/2], latencies[count*999/1000], latencies[count-1])
	if float64(errorCount) > maxErrorShare*float64(count) {
		p.t.Errorf("the share of failed %s exceeds %v", name, maxErrorShare)
	}
}

// Each node has a quarter of a core and 100 Mbit/s. The load starts as the second rotations become due.
func TestScale(t *testing.T) {
	if *scaleNodeCount == 0 {
		t.Skip("-scale-nodes is not set")
	}
	f := newFixture(t, sim.Config{
		Seed: 1, NodeCount: *scaleNodeCount, ShardCount: placement.GetShardCount(*scaleNodeCount), CacheSize: 4 << 20,
		Settings: wire.Settings{EpochDuration: *scaleEpochDuration, RelocationPeriod: 24 * time.Hour},
		GetInitialRecords: func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
			return buildScaleRecords(t, genesis, *scaleFullShardCount)
		},
	})
	f.MaxEventCount, f.Network.Conditions.LossRate = math.MaxInt, *scaleLossRate
	nodes := f.ListNodes()
	f.limitCapacity()
	t.Log("start-up:")
	startup, idleDuration := &scalePhase{fixture: f}, *scaleEpochDuration*3/4
	f.Network.Filter = startup.countMessage
	f.RunFor(idleDuration)
	startup.logTraffic(idleDuration)
	f.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	attacked, healthy := nodes[:len(nodes)/10], nodes[len(nodes)/10:]
	runScalePhase(f, "cold start", healthy, nil)
	normalRate := runScalePhase(f, "normal", healthy, nil)
	for _, node := range attacked {
		f.GetMachine(node).LossRate = 1
	}
	blockedRate := runScalePhase(f, "blocked", healthy, nil)
	for position, node := range attacked {
		f.GetMachine(node).LossRate = float64(position%2) * (0.4 + f.Random.Float64()/2)
	}
	if ratio := max(blockedRate, runScalePhase(f, "flooded", healthy, attacked)) / normalRate; ratio > 1.5 {
		t.Errorf("an attack multiplied the peer requests by %.2f, expected at most 1.5", ratio)
	}
}
