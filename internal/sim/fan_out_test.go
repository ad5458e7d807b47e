package sim_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var fanOutNodeCount = flag.Int("fan-out-nodes", 512, "the larger cluster size of TestMonitoredClusterKeepsToItsBudget")

// nodeLoad is what one node does in a second. Messages count at their sender and, even if they are lost, at their receiver.
type nodeLoad struct{ messages, syncs, handshakes float64 }

func (l nodeLoad) String() string {
	return fmt.Sprintf("%.1f messages, %.2f syncs, %.2f handshakes", l.messages, l.syncs, l.handshakes)
}

func (l nodeLoad) exceeds(limit nodeLoad) bool {
	return l.messages > limit.messages || l.syncs > limit.syncs || l.handshakes > limit.handshakes
}

// phaseLoad has the mean over all nodes, and the maximum of each field.
type phaseLoad struct{ mean, peak nodeLoad }

func (l phaseLoad) String() string { return fmt.Sprintf("mean %v; peak %v", l.mean, l.peak) }

// monitoredCluster is idle, except that every node is scraped and the health is checked through healthCheckerCount nodes.
type monitoredCluster struct {
	*fixture
	monitoring *sim.Monitoring
	// isBlocked selects the links that lose every message.
	isBlocked func(from, to wire.NodeID) bool
}

const healthCheckerCount = 4

func startMonitoredCluster(t *testing.T, nodeCount int) *monitoredCluster {
	c := &monitoredCluster{fixture: newFixture(t, sim.Config{
		Seed: 1, NodeCount: nodeCount, ShardCount: placement.GetShardCount(nodeCount),
		Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour},
	})}
	c.MaxEventCount, c.isBlocked = math.MaxInt, isNeverBlocked
	c.Network.IsStreamBlocked = func(from, to wire.NodeID) bool { return c.isBlocked(from, to) }
	c.monitoring = c.StartMonitoring(c.ListNodes()[:healthCheckerCount])
	t.Cleanup(c.monitoring.Stop)
	return c
}

func isNeverBlocked(_, _ wire.NodeID) bool { return false }

func (c *monitoredCluster) measureLoad(name string, duration time.Duration) (load phaseLoad) {
	totals, kindCounts, kindNames := make([]nodeLoad, c.Config.NodeCount), map[byte]int{}, map[byte]string{}
	addMachineCounters := func(sign float64) {
		for id := range totals {
			machine := c.GetMachine(wire.NodeID(id))
			totals[id].syncs += sign * float64(machine.Disk.SyncCount)
			totals[id].handshakes += sign * float64(machine.HandshakeCount)
		}
	}
	c.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		totals[sent.From].messages++
		totals[sent.To].messages++
		if kind := sent.Payload[1]; kindCounts[kind] == 0 {
			envelope, _ := wire.DecodeMessage(sent.Payload)
			kindNames[kind] = fmt.Sprintf("%T", envelope.Body)
		}
		if kindCounts[sent.Payload[1]]++; c.isBlocked(sent.From, sent.To) {
			return simenv.Drop
		}
		return simenv.Deliver
	}
	addMachineCounters(-1)
	c.monitoring.RunFor(duration)
	addMachineCounters(1)
	seconds, nodeSeconds := duration.Seconds(), duration.Seconds()*float64(len(totals))
	for _, total := range totals {
		mean, peak := load.mean, load.peak
		load.mean = nodeLoad{mean.messages + total.messages/nodeSeconds, mean.syncs + total.syncs/nodeSeconds, mean.handshakes + total.handshakes/nodeSeconds}
		load.peak = nodeLoad{max(peak.messages, total.messages/seconds), max(peak.syncs, total.syncs/seconds), max(peak.handshakes, total.handshakes/seconds)}
	}
	kinds, description := slices.SortedFunc(maps.Keys(kindCounts), func(first, second byte) int { return cmp.Compare(kindCounts[second], kindCounts[first]) }), ""
	for _, kind := range kinds[:min(len(kinds), 6)] {
		description += fmt.Sprintf(" %s %.1f", kindNames[kind], 2*float64(kindCounts[kind])/nodeSeconds)
	}
	c.t.Logf("%d nodes, %s: %v;%s", len(totals), name, load, description)
	return load
}

