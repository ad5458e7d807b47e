package sim_test

import (
	"flag"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

var (
	restartNodeCount    = flag.Int("restart-nodes", 0, "run TestRollingRestartDuration with this many nodes")
	restartBlockedShare = flag.Float64("restart-blocked", 0.1, "the share of the nodes that are blocked in TestRollingRestartDuration")
	restartLoadShare    = flag.Float64("restart-load", 1, "the load of TestRollingRestartDuration, as a share of the full one")
	restartBatchLimit   = flag.Int("restart-batches", math.MaxInt, "end TestRollingRestartDuration after this many batches")
	restartSeed         = flag.Uint64("restart-seed", 1, "the seed of TestRollingRestartDuration")
	restartKills        = flag.Bool("restart-kills", false, "end the processes of TestRollingRestartDuration without a handover")
)

const (
	// restartDowntime is from the end of a process to the start of the next.
	restartDowntime     = 3 * time.Second
	restartPollInterval = time.Second
	restartKeyCount     = 2000
)

// rollingRestart is the documented restart loop, under load. Clients make one attempt, through a node that serves.
type rollingRestart struct {
	*fixture
	killsNodes bool
	// serving has the nodes that are neither blocked nor in the current batch.
	serving                       []wire.NodeID
	readLatencies, writeLatencies []time.Duration
	errorCount                    int
	batchSizes                    []int
	isFinished                    bool
}

func startRollingRestart(t *testing.T, seed uint64, nodeCount int, blockedShare, loadShare float64) *rollingRestart {
	f := newFixture(t, sim.Config{
		Seed: seed, NodeCount: nodeCount, ShardCount: placement.GetShardCount(nodeCount), CacheSize: 4 << 20,
		Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour},
	})
	f.MaxEventCount = math.MaxInt
	f.RunFor(10 * time.Second)
	nodes := f.ListNodes()
	f.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	blockedCount := int(blockedShare * float64(nodeCount))
	for _, node := range nodes[:blockedCount] {
		f.GetMachine(node).LossRate = 1
	}
	r := &rollingRestart{fixture: f, serving: nodes[blockedCount:]}
	r.startLoad(loadShare*readsPerNode, func(via wire.NodeID, key history.KeyIndex) {
		f.StartGet(via, key, api.ReadRequest{}, newLatencyRecorder[api.ReadResult](r, &r.readLatencies))
	})
	r.startLoad(loadShare*writesPerNode, func(via wire.NodeID, key history.KeyIndex) {
		f.StartAttempt(via, f.NewPut(key, 1024), newLatencyRecorder[api.WriteResult](r, &r.writeLatencies))
	})
	f.RunFor(15 * time.Second)
	return r
}

func (r *rollingRestart) startLoad(ratePerNode float64, start func(wire.NodeID, history.KeyIndex)) {
	if !r.isFinished {
		start(r.serving[r.Random.IntN(len(r.serving))], history.KeyIndex(r.Random.IntN(restartKeyCount)))
		delay := r.Random.ExpFloat64() / ratePerNode / float64(r.Config.NodeCount)
		r.Schedule(time.Duration(delay*float64(time.Second)), func() { r.startLoad(ratePerNode, start) })
	}
}

// newLatencyRecorder records only the operations that start after the first approval.
func newLatencyRecorder[Result any](r *rollingRestart, latencies *[]time.Duration) func(Result, error) {
	startedAt, isMeasured := r.Now(), len(r.batchSizes) > 0
	return func(_ Result, err error) {
		if isMeasured {
			*latencies = append(*latencies, r.Now()-startedAt)
		}
		if isMeasured && err != nil {
			r.errorCount++
		}
	}
}

// restartNodes returns the time that it has taken.
func (r *rollingRestart) restartNodes(maxBatchCount int) time.Duration {
	startedAt, remaining := r.Now(), slices.Clone(r.serving)
	for len(remaining) > 0 && len(r.batchSizes) < maxBatchCount {
		batch := r.waitForBatch(remaining)
		r.batchSizes, remaining = append(r.batchSizes, len(batch)), excludeNodes(remaining, batch...)
		approvedAt := r.Now()
		r.restartBatch(batch)
		r.t.Logf("%d nodes: approved after %v, and ready %v later", len(batch), approvedAt-startedAt, r.Now()-approvedAt)
	}
	r.isFinished = true
	elapsed := r.Now() - startedAt
	r.RunFor(5 * time.Second)
	slices.Sort(r.readLatencies)
	slices.Sort(r.writeLatencies)
	return elapsed
}

func (r *rollingRestart) waitForBatch(candidates []wire.NodeID) []wire.NodeID {
	for deadline := r.Now() + 2*time.Minute; ; r.RunFor(restartPollInterval) {
		verdict, err := r.ApproveStopBatch(r.serving[0], candidates)
		if err == nil && verdict.Obstacle == "" {
			return verdict.IDs
		}
		r.require(r.Now() < deadline, "no batch was approved: %q, %v", verdict.Obstacle, err)
	}
}

func (r *rollingRestart) restartBatch(batch []wire.NodeID) {
	r.serving = excludeNodes(r.serving, batch...)
	r.RunFor(time.Second) // This is the default shutdown_delay.
	startedCount := 0
	for _, node := range batch {
		scheduleStart := func() {
			r.Schedule(restartDowntime, func() { r.Restart(node); startedCount++ })
		}
		if r.killsNodes {
			r.Crash(node)
			scheduleStart()
		} else {
			r.StartStop(node, scheduleStart)
		}
	}
	r.waitUntil("the starts", func() bool { return startedCount == len(batch) })
	for deadline := r.Now() + time.Minute; slices.ContainsFunc(batch, func(node wire.NodeID) bool { return !r.GetNode(node).GetNodeStatus().IsReady }); {
		r.require(r.Now() < deadline, "a node of %v is not ready", batch)
		r.RunFor(restartPollInterval)
	}
	r.serving = append(r.serving, batch...)
}

