package sim_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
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
	// kindNames is indexed by the byte of a payload that gives the type of its body.
	kindNames       [256]string
	areReadsStopped bool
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

const raftKindName = "RaftMessage"

// getKindName decodes only Raft messages, and the first message of each other kind.
func (c *monitoredCluster) getKindName(payload []byte) string {
	name := &c.kindNames[payload[1]]
	if *name != "" && *name != raftKindName {
		return *name
	}
	envelope, _ := wire.DecodeMessage(payload)
	*name = strings.TrimPrefix(fmt.Sprintf("%T", envelope.Body), "*wire.")
	if raftMessage, isRaft := envelope.Body.(*wire.RaftMessage); isRaft {
		return pb.MessageType(raftMessage.Type).String()
	}
	return *name
}

func (c *monitoredCluster) measureLoad(name string, duration time.Duration) (load phaseLoad) {
	totals, kindCounts := make([]nodeLoad, c.Config.NodeCount), map[string]int{}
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
		if kindCounts[c.getKindName(sent.Payload)]++; c.isBlocked(sent.From, sent.To) {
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
	kinds, description := slices.SortedFunc(maps.Keys(kindCounts), func(first, second string) int { return cmp.Compare(kindCounts[second], kindCounts[first]) }), ""
	for _, kind := range kinds[:min(len(kinds), 9)] {
		description += fmt.Sprintf(" %s %.1f", kind, 2*float64(kindCounts[kind])/nodeSeconds)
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

// measurePartitions returns the load of each phase, with messages divided by the group size. Barriers
// grow with that, which is at most 37 at 4,096 nodes.
func measurePartitions(t *testing.T, nodeCount int) map[string]phaseLoad {
	// A partition outlasts the leases, and each phase has a scrape of every node.
	const startDuration, partitionDuration, recoveryDuration = 30 * time.Second, 45 * time.Second, 15 * time.Second
	c, loads := startMonitoredCluster(t, nodeCount), map[string]phaseLoad{}
	groupSize, scrapes, checks := float64(placement.GetGroupSize(nodeCount, c.Config.ShardCount)), &c.monitoring.ScrapeCounts, &c.monitoring.HealthCheckCounts
	checkPhase := func(name string, duration time.Duration, budget phaseLoad) {
		// A health check costs the node that runs it some messages for each node of the cluster. The budget stops growing at 2,048.
		budget.peak.messages *= 1 + float64(min(nodeCount, 2048))/1000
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

// The budgets count messages for each member of a group.
var (
	partitionBudget = phaseLoad{mean: nodeLoad{messages: 2.8, syncs: 0.3, handshakes: 0.15}, peak: nodeLoad{messages: 9, syncs: 1, handshakes: 0.5}}
	recoveryBudget  = phaseLoad{mean: nodeLoad{messages: 3.6, syncs: 0.7, handshakes: 0.15}, peak: nodeLoad{messages: 6.5, syncs: 2, handshakes: 1}}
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

// networkFault returns the links of c that lose every message.
type networkFault func(c *monitoredCluster) func(from, to wire.NodeID) bool

func splitInto(partCount wire.NodeID) networkFault {
	return func(*monitoredCluster) func(from, to wire.NodeID) bool {
		return func(from, to wire.NodeID) bool { return from%partCount != to%partCount }
	}
}

func blockLinks(isBlocked func(from, to wire.NodeID) bool) networkFault {
	return func(*monitoredCluster) func(from, to wire.NodeID) bool { return isBlocked }
}

// isolateSystemShard isolates each node of a bare majority of the system shard's group.
func isolateSystemShard(c *monitoredCluster) func(from, to wire.NodeID) bool {
	members := c.GetNode(c.GetShardProgress(wire.SystemShard).Leader).GetNodeStatus().Directory[wire.SystemShard].Members
	members = members[:placement.GetMajority(len(members))]
	return func(from, to wire.NodeID) bool { return slices.Contains(members, from) || slices.Contains(members, to) }
}

var networkFaults = []struct {
	name  string
	start networkFault
}{
	{"halves", splitInto(2)},
	{"thirds", splitInto(3)},
	{"quarters", splitInto(4)},
	{"minority", blockLinks(func(from, to wire.NodeID) bool { return (from%10 == 0) != (to%10 == 0) })},
	{"tenth_isolated", blockLinks(func(from, to wire.NodeID) bool { return from%10 == 0 || to%10 == 0 })},
	{"all_isolated", blockLinks(func(_, _ wire.NodeID) bool { return true })},
	{"one_way_thirds", blockLinks(func(from, to wire.NodeID) bool { return from%3 < to%3 })},
	{"deaf_tenth", blockLinks(func(_, to wire.NodeID) bool { return to%10 == 0 })},
	{"system_shard", isolateSystemShard},
}

// startReads reads absent keys through random nodes, at the design rate, until areReadsStopped is set.
func (c *monitoredCluster) startReads() {
	nodeCount := c.Config.NodeCount
	request := api.ReadRequest{Key: sim.GetKeyName(history.KeyIndex(c.Random.IntN(100_000)))}
	sim.StartCall(c.Cluster, wire.NodeID(c.Random.IntN(nodeCount)), func(operations api.Operations, done func(api.ReadResult, error)) {
		operations.Read(request, done)
	}, func(api.ReadResult, error) {})
	if !c.areReadsStopped {
		c.Schedule(time.Duration(c.Random.ExpFloat64()/designReadsPerNode/float64(nodeCount)*float64(time.Second)), c.startReads)
	}
}

// recoveryTimes are the times from the end of a fault until the end of the last operation that failed or was slow.
type recoveryTimes struct{ reads, writes time.Duration }

// measureRecovery samples reads and writes through random nodes.
func (c *monitoredCluster) measureRecovery(duration time.Duration) (times recoveryTimes) {
	const sampleInterval, slowRead, slowWrite = 20 * time.Millisecond, 200 * time.Millisecond, time.Second
	healedAt := c.Now()
	for offset := time.Duration(0); offset < duration; offset += sampleInterval {
		c.Schedule(offset, func() {
			via, key := wire.NodeID(c.Random.IntN(c.Config.NodeCount)), history.KeyIndex(100_000+c.Random.IntN(100_000))
			recordEnd := func(recoveryTime *time.Duration, maxLatency time.Duration, err error) {
				if elapsed := c.Now() - healedAt; err != nil || elapsed-offset > maxLatency {
					*recoveryTime = elapsed
				}
			}
			c.StartGet(via, key, api.ReadRequest{}, func(_ api.ReadResult, err error) { recordEnd(&times.reads, slowRead, err) })
			c.StartAttempt(via, c.NewPut(key, inlineSize), func(_ api.WriteResult, err error) { recordEnd(&times.writes, slowWrite, err) })
		})
	}
	c.measureLoad("recovery", duration)
	c.areReadsStopped = true
	c.monitoring.RunFor(api.WriteTimeout)
	return times
}

// faultPhase limits the mean message rate of a part of a fault, relative to the rate before it.
type faultPhase struct {
	name     string
	duration time.Duration
	maxRatio float64
}

var faultNodeCount = flag.Int("fault-nodes", 128, "the cluster size of the tests of networkFaults")

func checkNetworkFaults(t *testing.T, hasReads bool, healthyDuration time.Duration, phases ...faultPhase) {
	const startDuration, sampledDuration, maxRecoveryTime = 15 * time.Second, 4 * time.Second, 2 * time.Second
	for _, fault := range networkFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startMonitoredCluster(t, *faultNodeCount)
				if c.monitoring.RunFor(startDuration); hasReads {
					c.startReads()
				}
				healthy := c.measureLoad("healthy", healthyDuration)
				c.isBlocked = fault.start(c)
				for _, phase := range phases {
					if ratio := c.measureLoad(phase.name, phase.duration).mean.messages / healthy.mean.messages; ratio > phase.maxRatio {
						t.Errorf("%s: the message rate is %.2f times the healthy one, expected at most %.2f", phase.name, ratio, phase.maxRatio)
					}
				}
				c.isBlocked = isNeverBlocked
				times := c.measureRecovery(sampledDuration)
				t.Logf("reads recovered after %v, and writes after %v", times.reads, times.writes)
				c.require(max(times.reads, times.writes) <= maxRecoveryTime, "the recovery took over %v", maxRecoveryTime)
			})
		})
	}
}

// The fault starts just as every node compares its copy sequences for the second time, which triples a healthy node's rate.
func TestNetworkFaultsBarelyRaiseTheIdleLoad(t *testing.T) {
	t.Parallel()
	checkNetworkFaults(t, false, 15*time.Second,
		faultPhase{"onset", 5 * time.Second, 12}, faultPhase{"until the leases expire", 25 * time.Second, 5}, faultPhase{"lasting", 30 * time.Second, 4})
}

func TestNetworkFaultsBarelyRaiseTheLoadOfReads(t *testing.T) {
	t.Parallel()
	checkNetworkFaults(t, true, 3*time.Second, faultPhase{"onset", 5 * time.Second, 1.25}, faultPhase{"lasting", 5 * time.Second, 1.05})
}
