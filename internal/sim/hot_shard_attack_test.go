package sim_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	hotNodeCount     = flag.Int("hot.nodes", 0, "run TestHotShardWithAFullState with this node count and the default group size")
	hotSecondCount   = flag.Int("hot.seconds", loadWindowSeconds, "the virtual duration of the attack of TestHotShardWithAFullState")
	hotIsCold        = flag.Bool("hot.cold", false, "attack a shard without a popular key, from the start of a slot")
	hotEpochDuration = flag.Duration("hot.epoch", 20*time.Second, "the epoch of TestHotShardWithAFullState, whose attack starts after 17 s")
)

type hotShardAttack struct {
	name string
	// drawKey returns nil as the expected value of an absent key.
	drawKey func(*hotShardRun) (key string, expected []byte)
	// needsFlag skips the attack without -hot.nodes.
	needsFlag bool
	// loadRatioBug, unless empty, names the known bug by which the attack exceeds A3. No bug excuses a missed read.
	loadRatioBug string
}

var hotShardAttacks = []hotShardAttack{
	{name: "absent", drawKey: func(r *hotShardRun) (string, []byte) { return r.drawAbsentKey(r.Random.IntN(keysPerShard)) }},
	{name: "values", drawKey: func(r *hotShardRun) (string, []byte) {
		return r.getStoredKey(r.Random.IntN(keysPerShard/objectValueStride) * objectValueStride)
	}},
	{name: "recent", needsFlag: true, drawKey: func(r *hotShardRun) (string, []byte) {
		return r.getStoredKey(r.content.recentPositions[r.Random.IntN(len(r.content.recentPositions))])
	}},
	// The most-written key is in the first page.
	{name: "one-page", drawKey: func(r *hotShardRun) (string, []byte) { return r.drawAbsentKey(0) }},
	{name: "16-pages", needsFlag: true, drawKey: func(r *hotShardRun) (string, []byte) {
		return r.drawAbsentKey(r.Random.IntN(16) * (keysPerShard / 16))
	}},
	{name: "moving-page", drawKey: func(r *hotShardRun) (string, []byte) { return r.drawMovingKey(0) }},
	{name: "moving-range", loadRatioBug: "bug-moving-hot-range", drawKey: func(r *hotShardRun) (string, []byte) {
		const rangeKeyCount = 20_000
		return r.drawMovingKey(r.Random.IntN(rangeKeyCount))
	}},
}

// hotShardRun is a cluster at the design load, whose most-read shard has a full state.
type hotShardRun struct {
	*scalePhase
	content *hotShardContent
	apps    []readerApp
	// latencies is indexed by the kind of the read.
	latencies      map[string]appLoad
	pendingCount   int
	absentKeyCount int
	loggedCount    int
	// clientRequestCounts is indexed by node. So is mergedCounts, which counts all operations of a batch but the first.
	clientRequestCounts, mergedCounts []int
	// samples has the counters of the healthy nodes after each second.
	samples []map[string][]float64
}

// drawAbsentKey returns a key that no read has had, and that sorts directly after the one at position.
func (r *hotShardRun) drawAbsentKey(position int) (key string, expected []byte) {
	r.absentKeyCount++
	return r.content.completeKey(r.content.keys[position] + "/" + strconv.Itoa(r.absentKeyCount) + "-"), nil
}

// drawMovingKey is drawAbsentKey at offset from a position that changes every 100 ms.
func (r *hotShardRun) drawMovingKey(offset int) (key string, expected []byte) {
	const stride = 100_003
	return r.drawAbsentKey((int(r.Now()/(100*time.Millisecond))*stride + offset) % keysPerShard)
}

func (r *hotShardRun) getStoredKey(position int) (key string, expected []byte) {
	return r.content.keys[position], r.content.getCurrentValue(position)
}

