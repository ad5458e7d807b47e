package sim_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	costNodeCount     = flag.Int("cost.nodes", 0, "run TestMeasureDatagrams and TestShardWithMostWritesStaysWithinLoadRatio with this node count")
	costModelledCount = flag.Int("cost.modelled-nodes", 0, "give each shard the group size and the load that it has in a cluster of this size")
	costKeyCount      = flag.Int("cost.keys", 100_000, "the number of keys of the modelled cluster")
	costStoredCount   = flag.Int("cost.stored", 200_000, "the limit on the keys that one shard stores")
	costSecondCount   = flag.Int("cost.seconds", 20, "the virtual duration of the attack")
	costIsSlow        = flag.Bool("cost.slow", false, "pause a third of the nodes for 30% of the time")
	costClockError    = flag.Duration("cost.clock-error", 0, "the limit on the random error of each wall clock")
	costJitter        = flag.Duration("cost.jitter", 0, "the limit on a further random delay of each round trip")
	costRoundTrip     = flag.Duration("cost.round-trip", time.Millisecond, "the round trip between nodes")
)

// datagramCounter counts the datagrams that the transport would send, by the kind of their first message.
type datagramCounter struct {
	getTime func() time.Duration
	kinds   map[string]*datagramTotals
	// freeSizes holds, by receiver, the room in the last datagram of the event batch that sender ended at sentAt.
	freeSizes map[wire.NodeID]int
	sender    wire.NodeID
	sentAt    time.Duration
}

type datagramTotals struct{ messageCount, datagramCount, byteCount int }

func newDatagramCounter(f *fixture) *datagramCounter {
	c := &datagramCounter{getTime: f.Now, kinds: map[string]*datagramTotals{}, freeSizes: map[wire.NodeID]int{}}
	f.Network.Filter = c.countMessage
	return c
}

func describeMessageKind(payload []byte) string {
	envelope, _ := wire.DecodeMessage(payload)
	switch body := envelope.Body.(type) {
	case *wire.RaftMessage:
		return pb.MessageType(body.Type).String()
	case *wire.Bundle:
		return describeMessageKind(body.Payloads[0])
	case *wire.GetReply:
		if len(payload) > 2*objectValueSize {
			return "GetReply of a page"
		}
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", envelope.Body), "*wire.")
}

func (c *datagramCounter) countMessage(sent simenv.Message) simenv.Verdict {
	const datagramCapacity = 1420
	if now := c.getTime(); sent.From != c.sender || now != c.sentAt {
		c.sender, c.sentAt = sent.From, now
		clear(c.freeSizes)
	}
	name := describeMessageKind(sent.Payload)
	if c.kinds[name] == nil {
		c.kinds[name] = new(datagramTotals)
	}
	totals := c.kinds[name]
	totals.messageCount, totals.byteCount = totals.messageCount+1, totals.byteCount+len(sent.Payload)
	for fragment := range slices.Chunk(sent.Payload, env.FragmentSize) {
		if c.freeSizes[sent.To] < len(fragment) {
			c.freeSizes[sent.To] = datagramCapacity
			totals.datagramCount++
		}
		c.freeSizes[sent.To] -= len(fragment)
	}
	return simenv.Deliver
}

// describeTotals lists the kinds with at least 0.02 datagrams for each of readCount reads, most frequent first.
func (c *datagramCounter) describeTotals(readCount int) string {
	var sum datagramTotals
	var lines []string
	describe := func(name string, totals datagramTotals) string {
		reads := float64(readCount)
		return fmt.Sprintf("%24s: %5.2f datagrams, %5.2f messages, %4.0f bytes", name,
			float64(totals.datagramCount)/reads, float64(totals.messageCount)/reads, float64(totals.byteCount)/reads)
	}
	for _, name := range slices.SortedFunc(maps.Keys(c.kinds), func(first, second string) int {
		return cmp.Or(c.kinds[second].datagramCount-c.kinds[first].datagramCount, cmp.Compare(first, second))
	}) {
		totals := *c.kinds[name]
		sum = datagramTotals{sum.messageCount + totals.messageCount, sum.datagramCount + totals.datagramCount, sum.byteCount + totals.byteCount}
		if 50*totals.datagramCount >= readCount {
			lines = append(lines, describe(name, totals))
		}
	}
	return describe("a read", sum) + "\n" + strings.Join(lines, "\n")
}

// rankedContent is the keys of one shard, from the most read to the least. To save memory, only the first denseKeyCount
// and then each sparseStride-th have a value in the p-store, and only those are read.
type rankedContent []history.KeyIndex

const denseKeyCount, sparseStride = 20_000, 16

func (c rankedContent) GetCount() int              { return len(c) }
func (c rankedContent) GetKey(position int) string { return sim.GetKeyName(c[position]) }

func (c rankedContent) GetValueSize(position int) int {
	if position < denseKeyCount || position%sparseStride == 0 {
		return objectValueSize
	}
	return recentValueSize
}

func (c rankedContent) GetValue(position int) []byte { return make([]byte, c.GetValueSize(position)) }

func (c rankedContent) getKeyOfRank(rank int) history.KeyIndex {
	if rank < denseKeyCount || len(c) <= denseKeyCount {
		return c[rank%len(c)]
	}
	return c[denseKeyCount+rank%(len(c)-denseKeyCount)/sparseStride*sparseStride]
}

// costRun has some shards of a modelled cluster, and as many nodes for each.
type costRun struct {
	*fixture
	contents           []rankedContent
	zipf               keyspace.Zipf
	modelledShardCount int
	apps               []readerApp
	// hotShare is the share of the reads and writes that go to uniform keys of one shard.
	hotShare float64
}

// costProfile has the values of the flags with similar names.
type costProfile struct {
	nodeCount, modelledNodeCount, keyCount, storedKeyCount int
	roundTrip                                              time.Duration
	seed                                                   uint64
}

func startCostRun(t *testing.T, profile costProfile) *costRun {
	return startCostRunInFormat(t, profile, 0)
}

// startCostRunInFormat starts a cluster whose upgrade is not finalized if format is zero.
func startCostRunInFormat(t *testing.T, profile costProfile, format wire.Format) *costRun {
	modelledCount := cmp.Or(profile.modelledNodeCount, profile.nodeCount)
	r := &costRun{zipf: keyspace.NewZipf(profile.keyCount, 0.99), modelledShardCount: placement.GetShardCount(modelledCount)}
	r.contents = make([]rankedContent, r.modelledShardCount*profile.nodeCount/modelledCount)
	storedCount := min(profile.keyCount/r.modelledShardCount, profile.storedKeyCount)
	for key := range history.KeyIndex(storedCount * len(r.contents) * 21 / 20) {
		content := &r.contents[wire.GetShard(sim.GetKeyName(firstScaleKey+key), len(r.contents))-1]
		*content = append(*content, firstScaleKey+key)
	}
	config := sim.Config{
		Seed: profile.seed, NodeCount: profile.nodeCount, ShardCount: len(r.contents), CacheSize: 16 << 20,
		Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour, Format: format},
	}
	config.Tuning.GroupSize = placement.GetGroupSize(modelledCount, r.modelledShardCount)
	config.GetInitialRecords = func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
		return r.buildRecords(t, genesis, config.Tuning.GroupSize)
	}
	r.fixture = &fixture{t: t, Cluster: sim.NewCluster(config)}
	r.MaxEventCount, r.Network.Conditions.Latency = math.MaxInt, simenv.Latency{Min: profile.roundTrip / 4, Max: profile.roundTrip * 3 / 4}
	if limit := *costClockError; limit > 0 {
		for _, node := range r.ListNodes() {
			r.GetMachine(node).ClockOffset = simenv.DrawDuration(r.Random, 0, 2*limit) - limit
		}
	}
	r.RunFor(15 * time.Second)
	r.limitCapacity()
	r.apps = r.createReaderApps()
	return r
}

