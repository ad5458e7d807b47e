package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// writeLoad is the outcome of scheduleWrites. latencies has an entry for each write with a definite result.
type writeLoad struct {
	writeCount int
	latencies  []time.Duration
}

// scheduleWrites sends writes to random nodes at Poisson arrival times.
func (f *fixture) scheduleWrites(rate float64, duration time.Duration, newWrite func() *sim.Write) *writeLoad {
	load := &writeLoad{writeCount: int(rate * duration.Seconds())}
	for range load.writeCount {
		f.Schedule(time.Duration(f.Random.Int64N(int64(duration))), func() {
			startedAt, write := f.Now(), newWrite()
			f.StartAttempt(wire.NodeID(f.Random.IntN(f.Config.NodeCount)), write, func(api.WriteResult, error) {
				if write.IsSettled() {
					load.latencies = append(load.latencies, f.Now()-startedAt)
				}
			})
		})
	}
	return load
}

// waitForWrites returns the median latency, once the first attempt of every write has a definite result.
func (f *fixture) waitForWrites(load *writeLoad) time.Duration {
	f.t.Helper()
	f.waitUntil("a definite result of every write", func() bool { return len(load.latencies) == load.writeCount })
	slices.Sort(load.latencies)
	return load.latencies[load.writeCount/2]
}

// measurePeerRequests returns the peer requests that each node receives during run, and their mean.
func (f *fixture) measurePeerRequests(run func()) (counts []float64, mean float64) {
	for _, node := range f.ListNodes() {
		counts = append(counts, -float64(f.GetNode(node).GetNodeStatus().Counters.PeerRequests))
	}
	run()
	for _, node := range f.ListNodes() {
		counts[node] += float64(f.GetNode(node).GetNodeStatus().Counters.PeerRequests)
		mean += counts[node] / float64(len(counts))
	}
	return counts, mean
}

// The group size, each node's client rates and the hot key's rate are those of 4,096 nodes. With 8 shards, so are the groups of each node.
func TestHotWrittenKeyStaysWithinLoadRatio(t *testing.T) {
	const readRate, writeRate, hotRate, duration = 9400, 310, 280, 3 * time.Second
	for _, test := range []struct{ shardCount, valueSize int }{{8, 1 << 10}, {8, 8 << 10}, {16, 1 << 10}, {16, 8 << 10}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			config, valueSize := newConfig(), test.valueSize
			config.NodeCount, config.ShardCount, config.Tuning.GroupSize, config.Tuning.CopyCount = 256, test.shardCount, 37, 0
			f := startFixture(t, config)
			// Every node polls a shard that has never rotated.
			f.SetLayoutFrozen(false)
			for shard := range wire.ShardID(config.ShardCount + 1) {
				f.waitUntil("the first rotation of every shard", func() bool { return f.GetShardProgress(shard).AppliedEpoch > 1 })
			}
			f.rotate(1)
			hotCounts, _ := f.measurePeerRequests(func() {
				f.waitForWrites(f.scheduleWrites(hotRate, duration, func() *sim.Write { return f.NewPut(0, valueSize) }))
			})
			maxRate := slices.Max(hotCounts) / duration.Seconds()
			t.Logf("the hot key alone causes at most %.0f requests a second on a node", maxRate)
			f.require(maxRate < hotRate/2, "a node received a request for at least half of the writes")

			drawKey := func() history.KeyIndex { return history.KeyIndex(1 + f.Random.IntN(50_000)) }
			f.scheduleWrites(writeRate, duration, func() *sim.Write { return f.NewPut(drawKey(), 1<<10) })
			hot := f.scheduleWrites(hotRate, duration, func() *sim.Write {
				if f.Random.IntN(2) == 0 {
					return f.NewPut(0, valueSize).RequireAbsence()
				}
				return f.NewPut(0, valueSize)
			})
			counts, mean := f.measurePeerRequests(func() { f.runReads(f.ListNodes(), readRate, duration, drawKey) })
			clientCount := (readRate + writeRate + hotRate) * duration.Seconds() / float64(config.NodeCount)
			loadRatio, latency := (slices.Max(counts)+clientCount)/(mean+clientCount), f.waitForWrites(hot)
			t.Logf("load ratio = %.2f, mean rate = %.0f, median latency = %v", loadRatio, (mean+clientCount)/duration.Seconds(), latency)
			f.require(loadRatio <= 3.2 && latency < 200*time.Millisecond, "the load ratio exceeds 3.2, or the median latency 200 ms")
		})
	}
}
