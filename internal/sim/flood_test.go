package sim_test

import (
	"flag"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

var (
	floodNodeCount = flag.Int("flood-nodes", 80, "node count of the flood and isolation tests")
	floodDuration  = flag.Duration("flood-duration", 4*time.Second, "duration of each attack of those tests")
)

const (
	normalReadRate  = 37
	floodedKeyCount = 2000
)

// startLoadedFixture stores floodedKeyCount values, of which a node's cache holds few.
func startLoadedFixture(t *testing.T) (*fixture, []readerApp) {
	t.Helper()
	config := newConfig()
	config.NodeCount, config.ShardCount, config.CacheSize = *floodNodeCount, max(*floodNodeCount/16, 8), 64<<10
	config.Tuning.GroupSize, config.Tuning.CopyCount = min(*floodNodeCount/6, 27), 8
	return startFixtureWithKeys(t, config)
}

func startFixtureWithKeys(t *testing.T, config sim.Config) (*fixture, []readerApp) {
	t.Helper()
	f := startFixture(t, config)
	keys := make([]history.KeyIndex, floodedKeyCount)
	for index := range keys {
		keys[index] = history.KeyIndex(index)
	}
	imported := new(future[api.ImportResult])
	f.StartImport(0, keys, objectSize, imported.complete)
	_, err := imported.wait(f)
	f.require(err == nil, "Import: %v", err)
	return f, f.createReaderApps()
}

// drawZipfKey approximates an exponent of 1.
func (f *fixture) drawZipfKey() (key history.KeyIndex, isCounted bool) {
	return history.KeyIndex(math.Pow(floodedKeyCount, f.Random.Float64())), true
}

// startFlood sends rate reads a second to each target, from addressCount addresses for each.
func (f *fixture) startFlood(targets []wire.NodeID, rate int, addressCount uint64, drawKey func(*fixture) history.KeyIndex) {
	const interval = 10 * time.Millisecond
	sendReads := func(target wire.NodeID) {
		for range rate / int(time.Second/interval) {
			request := api.ReadRequest{Key: sim.GetKeyName(drawKey(f)), Origin: api.Origin{Client: ^f.Random.Uint64N(addressCount)}}
			f.GetNode(target).Read(request, func(api.ReadResult, error) {})
		}
	}
	for _, target := range targets {
		for delay := time.Duration(f.Random.Int64N(int64(interval))); delay < *floodDuration; delay += interval {
			f.Schedule(delay, func() { f.GetMachine(target).Submit(func() { sendReads(target) }) })
		}
	}
}

// peerLoad is what a set of nodes has received.
type peerLoad struct {
	requestCount, readRequestCount, maxRequestCount float64
	busiestNode                                     wire.NodeID
}

// measurePeerLoad counts each node's share of the client reads as requests too.
func (f *fixture) measurePeerLoad(apps []readerApp, nodes []wire.NodeID) (peerLoad, appLoad) {
	return f.measurePeerLoadAtRate(apps, nodes, normalReadRate, f.drawZipfKey)
}

func (f *fixture) measurePeerLoadAtRate(apps []readerApp, nodes []wire.NodeID, ratePerNode int, drawKey func() (history.KeyIndex, bool)) (peerLoad, appLoad) {
	return f.measurePeerLoadFor(*floodDuration, apps, nodes, ratePerNode, drawKey)
}

func (f *fixture) measurePeerLoadFor(duration time.Duration, apps []readerApp, nodes []wire.NodeID, ratePerNode int, drawKey func() (history.KeyIndex, bool)) (total peerLoad, reads appLoad) {
	before := map[wire.NodeID]api.Counters{}
	for _, node := range nodes {
		before[node] = f.GetNode(node).GetNodeStatus().Counters
	}
	reads = f.runAppReads(apps, ratePerNode, duration, drawKey)
	for _, node := range nodes {
		after := f.GetNode(node).GetNodeStatus().Counters
		requestCount := float64(after.PeerRequests-before[node].PeerRequests) + float64(ratePerNode)*duration.Seconds()
		if total.requestCount += requestCount; requestCount > total.maxRequestCount {
			total.maxRequestCount, total.busiestNode = requestCount, node
		}
		total.readRequestCount += float64(after.PeerReadRequests - before[node].PeerReadRequests)
	}
	return total, reads
}

func drawStoredKey(f *fixture) history.KeyIndex {
	return history.KeyIndex(f.Random.IntN(floodedKeyCount))
}

func TestFloodStaysAtItsTargets(t *testing.T) {
	for name, drawKey := range map[string]func(*fixture) history.KeyIndex{
		"distinct":  drawStoredKey,
		"absent":    func(f *fixture) history.KeyIndex { return history.KeyIndex(2*floodedKeyCount + f.Random.IntN(50_000)) },
		"one shard": func(f *fixture) history.KeyIndex { return f.FindKey(dataShard, drawStoredKey(f)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, apps := startLoadedFixture(t)
			targets, others := f.ListNodes()[:*floodNodeCount/10], f.ListNodes()[*floodNodeCount/10:]
			f.runAppReads(apps, normalReadRate, *floodDuration/2, f.drawZipfKey)
			normal, normalReads := f.measurePeerLoad(apps, others)
			f.startFlood(targets, 2000, 512, drawKey)
			flooded, reads := f.measurePeerLoad(apps, others)
			loadRatio := flooded.maxRequestCount * float64(len(others)) / flooded.requestCount
			costRatio, spreadRatio := flooded.readRequestCount/normal.readRequestCount, flooded.requestCount/normal.requestCount
			t.Logf("A3 %.2f, A5 %.2f, A8 %.2f; %v; before the flood %v", loadRatio, costRatio, spreadRatio, reads, normalReads)
			f.require(reads.countMisses() == 0 && loadRatio <= 4 && costRatio <= 1.5 && spreadRatio <= 1.5, "a gate failed")
		})
	}
}

func TestFloodOfNearlyHalfOfTheNodesCausesNoMiss(t *testing.T) {
	for name, addressCount := range map[string]uint64{"repeated addresses": 111, "new addresses": math.MaxUint32} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, apps := startLoadedFixture(t)
			f.runAppReads(apps, normalReadRate, *floodDuration/2, f.drawZipfKey)
			f.startFlood(f.ListNodes()[:*floodNodeCount*45/100], 1300, addressCount, drawStoredKey)
			flooded, reads := f.measurePeerLoad(apps, f.ListNodes())
			t.Logf("%.1f peer requests a read; %v", flooded.readRequestCount/float64(len(reads)), reads)
			f.require(reads.countMisses() == 0, "a read missed its timeout")
		})
	}
}