// partitions are applied one after another. Without a tenth of the nodes every shard serves, and otherwise none does.
var partitions = []struct {
	name      string
	isBlocked func(from, to wire.NodeID) bool
}{
	{"a tenth isolated", func(from, to wire.NodeID) bool { return from%10 == 0 || to%10 == 0 }},
	{"all isolated", func(_, _ wire.NodeID) bool { return true }},
	{"four parts", func(from, to wire.NodeID) bool { return from%4 != to%4 }},
}

// measurePartitions returns the load of each phase, with messages divided by the group size. Elections and barriers
// grow with that, which is at most 37 at 4,096 nodes.
func measurePartitions(t *testing.T, nodeCount int) map[string]phaseLoad {
	// A partition outlasts the leases, and each phase has a scrape of every node.
	const startDuration, partitionDuration, recoveryDuration = 30 * time.Second, 45 * time.Second, 15 * time.Second
	c, loads := startMonitoredCluster(t, nodeCount), map[string]phaseLoad{}
	groupSize, scrapes, checks := float64(placement.GetGroupSize(nodeCount, c.Config.ShardCount)), &c.monitoring.ScrapeCounts, &c.monitoring.HealthCheckCounts
	checkPhase := func(name string, duration time.Duration, budget phaseLoad) {
		load := c.measureLoad(name, duration)
		load.mean.messages, load.peak.messages = load.mean.messages/groupSize, load.peak.messages/groupSize
		if loads[name] = load; load.mean.exceeds(budget.mean) || load.peak.exceeds(budget.peak) {
			t.Errorf("%d nodes, %s: the load is %v, and the budget is %v", nodeCount, name, load, budget)
		}
	}
	c.monitoring.RunFor(startDuration)
	for _, partition := range partitions {
		failedCount := scrapes.Failed.Load()
		c.isBlocked = partition.isBlocked
		checkPhase("with "+partition.name, partitionDuration, partitionBudget)
		c.require(scrapes.Failed.Load() > failedCount, "with %s, every scrape confirmed its token", partition.name)
		scrapeCount, checkCount := scrapes.Succeeded.Load(), checks.Succeeded.Load()
		c.isBlocked = isNeverBlocked
		checkPhase("after "+partition.name, recoveryDuration, recoveryBudget)
		scrapeCount, checkCount = scrapes.Succeeded.Load()-scrapeCount, checks.Succeeded.Load()-checkCount
		c.require(scrapeCount >= int64(nodeCount*9/10) && checkCount >= healthCheckerCount, "after %s, only %d scrapes and %d checks succeeded", partition.name, scrapeCount, checkCount)
	}
	return loads
}

// The budgets count messages for each member of a group. Above 1,023 nodes, each node is also in more groups, and the peak
// exceeds them (journal/fan-outs.md).
var (
	partitionBudget = phaseLoad{mean: nodeLoad{messages: 18, syncs: 0.3, handshakes: 0.15}, peak: nodeLoad{messages: 45, syncs: 1, handshakes: 0.5}}
	recoveryBudget  = phaseLoad{mean: nodeLoad{messages: 5, syncs: 0.7, handshakes: 0.15}, peak: nodeLoad{messages: 20, syncs: 2, handshakes: 1}}
)

func TestMonitoredClusterKeepsToItsBudget(t *testing.T) {
	t.Parallel()
	const smallNodeCount, maxGrowth = 128, 1.3
	var smallLoads, largeLoads map[string]phaseLoad
	synctest.Test(t, func(t *testing.T) { smallLoads = measurePartitions(t, smallNodeCount) })
	synctest.Test(t, func(t *testing.T) { largeLoads = measurePartitions(t, *fanOutNodeCount) })
	for name, large := range largeLoads {
		if small := smallLoads[name]; large.mean.messages > maxGrowth*small.mean.messages {
			t.Errorf("%s, the load grows from %v at %d nodes to %v at %d", name, small.mean, smallNodeCount, large.mean, *fanOutNodeCount)
		}
	}
}