// selectAttackedShard returns the shard of the most-read key of scalePhase.drawKey. With -hot.cold, it is another one.
func selectAttackedShard(shardCount int) (shard wire.ShardID) {
	isSeen := map[wire.ShardID]bool{}
	for key := history.KeyIndex(firstScaleKey); len(isSeen) == 0 || *hotIsCold && len(isSeen) < shardCount; key++ {
		shard = wire.GetShard(sim.GetKeyName(key), shardCount)
		isSeen[shard] = true
	}
	return shard
}

func startHotShardRun(t *testing.T, nodeCount, shardCount, groupSize int, epochDuration time.Duration) *hotShardRun {
	content := newHotShardContent(selectAttackedShard(shardCount), shardCount)
	config := sim.Config{
		Seed: *profileSeedFlag, NodeCount: nodeCount, ShardCount: shardCount, CacheSize: 16 << 20,
		Settings: wire.Settings{EpochDuration: epochDuration, RelocationPeriod: 24 * time.Hour, IsRelocationPaused: true},
		GetInitialRecords: func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
			return content.buildRecords(t, genesis, groupSize)
		},
	}
	config.Tuning.GroupSize = groupSize
	flagProfile.applySites(&config)
	f := &fixture{t: t, Cluster: sim.NewCluster(config)}
	f.MaxEventCount = math.MaxInt
	f.Network.Conditions.Latency = simenv.Latency{Min: time.Millisecond / 2, Max: 3 * time.Millisecond / 2}
	f.RunFor(15 * time.Second)
	f.limitCapacity()
	return &hotShardRun{
		scalePhase: &scalePhase{fixture: f}, content: content, apps: f.createReaderApps(), latencies: map[string]appLoad{},
		clientRequestCounts: make([]int, nodeCount), mergedCounts: make([]int, nodeCount),
	}
}

// runSecond sends the design load, and as many reads of attack unless that is nil.
func (r *hotShardRun) runSecond(attack *hotShardAttack) {
	rate := normalReadRate * r.Config.NodeCount
	if attack != nil {
		rate *= 2
	}
	for endsAt := r.Now() + time.Second; r.Now() < endsAt && r.GetFailure() == nil; r.RunFor(time.Second / time.Duration(rate)) {
		switch key := sim.GetKeyName(r.drawKey()); {
		case attack == nil:
			r.startRead("before the attack", key, nil)
		case r.Random.IntN(2) == 0:
			key, expected := attack.drawKey(r)
			r.startRead("attack", key, expected)
		case wire.GetShard(key, r.Config.ShardCount) == r.content.shard:
			r.startRead("honest, of the hot shard", key, nil)
		default:
			r.startRead("other shards", key, nil)
		}
	}
}

// startRead checks each answer to the attack, whose keys nobody writes. It logs the attempts of the first slow reads.
func (r *hotShardRun) startRead(kind, key string, expected []byte) {
	const slowLatency, maxLoggedCount = appTimeout * 3 / 4, 20
	type attempt struct {
		node               wire.NodeID
		startedAt, endedAt time.Duration
		err                error
	}
	var attempts []*attempt
	startedAt := r.Now()
	read := appRead{key: key, onAttempt: func(node wire.NodeID) func(api.ReadResult, error) {
		started := &attempt{node: node, startedAt: r.Now() - startedAt}
		attempts = append(attempts, started)
		r.clientRequestCounts[node]++
		return func(result api.ReadResult, err error) {
			started.endedAt, started.err = r.Now()-startedAt, err
			if isRight := bytes.Equal(result.Value, expected) && (result.Version == 0) == (expected == nil); kind == "attack" && err == nil && !isRight {
				r.Fail(fmt.Errorf("key %q has version %d and value %q, expected %q", key, result.Version, result.Value, expected))
			}
		}
	}}
	r.pendingCount++
	r.sendAppRead(&r.apps[r.Random.IntN(len(r.apps))], read, func(latency time.Duration) {
		r.latencies[kind], r.pendingCount = append(r.latencies[kind], latency), r.pendingCount-1
		if latency < slowLatency || r.loggedCount == maxLoggedCount {
			return
		}
		r.loggedCount++
		r.t.Logf("slow read (%s) at %v took %v", kind, startedAt, latency)
		for _, started := range attempts {
			r.t.Logf("  from %v to %v at node %d, with loss rate %v: %v", started.startedAt, started.endedAt, started.node, r.GetMachine(started.node).LossRate, started.err)
		}
	})
}

