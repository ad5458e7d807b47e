package sim_test

import (
	"cmp"
	"flag"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	watchNodeCount         = flag.Int("watch.nodes", 0, "run TestFollowersUnderAttack with this many nodes")
	watchFollowerCount     = flag.Int("watch.followers", 490, "the followers of each node, or 0 for a comparison")
	watchPopularWriteShare = flag.Float64("watch.popular-writes", 0.1, "the share of the writes that draw their key as reads and followers do, and not uniformly")
	watchSeed              = flag.Uint64("watch.seed", 1, "the seed of TestFollowersUnderAttack")
	watchOmitsResume       = flag.Bool("watch.no-resume", false, "reconnect with versions alone")
	watchSiteRoundTrip     = flag.Duration("watch.site-round-trip", 0, "the round trip between three sites")
)

const (
	// watchPhaseDuration is the window of A3.
	watchPhaseDuration = 10 * time.Second
	keysPerFollower    = 5
	// popularKey changes every second. It is outside the keys of scalePhase.drawKey.
	popularKey history.KeyIndex = firstScaleKey - 1
)

// watchRun has the load of the brief, and followers. Their other keys come from the distribution of the reads.
type watchRun struct {
	*scalePhase
	followers *sim.FollowerSet
	all       []*sim.Follower
	apps      []readerApp
	// clientCounts has the attempts of readers that each node has received in this phase.
	clientCounts []int
	messages     *datagramTally
}

// datagramTally counts datagrams without decoding each message. It ignores that small messages can share one.
type datagramTally struct {
	getTime                              func() time.Duration
	totalCount, pollCount, pollByteCount int
	// peakCount is the most messages that one node has received in a burstWindow.
	peakCount    int
	window       time.Duration
	windowCounts []int
}

const burstWindow = 100 * time.Millisecond

func (d *datagramTally) countMessage(sent simenv.Message) simenv.Verdict {
	count := max(1, env.GetFragmentCount(len(sent.Payload)))
	if d.totalCount += count; slices.Contains(pollKinds, sent.Payload[1]) {
		d.pollCount, d.pollByteCount = d.pollCount+count, d.pollByteCount+len(sent.Payload)
	}
	if window := d.getTime() / burstWindow; window != d.window {
		d.window = window
		clear(d.windowCounts)
	}
	d.windowCounts[sent.To]++
	d.peakCount = max(d.peakCount, d.windowCounts[sent.To])
	return simenv.Deliver
}

var pollKinds = func() (kinds []byte) {
	for _, body := range []wire.Value{new(wire.PollRequest), new(wire.PollResults), new(wire.ChangedKeysRequest), new(wire.ChangedKeys)} {
		kinds = append(kinds, wire.EncodeMessage(wire.Envelope{Body: body})[1])
	}
	return kinds
}()

func startWatchRun(t *testing.T, nodeCount int) *watchRun {
	config := sim.Config{
		Seed: *watchSeed, NodeCount: nodeCount, ShardCount: placement.GetShardCount(nodeCount), CacheSize: 1 << 20,
		Settings:          wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour},
		GetInitialRecords: func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation { return buildScaleRecords(t, genesis, 0) },
	}
	if distance := *watchSiteRoundTrip; distance > 0 {
		config.ZoneCount, config.RoundTrips = 3, [][]time.Duration{{0, distance, distance}, {distance, 0, distance}, {distance, distance, 0}}
	}
	f := newFixture(t, config)
	f.MaxEventCount = math.MaxInt
	f.RunFor(15 * time.Second)
	f.limitCapacity()
	return &watchRun{scalePhase: &scalePhase{fixture: f, healthy: f.ListNodes()}, followers: f.StartFollowers(), apps: f.createReaderApps()}
}

