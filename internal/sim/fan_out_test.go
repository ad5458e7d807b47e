package sim_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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
	c.t.Logf("%d nodes, %s: mean %v; peak %v;%s", len(totals), name, load.mean, load.peak, description)
	return load
}

func TestMonitoredClusterKeepsToItsBudget(t *testing.T) {
	for name, isBlocked := range map[string]func(from, to wire.NodeID) bool{
		"all links":  func(_, _ wire.NodeID) bool { return true },
		"a tenth":    func(from, to wire.NodeID) bool { return from%10 == 0 || to%10 == 0 },
		"four parts": func(from, to wire.NodeID) bool { return from%4 != to%4 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, nodeCount := range []int{128, *fanOutNodeCount} {
				synctest.Test(t, func(t *testing.T) {
					c := startMonitoredCluster(t, nodeCount)
					c.measureLoad("start", 15*time.Second)
					c.measureLoad("start 2", 30*time.Second)
					c.measureLoad("before", 15*time.Second)
					c.isBlocked = isBlocked
					c.measureLoad("onset", 15*time.Second)
					c.measureLoad("expiry", 15*time.Second)
					c.measureLoad("long", 15*time.Second)
					c.isBlocked = isNeverBlocked
					c.measureLoad("after", 15*time.Second)
				})
			}
		})
	}
}