func (f *fixture) countRefusals(nodes []wire.NodeID) (count uint64) {
	for _, node := range nodes {
		counters := f.GetNode(node).GetNodeStatus().Counters
		count += counters.BudgetRefusals + counters.CongestionRefusals
	}
	return count
}

// The cluster is idle before, and a tenth of it is down, so no survey is complete before its timeout.
func TestSurgeIsNotRefused(t *testing.T) {
	t.Parallel()
	f, apps := startLoadedFixture(t)
	f.Crash(f.ListNodes()[:*floodNodeCount/10]...)
	reads := f.runAppReads(apps, 8*normalReadRate, *floodDuration/2, f.drawZipfKey)
	refusalCount := f.countRefusals(f.ListNodes()[*floodNodeCount/10:])
	t.Logf("%d refusals; %v", refusalCount, reads)
	f.require(reads.countMisses() == 0 && refusalCount == 0, "a read was refused, or missed its timeout")
}

func TestShardsThatAreDownDoNotAffectTheOthers(t *testing.T) {
	t.Parallel()
	f, apps := startLoadedFixture(t)
	f.runAppReads(apps, normalReadRate, *floodDuration/2, f.drawZipfKey)
	groups, blocked := f.GetNode(0).GetNodeStatus().Directory, []wire.NodeID{}
	isAvailable := func(shard wire.ShardID) bool {
		return 2*len(excludeNodes(groups[shard].Members, blocked...)) > len(groups[shard].Members)
	}
	for _, shard := range []wire.ShardID{1, 2} {
		for isAvailable(shard) {
			blocked = append(blocked, excludeNodes(groups[shard].Members, blocked...)[0])
		}
	}
	f.Pause(blocked...)
	f.Isolate(blocked...)
	reads := f.runAppReads(apps, normalReadRate, 2**floodDuration, func() (history.KeyIndex, bool) {
		key, _ := f.drawZipfKey()
		return key, isAvailable(wire.GetShard(sim.GetKeyName(key), f.Config.ShardCount))
	})
	refusalCount := f.countRefusals(excludeNodes(f.ListNodes(), blocked...))
	t.Logf("%d blocked nodes, %d refusals; %v", len(blocked), refusalCount, reads)
	f.require(reads.countMisses() == 0 && refusalCount < uint64(len(reads)/20), "a read of a healthy shard missed its timeout, or over 5%% were refused")
}