// addFollowers connects them evenly over duration.
func (r *watchRun) addFollowers(count int, duration time.Duration) {
	for index := range count {
		var keys []history.KeyIndex
		if index%2 == 0 {
			keys = append(keys, popularKey)
		}
		for len(keys) < keysPerFollower {
			if key := r.drawKey(); !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
		added := r.followers.AddFollower(keys...)
		added.OmitsResume, r.all = *watchOmitsResume, append(r.all, added)
		r.Schedule(duration/time.Duration(count)*time.Duration(index), added.Reconnect)
	}
}

func (r *watchRun) drawHealthyNode() wire.NodeID { return r.healthy[r.Random.IntN(len(r.healthy))] }

func (r *watchRun) startWrites() {
	var writePopularKey, writeOtherKey func()
	writePopularKey = func() {
		r.startAttempt(r.drawHealthyNode(), r.NewPut(popularKey, 1<<10))
		// The extra time moves the writes through the phases of the polls.
		r.Schedule(time.Second+37*time.Millisecond, writePopularKey)
	}
	writeOtherKey = func() {
		key := history.KeyIndex(firstScaleKey + r.Random.IntN(keysPerShard*r.Config.ShardCount))
		if simenv.DrawBool(r.Random, *watchPopularWriteShare) {
			key = r.drawKey()
		}
		r.startAttempt(r.drawHealthyNode(), r.NewPut(key, 1<<10))
		r.Schedule(time.Duration(r.Random.ExpFloat64()/writesPerNode/float64(r.Config.NodeCount)*float64(time.Second)), writeOtherKey)
	}
	writePopularKey()
	writeOtherKey()
}

// countRequests returns the requests that each healthy node has received, apart from those of readers.
func (r *watchRun) countRequests() (counts []int, watches api.WatchStatus) {
	for _, node := range r.healthy {
		status := r.GetNode(node).GetNodeStatus()
		counts = append(counts, int(status.Counters.PeerRequests))
		watches.Reads, watches.ResumedKeys, watches.KeyCount = watches.Reads+status.Watches.Reads, watches.ResumedKeys+status.Watches.ResumedKeys, watches.KeyCount+status.Watches.KeyCount
	}
	return counts, watches
}

// runPhase logs the figures of watchPhaseDuration, and checks A1 and A3. It returns the mean requests of a healthy node.
func (r *watchRun) runPhase(name string) (meanCount float64) {
	set, nodeSeconds := r.followers, float64(r.Config.NodeCount)*watchPhaseDuration.Seconds()
	set.Delays, set.OpenedCount, set.RefusedCount, set.UnavailableCount, set.SilentCount = sim.DelayHistogram{}, 0, 0, 0, 0
	r.clientCounts, r.messages = make([]int, r.Config.NodeCount), &datagramTally{getTime: r.Now, windowCounts: make([]int, r.Config.NodeCount)}
	clear(set.RequestCounts)
	r.Network.Filter = r.messages.countMessage
	startCounts, startWatches := r.countRequests()
	reads, startedCount, minCurrentCount := new(appLoad), 0, len(r.all)
	countAttempt := func(node wire.NodeID) func(api.ReadResult, error) {
		r.clientCounts[node]++
		return ignoreResult
	}
	for range watchPhaseDuration / time.Second {
		for endsAt := r.Now() + time.Second; r.Now() < endsAt && r.GetFailure() == nil; r.RunFor(time.Second / time.Duration(normalReadRate*r.Config.NodeCount)) {
			startedCount++
			r.sendAppRead(&r.apps[r.Random.IntN(len(r.apps))], appRead{key: sim.GetKeyName(r.drawKey()), onAttempt: countAttempt}, func(latency time.Duration) {
				// A late read counts in the next phase.
				r.readLatencies = append(r.readLatencies, latency)
			})
		}
		minCurrentCount = min(minCurrentCount, set.CountCurrent())
	}
	r.require(r.GetFailure() == nil, "the cluster failed: %v", r.GetFailure())
	*reads, r.readLatencies = slices.Sorted(slices.Values(r.readLatencies)), nil
	counts, watches := r.countRequests()
	maxCount, totalCount := 0, 0
	for position, node := range r.healthy {
		count := counts[position] - startCounts[position] + r.clientCounts[node] + set.RequestCounts[node]
		maxCount, totalCount = max(maxCount, count), totalCount+count
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	loadRatio := float64(maxCount*len(r.healthy)) / float64(totalCount)
	r.t.Logf("%s: %v\n  reads: median %v, %v; load ratio %.2f, at most %d messages in 100 ms\n  a node and second: %.0f requests, %.0f datagrams, of which %.0f with %.1f KB for polls; %.1f reads and %.1f resumed keys of followers\n"+
		"  %d to %d of %d followers current; %d streams opened, %d refused, %d unavailable, %d silent; %d keys a node; heap %d MiB",
		name, &set.Delays, reads.getQuantile(0.5), *reads, loadRatio, r.messages.peakCount, float64(totalCount)/float64(len(r.healthy))/watchPhaseDuration.Seconds(),
		float64(r.messages.totalCount)/nodeSeconds, float64(r.messages.pollCount)/nodeSeconds, float64(r.messages.pollByteCount)/nodeSeconds/1000,
		float64(watches.Reads-startWatches.Reads)/nodeSeconds, float64(watches.ResumedKeys-startWatches.ResumedKeys)/nodeSeconds,
		minCurrentCount, set.CountCurrent(), len(r.all), set.OpenedCount, set.RefusedCount, set.UnavailableCount, set.SilentCount, watches.KeyCount/len(r.healthy), memory.HeapAlloc>>20)
	if reads.countMisses() > 0 || loadRatio > 4 {
		r.t.Errorf("%s: A1 or A3 does not hold", name)
	}
	return float64(totalCount) / float64(len(r.healthy))
}

// The attacker's snapshot says nothing about the current groups and relays, so the blocked nodes are a random tenth.
func runFollowersUnderAttack(t *testing.T, nodeCount, followersPerNode int, rampDuration time.Duration) {
	r := startWatchRun(t, nodeCount)
	r.addFollowers(followersPerNode*nodeCount, rampDuration)
	startedAt := r.Now()
	for r.followers.CountCurrent() < len(r.all) {
		r.require(r.Now()-startedAt < 2*time.Minute && r.GetFailure() == nil, "only %d followers are current", r.followers.CountCurrent())
		r.RunFor(time.Second)
	}
	t.Logf("all followers were current after %v, %d refusals and %d unavailable streams", r.Now()-startedAt, r.followers.RefusedCount, r.followers.UnavailableCount)
	r.startWrites()
	r.runPhase("normal")
	requireDelays := func(name string) {
		if err := r.followers.CheckDelays(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	requireMaxDelay := func(name string) {
		if delay := r.followers.Delays.GetQuantile(1); delay > 10*time.Second || r.followers.CountUndelivered(10*time.Second) > 0 {
			t.Errorf("%s: a change took over 10 s; the longest complete delay is %v", name, delay)
		}
	}
	requireDelays("normal")

	r.Random.Shuffle(len(r.healthy), func(first, second int) { r.healthy[first], r.healthy[second] = r.healthy[second], r.healthy[first] })
	for _, node := range r.healthy[:nodeCount/10] {
		r.GetMachine(node).LossRate = 1
	}
	r.healthy = r.healthy[nodeCount/10:]
	// A tenth of the followers must first notice that their node is silent.
	r.runPhase("onset")
	requireMaxDelay("onset")
	r.runPhase("attack")
	requireDelays("attack")

	for _, follower := range r.all {
		if r.Random.IntN(2) == 0 {
			follower.Disconnect()
			r.Schedule(simenv.DrawDuration(r.Random, 0, sim.MaxReconnectJitter), follower.Reconnect)
		}
	}
	r.runPhase("half reconnect")
	requireMaxDelay("half reconnect")
	r.RunFor(2 * time.Second)
	r.require(r.followers.CountCurrent() == len(r.all), "only %d followers are current at the end", r.followers.CountCurrent())
	r.runPhase("afterwards")
	requireDelays("afterwards")
}

// A tenth of the nodes get watches of keys that nobody else follows, and half of those nodes lose packets too.
func TestFloodOfWatchesStaysAtItsNodes(t *testing.T) {
	t.Parallel()
	const followersPerNode, floodInterval, streamDuration = 20, 20 * time.Millisecond, 2 * time.Second
	nodeCount := cmp.Or(*watchNodeCount, 40)
	r := startWatchRun(t, nodeCount)
	r.addFollowers(followersPerNode*nodeCount, 2*time.Second)
	r.startWrites()
	r.RunFor(4 * time.Second)
	flooded := r.healthy[:nodeCount/10]
	r.healthy = r.healthy[nodeCount/10:]
	normalCount := r.runPhase("normal")
	for position, node := range flooded {
		r.GetMachine(node).LossRate = float64(position%2) * (0.4 + r.Random.Float64()/2)
		var openStream func()
		openStream = func() {
			keys := make([]history.KeyIndex, 32)
			for index := range keys {
				keys[index] = history.KeyIndex(firstScaleKey + r.Random.IntN(keysPerShard*r.Config.ShardCount/len(keys))*len(keys) + index)
			}
			stream := r.followers.AddFollower(keys...)
			stream.IsPinned, stream.Client = true, math.MaxUint64
			stream.Connect(node)
			r.Schedule(streamDuration, stream.Disconnect)
			r.Schedule(floodInterval, openStream)
		}
		openStream()
	}
	ratio := r.runPhase("flood") / normalCount
	if t.Logf("the ratio of A8 is %.2f", ratio); ratio > 1.5 {
		t.Errorf("A8: the other nodes got %.2f times their earlier requests", ratio)
	}
}

// TestFollowersUnderAttack prints the simulated figures of journal/watches.md.
func TestFollowersUnderAttack(t *testing.T) {
	t.Parallel()
	if *watchNodeCount == 0 {
		runFollowersUnderAttack(t, 32, 20, time.Second)
	} else {
		runFollowersUnderAttack(t, *watchNodeCount, *watchFollowerCount, 28*time.Second)
	}
}