func (r *costRun) buildRecords(t *testing.T, genesis *wire.Genesis, groupSize int) map[wire.NodeID][]env.Mutation {
	records, nodes := map[wire.NodeID][]env.Mutation{}, []wire.NodeID(nil)
	for _, node := range genesis.Nodes {
		nodes = append(nodes, node.ID)
	}
	layout := core.NewInitialLayout(genesis, genesis.CreatedAt, nodes)
	layout.SetGroupSize(groupSize)
	for offset, content := range r.contents {
		err := layout.BuildShard(wire.ShardID(offset+1), content, func(node wire.NodeID, mutations []env.Mutation) error {
			records[node] = append(records[node], mutations...)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return records
}

// drawKey deals the ranks to the modelled shards in turn. The simulated shards are spread evenly among those.
func (r *costRun) drawKey() history.KeyIndex {
	if r.hotShare > 0 && r.Random.Float64() < r.hotShare {
		return r.contents[0].getKeyOfRank(r.Random.IntN(denseKeyCount))
	}
	for stride := r.modelledShardCount / len(r.contents); ; {
		rank := r.zipf.DrawRank(r.Random)
		if modelledShard := rank % r.modelledShardCount; modelledShard%stride == stride/3 {
			return r.contents[modelledShard/stride].getKeyOfRank(rank / r.modelledShardCount)
		}
	}
}

// runReads returns the latencies of the reads, and of their attempts that unblocked nodes admitted.
func (r *costRun) runReads(duration time.Duration) (reads, attempts appLoad) {
	startedCount := 0
	recordAttempt := func(node wire.NodeID) func(api.ReadResult, error) {
		startedAt := r.Now()
		return func(_ api.ReadResult, err error) {
			if err == nil {
				attempts = append(attempts, r.Now()-startedAt)
			} else if errors.Is(err, api.ErrUnavailable) && r.GetMachine(node).LossRate == 0 {
				attempts = append(attempts, appTimeout)
			}
		}
	}
	for endsAt := r.Now() + duration; r.Now() < endsAt && r.GetFailure() == nil; r.RunFor(time.Second / time.Duration(normalReadRate*r.Config.NodeCount)) {
		startedCount++
		r.sendAppRead(&r.apps[r.Random.IntN(len(r.apps))], appRead{key: sim.GetKeyName(r.drawKey()), onAttempt: recordAttempt}, func(latency time.Duration) {
			reads = append(reads, latency)
		})
	}
	r.waitUntil("the last read", func() bool { return len(reads) == startedCount })
	return slices.Sorted(slices.Values(reads)), slices.Sorted(slices.Values(attempts))
}

// measurePhase logs the datagrams and the latency of the reads of duration.
func (r *costRun) measurePhase(name string, duration time.Duration) {
	sumCPUTime := func() (cpuTime time.Duration) {
		for _, node := range r.ListNodes() {
			cpuTime += r.GetMachine(node).CPUTime
		}
		return cpuTime
	}
	counter := newDatagramCounter(r.fixture)
	startCPUTime := sumCPUTime()
	startCounts := r.countPeerRequests()
	reads, attempts := r.runReads(duration)
	cpuTime := sumCPUTime()
	r.require(r.GetFailure() == nil, "the cluster failed: %v", r.GetFailure())
	r.t.Logf("%s: median %v, %v, CPU %v a read, load ratio %.2f\n  attempts: %v\n%s", name, reads.getQuantile(0.5), reads,
		((cpuTime - startCPUTime) / time.Duration(len(reads))).Round(time.Microsecond), r.getLoadRatio(startCounts, len(reads)), attempts, counter.describeTotals(len(reads)))
}

// countPeerRequests returns the counter of each running process that is not blocked.
func (r *costRun) countPeerRequests() map[*core.Node]int {
	counts := map[*core.Node]int{}
	for _, id := range r.ListNodes() {
		if node := r.GetNode(id); node != nil && r.GetMachine(id).LossRate == 0 {
			counts[node] = int(node.GetNodeStatus().Counters.PeerRequests)
		}
	}
	return counts
}

// getLoadRatio returns A3 since startCounts, if readCount client requests were spread evenly.
func (r *costRun) getLoadRatio(startCounts map[*core.Node]int, readCount int) float64 {
	maxCount, totalCount, counts := 0, 0, r.countPeerRequests()
	for node, count := range counts {
		maxCount, totalCount = max(maxCount, count-startCounts[node]), totalCount+count-startCounts[node]
	}
	return float64(maxCount*len(counts)+readCount) / float64(totalCount+readCount)
}

// TestMeasureDatagrams prints the simulated figures of journal/datagrams.md. It has the load and the faults of scenarios/insider.yaml.
func TestMeasureDatagrams(t *testing.T) {
	if *costNodeCount == 0 {
		t.Skip("-cost.nodes is not set")
	}
	const downtime = 10 * time.Second
	r := startCostRun(t, costProfile{*costNodeCount, *costModelledCount, *costKeyCount, *costStoredCount, *costRoundTrip, *profileSeedFlag})
	nodes := r.ListNodes()
	r.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	blocked, healthy := nodes[:len(nodes)/10], nodes[len(nodes)/10:]
	r.Network.Conditions.Latency.Max += *costJitter / 2
	if *costIsSlow {
		r.SlowDown(slowdown.Slowdown{PausedShare: 0.3, MaxPause: 200 * time.Millisecond, SyncDelay: 100 * time.Millisecond}, time.Hour, healthy[:len(nodes)/3]...)
	}
	r.startDesignWrites(healthy, r.drawKey)
	r.runReads(10 * time.Second)
	r.measurePhase("normal", 5*time.Second)
	for _, node := range blocked {
		r.GetMachine(node).LossRate = 1
	}
	for slot, slotCount := 0, max(1, len(nodes)/50); slot < slotCount; slot++ {
		r.Schedule(downtime*time.Duration(slot)/time.Duration(slotCount), func() { r.startRollingCrashes(healthy, downtime, math.MaxInt64) })
	}
	r.measurePhase("onset", 5*time.Second)
	r.measurePhase("attack", time.Duration(*costSecondCount)*time.Second)
}

// One shard takes nine tenths of the reads and of the writes, from the instant at which 10% of the nodes are blocked.
func TestShardWithMostWritesStaysWithinLoadRatio(t *testing.T) {
	if *costNodeCount == 0 {
		t.Skip("-cost.nodes is not set")
	}
	for seed := uint64(1); seed <= 4; seed++ {
		r := startCostRun(t, costProfile{*costNodeCount, 0, *costKeyCount, *costStoredCount, *costRoundTrip, seed})
		nodes := r.ListNodes()
		r.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
		r.startDesignWrites(nodes[len(nodes)/10:], r.drawKey)
		r.runReads(3 * time.Second)
		r.hotShare = 0.9
		for _, node := range nodes[:len(nodes)/10] {
			r.GetMachine(node).LossRate = 1
		}
		startCounts := r.countPeerRequests()
		reads, _ := r.runReads(10 * time.Second)
		r.require(r.GetFailure() == nil && reads.countMisses() == 0, "seed %d: %v, with the failure %v, expected no miss", seed, reads, r.GetFailure())
		if ratio := r.getLoadRatio(startCounts, len(reads)); ratio > 4 {
			t.Errorf("seed %d: A3 is %.2f, expected at most 4", seed, ratio)
		}
	}
}
