package sim_test

import (
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// TestBulkWrites keeps 1,024 puts of distinct keys in progress, and requires four times the design rate.
func TestBulkWrites(t *testing.T) {
	if *skewNodeCount == 0 {
		t.Skip("-skew-nodes is not set")
	}
	f := startProfileFixture(t, readProfile{nodeCount: *skewNodeCount, roundTrip: 2 * time.Millisecond}, *profileSeedFlag)
	f.MaxEventCount = math.MaxInt
	f.limitCapacity()
	nodes, phase, key := f.ListNodes(), &scalePhase{fixture: f}, history.KeyIndex(0)
	f.Network.Filter = phase.countMessage
	var startPut func()
	startPut = func() {
		key++
		recordOutcome := newOutcomeRecorder[api.WriteResult](phase, &phase.writeLatencies, &phase.writeErrorCount)
		f.StartAttempt(nodes[f.Random.IntN(len(nodes))], f.NewPut(key, 1<<10), func(result api.WriteResult, err error) {
			recordOutcome(result, err)
			f.Schedule(2*time.Millisecond, startPut)
		})
	}
	for range 1024 {
		startPut()
	}
	f.RunFor(*floodDuration)
	phase.checkOutcomes("writes", phase.writeLatencies, phase.writeErrorCount, 0.01)
	phase.logTraffic(*floodDuration)
	writeRate := float64(len(phase.writeLatencies)-phase.writeErrorCount) / floodDuration.Seconds()
	t.Logf("%.0f writes/s, totals %+v", writeRate, f.GetCounters())
	f.require(writeRate >= 4*writesPerNode*float64(len(nodes)), "the write rate is below four times the design rate")
}

// The relays first observe a slow leader. Then results are lost, so each write reaches the leader through several nodes.
func TestWriteBurstBypassesTheLogAndIsAppendedOnce(t *testing.T) {
	const writeCount, valueSize = 400, 4000
	f := startLargeGroupFixture(t)
	slowResults := dropMessages[*wire.Result](f, nil)
	f.Schedule(time.Second, func() { f.releaseMessages(slowResults) })
	f.waitForWrites(f.scheduleWrites(1000, 200*time.Millisecond, func() *sim.Write { return f.NewPut(history.KeyIndex(writeCount+f.Random.IntN(10_000)), inlineSize) }))
	entrySizes := map[uint64]int{}
	recordMessages(f, func(_ message, batch *wire.RaftMessage) bool {
		for _, entry := range batch.Entries {
			if scope, _ := wire.GetCommandScope(entry.Command); scope == wire.ScopeOneKey {
				entrySizes[entry.Position.Index] = len(entry.Command)
			}
		}
		return false
	})
	results := dropMessages[*wire.Result](f, nil)
	f.Schedule(800*time.Millisecond, func() { f.removeRules(results) })
	nodes, savedCount, inlineCount := f.ListNodes(), 0, 0
	for index := range writeCount {
		f.StartAttempt(nodes[index%len(nodes)], f.NewPut(history.KeyIndex(index), valueSize), func(_ api.WriteResult, err error) {
			if err == nil {
				savedCount++
			}
		})
	}
	f.waitUntil("the last write", func() bool { return savedCount == writeCount })
	for _, size := range entrySizes {
		if size > valueSize {
			inlineCount++
		}
	}
	f.require(len(entrySizes) == writeCount, "%d writes caused %d entries", writeCount, len(entrySizes))
	f.require(inlineCount > 0 && inlineCount < writeCount/2, "%d values are in the log, expected some and under half", inlineCount)
}
