package sim_test

import (
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// If each relay received every value that is written, the members would send 22 MB/s here. One member's link has 12.5 MB/s.
func TestHeavilyWrittenHotShardMissesNoRead(t *testing.T) {
	t.Parallel()
	const duration, writeCount, valueSize = 5 * time.Second, 1400, 1 << 10
	config := sim.Config{
		Seed: 1, NodeCount: 576, ShardCount: 4, CacheSize: 16 << 20,
		Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour},
	}
	config.Tuning.GroupSize = 9
	f := &fixture{t: t, Cluster: sim.NewCluster(config)}
	f.MaxEventCount = math.MaxInt
	f.RunFor(7 * time.Second)
	f.limitCapacity()
	drawKey := func() history.KeyIndex { return f.FindKey(dataShard, history.KeyIndex(f.Random.IntN(50_000))) }
	for index := range writeCount {
		f.Schedule(duration*time.Duration(index)/writeCount, func() { f.startAttempt(wire.NodeID(index%config.NodeCount), f.NewPut(drawKey(), valueSize)) })
	}
	reads := f.runAppReads(f.createReaderApps(), normalReadRate, duration, func() (history.KeyIndex, bool) { return drawKey(), true })
	t.Log(reads)
	f.require(reads.countMisses() == 0, "%d reads missed 2 s, expected none", reads.countMisses())
}

// These reads have one attempt each, so no client policy hides an error at the onset.
func TestHotShardWithWritesFailsNoRead(t *testing.T) {
	t.Parallel()
	const duration, writeCount, valueSize = 3 * time.Second, 180, 1 << 10
	f := startProfileFixture(t, readProfile{nodeCount: 128, roundTrip: 2 * time.Millisecond}, 1)
	f.limitCapacity()
	drawKey := func() history.KeyIndex { return f.FindKey(dataShard, history.KeyIndex(f.Random.IntN(50_000))) }
	for index := range writeCount {
		f.Schedule(duration*time.Duration(index)/writeCount, func() { f.startAttempt(wire.NodeID(index%f.Config.NodeCount), f.NewPut(drawKey(), valueSize)) })
	}
	load := f.runReads(f.ListNodes(), 9000, duration, drawKey)
	t.Logf("load = %+v, counters = %+v", load, f.GetCounters())
	f.require(load.errorCount == 0 && int(f.GetCounters().RangeReads) > load.readCount*3/4, "a read failed, or cached ranges answered at most 3/4 of the reads")
}

func TestMemberOfWideSlotEstimatesShardDemand(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slotWidth, keyCount int
		weight              uint32
		isHot               bool
	}{
		"narrow slot":          {slotWidth: 1, keyCount: 4, weight: 10},
		"wide slot":            {slotWidth: 4, keyCount: 4, weight: 10, isHot: true},
		"wide slot of one key": {slotWidth: 4, keyCount: 1, weight: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			// A group of 5 is hot above 55 reads in a slot.
			config.NodeCount, config.Tuning.GroupSize = 24, 5
			f := startFixture(t, config)
			group, member := f.getDescriptor().Group, f.getLeader()
			request := wire.ReadRequest{Group: group, Weight: test.weight, SlotWidth: uint8(test.slotWidth)}
			isHot := false
			for key := range test.keyCount {
				request.Key = sim.GetKeyName(history.KeyIndex(key))
				reply, isReply := f.sendRequest(member, &request).(*wire.ReadReply)
				f.require(isReply, "the read of key %d was refused", key)
				isHot = reply.IsHot
			}
			f.require(isHot == test.isHot, "IsHot = %v, expected %v", isHot, test.isHot)
		})
	}
}