// countSlowOperations requires sorted latencies.
func countSlowOperations(latencies []time.Duration, limit time.Duration) int {
	index, _ := slices.BinarySearch(latencies, limit)
	return len(latencies) - index
}

func (r *rollingRestart) logLatencies(name string, latencies []time.Duration, limit time.Duration) {
	count := len(latencies)
	r.t.Logf("%d %s: median %v, p99 %v, p99.9 %v, maximum %v, %d over %v", count, name, latencies[count/2], latencies[count*99/100],
		latencies[count*999/1000], latencies[count-1], countSlowOperations(latencies, limit), limit)
}

func TestRollingRestartDuration(t *testing.T) {
	if *restartNodeCount == 0 {
		t.Skip("-restart-nodes is not set")
	}
	synctest.Test(t, func(t *testing.T) {
		r := startRollingRestart(t, *restartSeed, *restartNodeCount, *restartBlockedShare, *restartLoadShare)
		r.killsNodes = *restartKills
		elapsed := r.restartNodes(*restartBatchLimit)
		t.Logf("%d batches took %v, with the sizes %v and %d errors", len(r.batchSizes), elapsed, r.batchSizes, r.errorCount)
		r.logLatencies("reads", r.readLatencies, 20*time.Millisecond)
		r.logLatencies("writes", r.writeLatencies, 250*time.Millisecond)
	})
}

func TestStopEndsInBoundedTimeWithoutAMajority(t *testing.T) {
	f := startFixture(t, newConfig())
	leader, isStopped := f.getLeader(), false
	f.Isolate(leader)
	f.startAttempt(leader, f.NewPut(0, inlineSize))
	f.RunFor(50 * time.Millisecond)
	f.StartStop(leader, func() { isStopped = true })
	f.require(f.RunUntil(func() bool { return isStopped }, rpc.MaxStopDuration+time.Millisecond), "the node has not stopped after %v", rpc.MaxStopDuration)
}

// Without the handover, the same restart must show what the limits detect.
func TestRollingRestartCostsNoTimeout(t *testing.T) {
	t.Parallel()
	const readLimit, writeLimit, maxSlowShare = 20 * time.Millisecond, 250 * time.Millisecond, 0.002
	for _, killsNodes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := startRollingRestart(t, 1, 32, 0, 0.5)
			r.killsNodes = killsNodes
			r.restartNodes(math.MaxInt)
			r.require(len(r.batchSizes) == 32 && (killsNodes || r.errorCount == 0), "got the batches %v and %d errors", r.batchSizes, r.errorCount)
			for limit, latencies := range map[time.Duration][]time.Duration{readLimit: r.readLatencies, writeLimit: r.writeLatencies} {
				if count := countSlowOperations(latencies, limit); (float64(count) > maxSlowShare*float64(len(latencies))) != killsNodes {
					t.Errorf("%d of %d operations took over %v, and killsNodes is %t", count, len(latencies), limit, killsNodes)
				}
			}
		})
	}
}

// An idle group would otherwise notice the missing leader only after seconds.
func TestStoppingLeaderHasASuccessorBeforeItsProcessEnds(t *testing.T) {
	runOnSeeds(t, newConfig(), 5, func(f *fixture) {
		write, leader, isStopped := f.save(f.NewPut(0, inlineSize)), f.getLeader(), false
		// The first follower in turn stops too.
		follower := f.getMembers()[(slices.Index(f.getMembers(), leader)+1)%len(f.getMembers())]
		f.StartStop(follower, func() {})
		f.StartStop(leader, func() { isStopped = true })
		f.waitUntil("the stop", func() bool { return isStopped })
		f.require(f.getLeader() != leader && f.getLeader() != follower, "node %d leads, and nodes %d and %d have stopped", f.getLeader(), leader, follower)
		f.requireValue(f.getLeader(), 0, write)
	})
}

// The fixture checks the invariants of Raft and the history. Some processes crash during their handover.
func TestHandoverIsSafeOnAnUnreliableNetwork(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, newConfig(), 10, func(f *fixture) {
		f.SetLayoutFrozen(false)
		conditions := f.Network.Conditions
		f.Network.Conditions.LossRate, f.Network.Conditions.DuplicationRate = 0.05, 0.1
		f.Network.Conditions.Latency.TailRate, f.Network.Conditions.Latency.TailMax = 0.05, time.Second
		transfers := recordMessages(f, func(_ message, body *wire.RaftMessage) bool { return body.Type == int32(pb.MsgTimeoutNow) })
		for range 20 {
			leader := f.getLeader()
			f.StartStop(leader, func() {})
			for range 1 + f.Random.IntN(30) {
				via, key := excludeNodes(f.ListNodes(), leader)[0], history.KeyIndex(f.Random.IntN(3))
				f.startAttempt(via, f.NewPut(key, inlineSize))
				f.startGet(via, key)
				f.RunFor(10 * time.Millisecond)
			}
			f.Restart(leader)
			f.RunFor(3 * time.Second)
		}
		f.Network.Conditions = conditions
		f.RunFor(10 * time.Second)
		f.requireValues(f.putKeys(3, inlineSize))
		f.require(len(transfers.messages) >= 10, "only %d of 20 stops have transferred a leadership", len(transfers.messages))
	})
}
