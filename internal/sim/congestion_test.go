package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// countDatagramsUnderLoad runs the load of one shard at full scale.
func (f *fixture) countDatagramsUnderLoad(duration time.Duration) (datagramCount int, reads readLoad) {
	const readRate, writeRate, keyCount = 1200, 40, 100
	nodes := f.ListNodes()
	f.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		datagramCount += env.GetFragmentCount(len(sent.Payload))
		return simenv.Deliver
	}
	drawKey := func() history.KeyIndex { return history.KeyIndex(f.Random.IntN(keyCount)) }
	for index := range int(duration.Seconds() * writeRate) {
		f.Schedule(time.Duration(index)*time.Second/writeRate, func() {
			f.StartAttempt(nodes[index%len(nodes)], f.NewPut(drawKey(), 1000), func(api.WriteResult, error) {})
		})
	}
	f.Schedule(duration, func() { f.Network.Filter = nil })
	reads = f.runReads(nodes, readRate, duration, drawKey)
	return datagramCount, reads
}

func TestHedgedWriteIsAppendedOnce(t *testing.T) {
	f := startLargeGroupFixture(t)
	indexes := map[uint64]bool{}
	recordMessages(f, func(_ message, batch *wire.RaftMessage) bool {
		for _, entry := range batch.Entries {
			if scope, _ := wire.GetCommandScope(entry.Command); scope == wire.ScopeOneKey {
				indexes[entry.Position.Index] = true
			}
		}
		return false
	})
	results := dropMessages[*wire.Result](f, nil)
	f.Schedule(2500*time.Millisecond, func() { f.removeRules(results) })
	f.save(f.NewPut(0, objectSize))
	f.require(len(results.messages) > 2 && len(indexes) == 1, "%d lost results caused %d entries, expected 1", len(results.messages), len(indexes))
}

func TestCongestionLowersPeerTraffic(t *testing.T) {
	t.Parallel()
	const duration = 4 * time.Second
	for _, test := range []struct {
		roundTrip time.Duration
		lossRate  float64
	}{{400 * time.Millisecond, 0.05}, {900 * time.Millisecond, 0.1}} {
		config := newConfig()
		config.NodeCount, config.Tuning.GroupSize = 48, 37
		f := startFixture(t, config)
		normalConditions := f.Network.Conditions
		normalCount, _ := f.countDatagramsUnderLoad(duration)

		f.Network.Conditions = simenv.NetworkConditions{
			Latency: simenv.Latency{Min: test.roundTrip * 45 / 100, Max: test.roundTrip * 55 / 100}, LossRate: test.lossRate,
		}
		onsetCount, _ := f.countDatagramsUnderLoad(duration)
		congestedCount, _ := f.countDatagramsUnderLoad(duration)
		t.Logf("round trip %v: %d datagrams normally, %d at the onset, %d later", test.roundTrip, normalCount, onsetCount, congestedCount)
		if congestedCount > normalCount {
			t.Errorf("round trip %v: %d datagrams, expected at most %d", test.roundTrip, congestedCount, normalCount)
		}

		f.Network.Conditions = normalConditions
		f.countDatagramsUnderLoad(duration)
		if _, reads := f.countDatagramsUnderLoad(time.Second); reads.errorCount > 0 {
			t.Errorf("round trip %v: %d reads failed after the congestion", test.roundTrip, reads.errorCount)
		}
	}
}
