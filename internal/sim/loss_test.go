package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// lossCost is the outcome of runHotWrites.
type lossCost struct {
	readLoad
	failedWriteCount, totalByteCount, leaderByteCount int
}

// runHotWrites reads and writes a few keys of one group of 37, with values of 1 KB in the log entries.
// Four members lose floodedLossRate of their datagrams, and receive reads whose results do not count.
func runHotWrites(t *testing.T, format wire.Format, networkLossRate, floodedLossRate float64) (cost lossCost) {
	t.Helper()
	const duration, writeRate, keyCount = 4 * time.Second, 280, 50
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.InlineValueSize = 48, 37, 2048
	config.Settings.Format = format
	f := startFixture(t, config)
	leader, flooded, nodes := f.getLeader(), f.getFollowers()[:4], f.getNonMembers()
	f.Network.Conditions.LossRate = networkLossRate
	for _, node := range f.ListNodes() {
		f.GetMachine(node).SentByteCount = 0
	}
	for _, node := range flooded {
		f.GetMachine(node).LossRate = floodedLossRate
	}
	drawKey := func() history.KeyIndex { return history.KeyIndex(f.Random.IntN(keyCount)) }
	for index := range int(duration.Seconds() * writeRate) {
		f.Schedule(time.Duration(index)*time.Second/writeRate, func() {
			f.startGet(flooded[index%len(flooded)], drawKey())
			f.StartAttempt(nodes[index%len(nodes)], f.NewPut(drawKey(), 1000), func(_ api.WriteResult, err error) {
				if err != nil {
					cost.failedWriteCount++
				}
			})
		})
	}
	f.Schedule(duration, func() {
		for _, node := range f.ListNodes() {
			cost.totalByteCount += f.GetMachine(node).SentByteCount
		}
		cost.leaderByteCount = f.GetMachine(leader).SentByteCount
	})
	cost.readLoad = f.runReads(nodes, 500, duration, drawKey)
	f.RunFor(5 * time.Second)
	t.Logf("network loss %v, flooded loss %v: %+v", networkLossRate, floodedLossRate, cost)
	return cost
}

func TestLossDoesNotMultiplyPeerBytes(t *testing.T) {
	t.Parallel()
	// With forwarding, a leader sends a sixth of the bytes, but the same repairs. Its limit is thus on the growth, and the same in both formats.
	if sim.PreviousFormat >= wire.SafetyFormat {
		t.Skip("this build runs no format without forwarding")
	}
	baseLeaderByteCount := 0
	for _, format := range []wire.Format{sim.PreviousFormat, wire.FormatVersion} {
		normal := runHotWrites(t, format, 0, 0)
		baseLeaderByteCount = max(baseLeaderByteCount, normal.leaderByteCount)
		for _, test := range []struct{ networkLossRate, floodedLossRate, maxRatio float64 }{
			{0.01, 0, 1.15}, {0.05, 0, 1.5}, {0, 0.4, 1.25}, {0, 0.7, 1.25},
		} {
			cost := runHotWrites(t, format, test.networkLossRate, test.floodedLossRate)
			leaderRatio := 1 + float64(cost.leaderByteCount-normal.leaderByteCount)/float64(baseLeaderByteCount)
			ratio := max(float64(cost.totalByteCount)/float64(normal.totalByteCount), leaderRatio)
			if ratio > test.maxRatio || cost.errorCount+cost.failedWriteCount > 0 || cost.maxLatency > 2*time.Second {
				t.Errorf("format %d, %+v: the bytes grew by a factor of %.2f, with the outcome %+v", format, test, ratio, cost)
			}
		}
	}
}
