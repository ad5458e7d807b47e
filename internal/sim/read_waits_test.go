package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// A slot of this cluster has few readers. Without a budget, their barriers are most of its datagrams.
func TestBarriersOfASmallClusterKeepTheirBudget(t *testing.T) {
	t.Parallel()
	const maxRequestsPerRead = 1.0
	run := startReadRun(t, readProfile{nodeCount: 32, keyCount: 20_000, roundTrip: 6 * time.Millisecond}, 1)
	run.RunFor(3 * time.Second)
	run.latencies, run.Network.Filter = nil, run.applyRules
	requests := recordMessages[*wire.BarrierRequest](run.fixture, nil)
	run.RunFor(3 * time.Second)
	requestsPerRead := float64(len(requests.messages)) / float64(len(run.latencies))
	t.Logf("%.2f barrier requests a read", requestsPerRead)
	run.require(run.errorCount == 0 && requestsPerRead <= maxRequestsPerRead, "%d reads failed, expected none and at most %v requests a read", run.errorCount, maxRequestsPerRead)
}

func TestMemberFetchesNoValueThatItsStateHadInline(t *testing.T) {
	t.Parallel()
	config := newLargeGroupConfig()
	config.CacheSize = 16 << 20
	f := startFixture(t, config)
	var writes []*sim.Write
	f.waitForWrites(f.scheduleWrites(100, 4*time.Second, func() *sim.Write {
		writes = append(writes, f.NewPut(history.KeyIndex(len(writes)), 1<<10))
		return writes[len(writes)-1]
	}))
	f.RunFor(deletionTimeout)
	f.syncDisks(f.ListNodes())
	f.require(len(f.listCopies()) > len(writes)/2, "at most half of %d values were offloaded", len(writes))
	fetches := recordMessages(f, func(sent message, _ *wire.GetRequest) bool { return sent.Class == wire.ClassRead })
	f.requireValues(writes)
	f.require(len(fetches.messages) == 0, "%d reads sent %d fetches, expected none", len(writes), len(fetches.messages))
}

// A round across sites is so long that at most four fit into the timeout of a read.
func TestReadAcrossSitesOutlastsFiveSilentMembers(t *testing.T) {
	t.Parallel()
	const silentCount, key = 5, "silent-members"
	profile := newSiteProfile(150 * time.Millisecond)
	profile.nodeCount, profile.hasWrites = 48, false
	run := startReadRun(t, profile, 1)
	run.RunFor(6 * time.Second)
	run.Network.Filter = run.applyRules
	attemptCount := 0
	dropMessages(run.fixture, func(_ message, request *wire.ReadRequest) bool {
		if request.Key == key {
			attemptCount++
		}
		return request.Key == key && attemptCount <= silentCount
	})
	members, via := run.GetNode(0).GetNodeStatus().Directory[wire.GetShard(key, run.Config.ShardCount)].Members, wire.NodeID(0)
	for slices.Contains(members, via) {
		via++
	}
	var results []error
	sim.StartCall(run.Cluster, via, func(operations api.Operations, done func(api.ReadResult, error)) {
		operations.Read(api.ReadRequest{Key: key}, done)
	}, func(_ api.ReadResult, err error) { results = append(results, err) })
	run.RunFor(2 * time.Second)
	run.require(len(results) == 1 && results[0] == nil, "the read returned %v after %d attempts, expected an answer", results, attemptCount)
}

// The targets are those of scenarios/insider.yaml, at the onset of its block.
func TestReadsAtTheOnsetOfABlockMeetTheLatencyTargets(t *testing.T) {
	if *costNodeCount == 0 {
		t.Skip("-cost.nodes is not set")
	}
	const maxMedian, maxTail = 10 * time.Millisecond, 120 * time.Millisecond
	r := startCostRun(t, costProfile{*costNodeCount, 0, *costKeyCount, *costStoredCount, *costRoundTrip, *profileSeedFlag})
	nodes := r.ListNodes()
	r.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	r.startDesignWrites(nodes[len(nodes)/10:], r.drawKey)
	r.runReads(5 * time.Second)
	for _, node := range nodes[:len(nodes)/10] {
		r.GetMachine(node).LossRate = 1
	}
	reads, _ := r.runReads(5 * time.Second)
	r.require(r.GetFailure() == nil && reads.countMisses() == 0, "%v, with the failure %v, expected no miss", reads, r.GetFailure())
	var violation error
	if median, tail := reads.getQuantile(0.5), reads.getQuantile(0.999); median > maxMedian || tail > maxTail {
		violation = fmt.Errorf("the median is %v and p99.9 %v, expected at most %v and %v", median, tail, maxMedian, maxTail)
	}
	knownbug.ExpectFailure(t, "bug-reads-miss-latency-targets", violation)
}
