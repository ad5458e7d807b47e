package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestWriteIsSavedWhileEverySyncIsVerySlow(t *testing.T) {
	const syncLatency = 1500 * time.Millisecond
	f := startFixture(t, newThreeNodeConfig())
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency}
	}
	// The copies wait for the sync of an earlier write.
	f.startAttempt(f.getLeader(), f.NewPut(1, inlineSize))
	f.RunFor(100 * time.Millisecond)
	_, err := f.Attempt(f.getLeader(), f.NewPut(0, 100_000))
	f.require(err == nil, "the first large write returned %v", err)
	for range 4 {
		for _, size := range []int{inlineSize, 8000, 100_000} {
			f.RunFor(2 * syncLatency)
			_, err := f.Attempt(f.getLeader(), f.NewPut(0, size))
			f.require(err == nil, "a write of %d bytes returned %v", size, err)
		}
	}
}

func TestSlowCommitDoesNotRepeatAStepOfTheWriteIDFloor(t *testing.T) {
	const syncLatency, maxStepCount = 1500 * time.Millisecond, 4
	f := startFixture(t, newThreeNodeConfig())
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency}
	}
	appends, stepIndexes := recordMessages(f, func(_ message, body *wire.RaftMessage) bool { return body.Group.Shard == dataShard }), map[uint64]bool{}
	f.RunFor(maxStepCount * index.DefaultResultRetention / 64)
	for _, sent := range appends.messages {
		for _, entry := range sent.Body.(*wire.RaftMessage).Entries {
			stepIndexes[entry.Position.Index] = true
		}
	}
	f.require(len(stepIndexes) > 0 && len(stepIndexes) <= maxStepCount, "the idle shard appended %d entries, expected 1 to %d", len(stepIndexes), maxStepCount)
}
