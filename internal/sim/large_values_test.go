package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const largeValueCount = 8

func (f *fixture) sumSentMebibytes(nodes ...wire.NodeID) (sum float64) {
	for _, node := range nodes {
		sum += float64(f.GetMachine(node).SentByteCount) / (1 << 20)
	}
	return sum
}

// limitStreams queues each large message on the links of its sender and of its receiver. Unlike simenv.Capacity, and
// like TCP, it loses none. A stream takes 8 round trips to start.
func (f *fixture) limitStreams(bytesPerSecond int, oneWayDelay time.Duration) {
	outboundIdleAt, inboundIdleAt := map[wire.NodeID]time.Duration{}, map[wire.NodeID]time.Duration{}
	f.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		if len(sent.Payload) < wire.MaxValueSize || f.GetNode(sent.To) == nil {
			return simenv.Deliver
		}
		duration := time.Duration(len(sent.Payload)) * time.Second / time.Duration(bytesPerSecond)
		outboundIdleAt[sent.From] = max(outboundIdleAt[sent.From], f.Now()) + duration
		inboundIdleAt[sent.To] = max(inboundIdleAt[sent.To], f.Now()) + duration
		delay := max(outboundIdleAt[sent.From], inboundIdleAt[sent.To]) - f.Now() + 17*oneWayDelay
		f.Schedule(delay, func() { f.deliverPayload(sent.From, sent.To, sent.Payload) })
		return simenv.Drop
	}
}

func TestLargeValuesDoNotFillALink(t *testing.T) {
	for name, test := range map[string]struct {
		oneWayDelay time.Duration
		downCount   int
	}{"local": {}, "a tenth is down": {downCount: 3}, "round trip of 100 ms": {oneWayDelay: 50 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount = 30, 9, 16
			f := newFixture(t, config)
			f.limitStreams(50e6, test.oneWayDelay)
			f.Network.Conditions.Latency = simenv.Latency{Min: test.oneWayDelay, Max: test.oneWayDelay + time.Millisecond}
			f.rotate(2)
			f.Crash(f.ListNodes()[config.NodeCount-test.downCount:]...)

			startedAt, sentBefore := f.Now(), f.sumSentMebibytes(0)
			var writes []*future[api.WriteResult]
			for key := range history.KeyIndex(largeValueCount) {
				writes = append(writes, f.startAttempt(0, f.NewPut(key, wire.MaxValueSize)))
			}
			for _, write := range writes {
				if _, err := write.wait(f); err != nil {
					t.Errorf("write: %v", err)
				}
			}
			sentCopies := (f.sumSentMebibytes(0) - sentBefore) / largeValueCount
			t.Logf("the writes took %v, and each value left the coordinator %.1f times", f.Now()-startedAt, sentCopies)
			if sentCopies > 3 {
				t.Error("expected at most 3 times")
			}
			for key := range history.KeyIndex(largeValueCount) {
				holderCount := len(f.getEntry(key).ValueHolders)
				f.require(holderCount >= 16-test.downCount, "key %d has %d copies", key, holderCount)
			}

			startedAt, sentBefore = f.Now(), f.sumSentMebibytes(f.ListNodes()...)
			var reads []*future[api.ReadResult]
			for key := range history.KeyIndex(largeValueCount) {
				reads = append(reads, f.startGet(1, key))
			}
			for _, read := range reads {
				_, err := read.wait(f)
				f.require(err == nil, "read: %v", err)
			}
			sentCopies = (f.sumSentMebibytes(f.ListNodes()...) - sentBefore) / largeValueCount
			t.Logf("the reads took %v, and each value was sent %.2f times", f.Now()-startedAt, sentCopies)
			f.require(sentCopies < 1.1, "expected at most once")
		})
	}
}

func TestSlowDisksReceiveFewSpareCopiesOfALargeValue(t *testing.T) {
	for _, syncLatency := range []time.Duration{1900 * time.Millisecond, 2 * time.Second} {
		config := newConfig()
		config.NodeCount, config.Tuning.CopyCount = 70, 16
		f := startFixture(t, config)
		for _, node := range f.getNonMembers() {
			f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency}
		}
		sentBefore := f.sumSentMebibytes(f.ListNodes()...)
		_, err := f.Attempt(f.getLeader(), f.NewPut(0, wire.MaxValueSize))
		f.require(err == nil, "with syncs of %v: %v", syncLatency, err)
		sentCopies := f.sumSentMebibytes(f.ListNodes()...) - sentBefore
		t.Logf("the value was sent %.0f times", sentCopies)
		f.require(sentCopies < 35, "expected at most one round of spares")
	}
}

func TestSyncsOfALargeValueOverlap(t *testing.T) {
	const syncLatency = api.WriteTimeout * 5 / 8
	config := newConfig()
	config.NodeCount, config.Tuning.CopyCount = 70, 16
	runOnSeeds(t, config, 5, func(f *fixture) {
		for _, node := range f.getNonMembers() {
			f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency}
		}
		_, err := f.Attempt(f.getLeader(), f.NewPut(0, wire.MaxValueSize))
		f.require(err == nil, "with syncs of %v: %v", syncLatency, err)
	})
}