// inspectMessage counts a message. For a LocateReply it charges the sender the CPU time of BenchmarkLocate, rounded up.
func (r *hotShardRun) inspectMessage(sent simenv.Message) simenv.Verdict {
	const keyCPUTime, rangeCPUTime, addedLocationCPUTime = 3 * time.Microsecond, 50 * time.Microsecond, time.Microsecond
	r.countMessage(sent)
	if !strings.HasPrefix(r.traffic[sent.Payload[1]].name, "*wire.Locate") {
		return simenv.Deliver
	}
	envelope, _ := wire.DecodeMessage(sent.Payload)
	switch body := envelope.Body.(type) {
	case *wire.LocateRequest:
		r.mergedCounts[sent.To] += len(body.Keys) + len(body.Ranges) - 1
	case *wire.LocateReply:
		cpuTime := time.Duration(len(body.Keys.Pages)+len(body.Keys.Records)) * keyCPUTime
		for _, update := range body.Ranges {
			if update != nil {
				cpuTime += rangeCPUTime + time.Duration(len(update.Added.Pages)+len(update.Added.Records))*addedLocationCPUTime
			}
		}
		r.GetMachine(sent.From).ChargeCPU(cpuTime)
	}
	return simenv.Deliver
}

func (r *hotShardRun) sampleCounters() {
	sample := r.getTotals()
	for position, node := range r.healthy {
		requestCount := sample["peer requests"][position] + float64(r.clientRequestCounts[node])
		sample["requests"] = append(sample["requests"], requestCount)
		sample["messages"] = append(sample["messages"], requestCount-float64(r.mergedCounts[node]))
	}
	r.samples = append(r.samples, sample)
}

// getLoadRatio returns the highest ratio of a node's counter to the mean in any window of secondCount, and that mean as a rate.
func (r *hotShardRun) getLoadRatio(counter string, secondCount int) (ratio, meanRate float64, busiest wire.NodeID) {
	for start := range len(r.samples) - secondCount {
		counts, total := slices.Clone(r.samples[start+secondCount][counter]), 0.0
		for position := range counts {
			counts[position] -= r.samples[start][counter][position]
			total += counts[position]
		}
		if mean, maximum := total/float64(len(counts)), slices.Max(counts); maximum/mean > ratio {
			ratio, meanRate, busiest = maximum/mean, mean/float64(secondCount), r.healthy[slices.Index(counts, maximum)]
		}
	}
	return ratio, meanRate, busiest
}

// shuffleNodes returns the nodes in an order whose first tenth has no group's majority. A random tenth has that of some
// group of 5 in every fifth run. The default group sizes must rule that out, so with those the first order is final.
func (r *hotShardRun) shuffleNodes() []wire.NodeID {
	for nodes := r.ListNodes(); ; {
		r.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
		shard := slices.IndexFunc(r.GetNode(0).GetNodeStatus().Directory, func(group api.GroupSummary) bool {
			return len(excludeNodes(group.Members, nodes[:len(nodes)/10]...)) < placement.GetMajority(len(group.Members))
		})
		if hasDefaultGroupSize := *hotNodeCount != 0; shard < 0 || hasDefaultGroupSize {
			return nodes
		}
		r.t.Logf("the blocked nodes are drawn again, because they include a majority of shard %d", shard)
	}
}