func startLargeFixture(t *testing.T, nodeCount, shardCount int) *fixture {
	config := newConfig()
	config.NodeCount, config.ShardCount = nodeCount, shardCount
	return startFixture(t, config)
}

func (f *fixture) confirmToken(via wire.NodeID, source api.TokenSource) error {
	_, err := runCall(f, via, func(operations api.Operations, done func(wire.Token, error)) {
		operations.ConfirmToken(f.Genesis.Tokens[0].Hash, source, done)
	})
	return err
}

// Half of a sample would answer for about every other node of the minority.
func TestSampleConfirmsNoTokenInTheLargestMinority(t *testing.T) {
	const nodeCount, attemptCount = 300, 20
	f := startLargeFixture(t, nodeCount, 1)
	nodes := f.ListNodes()
	f.Crash(nodes[nodeCount*85/100:]...)
	f.require(f.confirmToken(0, api.SourcePeerSample) == nil, "a sample does not confirm the token while 85%% of the nodes run")
	f.Crash(nodes[nodeCount/2:]...)
	f.require(f.confirmToken(0, api.SourceAllPeers) == nil, "half of the nodes do not confirm the token")
	f.Crash(nodeCount/2 - 1)
	f.require(errors.Is(f.confirmToken(0, api.SourceAllPeers), api.ErrUnavailable), "a minority confirms the token")
	for _, via := range nodes[:attemptCount] {
		f.require(errors.Is(f.confirmToken(via, api.SourcePeerSample), api.ErrUnavailable), "a sample of a minority confirms the token on node %d", via)
	}
}

func TestConfirmationKeepsFindingTheOnlyAvailableShard(t *testing.T) {
	const shardCount, availableShard, attemptCount = 32, 20, 20
	f := startLargeFixture(t, 16, shardCount)
	dropMessages(f, func(_ message, request *wire.BarrierRequest) bool { return request.Group.Shard != availableShard })
	requests := recordMessages(f, func(sent message, _ *wire.ViewRequest) bool { return sent.from == 0 })
	hasSucceeded := false
	for attempt := range attemptCount {
		// The requests to the other shards outlast a successful confirmation.
		f.RunFor(api.ReadTimeout)
		requests.messages = nil
		err, askedShards := f.confirmToken(0, api.SourceAnyShard), map[wire.ShardID]bool{}
		for _, request := range requests.messages {
			askedShards[request.Body.(*wire.ViewRequest).Group.Shard] = true
		}
		f.require(len(askedShards) <= shardCount/3, "attempt %d asked %d shards", attempt, len(askedShards))
		f.require(err == nil || !hasSucceeded, "attempt %d returned %v after a success", attempt, err)
		hasSucceeded = err == nil
	}
	f.require(hasSucceeded, "none of %d attempts found shard %d", attemptCount, availableShard)
}

func TestLargeClusterProbesPeriodicallyAndOnDemand(t *testing.T) {
	const blocked = 3
	f := startLargeFixture(t, 40, 1)
	requireBlocked := func(collect func(api.Operations, func([]api.ReportedNode, error)), expected bool) {
		t.Helper()
		nodes, err := runCall(f, 0, collect)
		f.require(err == nil && nodes[blocked].Report.AreStreamsBlocked == expected, "got %+v and error %v, expected AreStreamsBlocked = %t", nodes[blocked].Report, err, expected)
	}
	f.Network.IsStreamBlocked = func(_, to wire.NodeID) bool { return to == blocked }
	f.RunFor(time.Minute + time.Second)
	requireBlocked(api.Operations.CollectRecentNodeReports, true)
	f.Network.IsStreamBlocked = nil
	requireBlocked(api.Operations.CollectNodeReports, false)
	requireBlocked(api.Operations.CollectRecentNodeReports, false)
}