func (r *hotShardRun) runAttack(attack hotShardAttack) {
	nodes := r.shuffleNodes()
	r.healthy = nodes[len(nodes)/10:]
	r.startDesignWrites(r.healthy, r.drawKey)
	for range 2 {
		r.runSecond(nil)
	}
	if *hotIsCold {
		r.RunFor(groupclient.SlotDuration - r.Now()%groupclient.SlotDuration)
	}
	for _, node := range nodes[:len(nodes)/10] {
		r.GetMachine(node).LossRate = 1
	}
	r.Network.Filter = r.inspectMessage
	r.sampleCounters()
	for second := range *hotSecondCount {
		r.runSecond(&attack)
		r.sampleCounters()
		ratio, meanRate, _ := r.getLoadRatio("requests", second+1)
		epoch := r.GetNode(r.healthy[0]).GetNodeStatus().Directory[r.content.shard].Epoch
		r.t.Logf("second %d: epoch %d, %d reads pending; so far %.0f requests/s a node, and a ratio of %.2f", second+1, epoch, r.pendingCount, meanRate, ratio)
	}
	r.Network.Filter = nil
	r.waitUntil("the last read", func() bool { return r.pendingCount == 0 })
}

// checkGates fails the test for a missed read, and returns a violation of A3.
func (r *hotShardRun) checkGates() (violation error) {
	for _, kind := range []string{"before the attack", "attack", "honest, of the hot shard", "other shards"} {
		reads := r.latencies[kind]
		slices.Sort(reads)
		if r.t.Logf("%s: median %v, %v", kind, reads.getQuantile(0.5), reads); reads.countMisses() > 0 {
			r.t.Errorf("%s: %d reads missed 2 s, expected none", kind, reads.countMisses())
		}
	}
	duration := time.Duration(*hotSecondCount) * time.Second
	for _, counter := range []string{"requests", "messages", "CPU ms", "sent KB", "received KB"} {
		ratio, meanRate, busiest := r.getLoadRatio(counter, min(*hotSecondCount, loadWindowSeconds))
		r.t.Logf("%s: ratio %.2f to a mean of %.0f/s, at a node that received %v", counter, ratio, meanRate, r.listFrequentMessages(busiest, duration))
		if counter == "requests" && ratio > 4 {
			violation = fmt.Errorf("A3 is %.2f, expected at most 4", ratio)
		}
	}
	r.logTraffic(duration)
	return violation
}

// The attacker blocks 10% of the nodes, and at the same instant doubles the reads with keys of one shard. Without
// -hot.nodes, a small group gives 192 nodes the ratio of nodes to members that 1,024 have.
func TestHotShardWithAFullState(t *testing.T) {
	t.Parallel()
	nodeCount, shardCount, groupSize := 192, 32, 5
	if *hotNodeCount != 0 {
		nodeCount, shardCount = *hotNodeCount, placement.GetShardCount(*hotNodeCount)
		groupSize = placement.GetGroupSize(nodeCount, shardCount)
	}
	for _, attack := range hotShardAttacks {
		t.Run(attack.name, func(t *testing.T) {
			if attack.needsFlag && *hotNodeCount == 0 {
				t.Skip("-hot.nodes is not set")
			}
			// A large cluster takes tens of gigabytes.
			if *hotNodeCount == 0 {
				t.Parallel()
			}
			if attack.name == "absent" && nodeCount == 4096 && *hotIsCold && *profileSeedFlag == 303 {
				attack.loadRatioBug = "bug-hot-shard-onset-loads-one-member"
			}
			// A rotation divides the load between two groups, which could hide the bug.
			epochDuration := *hotEpochDuration
			if attack.loadRatioBug != "" {
				epochDuration = max(epochDuration, time.Minute)
			}
			run := startHotShardRun(t, nodeCount, shardCount, groupSize, epochDuration)
			run.runAttack(attack)
			if violation := run.checkGates(); attack.loadRatioBug != "" {
				knownbug.ExpectFailure(t, attack.loadRatioBug, violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}
