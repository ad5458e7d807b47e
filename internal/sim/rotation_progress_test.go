package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// Each term is far shorter than the transfer of the state, and the next leader is another member.
func TestRotationOutlastsElections(t *testing.T) {
	config := newLargeStateConfig(t, 5, 100_000, 0)
	config.NodeCount = 64
	f := startFixture(t, config)
	for _, node := range f.getNonMembers() {
		f.GetMachine(node).Capacity.BytesPerSecond = 400_000
	}
	f.SetLayoutFrozen(false)
	startedAt, epoch, via, leaders := f.Now(), f.getEpoch(), f.getNonMembers()[0], f.recordLeaderTerms()
	hasRotated := func() bool { return f.getEpoch() > epoch }
	for !f.RunUntil(hasRotated, 1500*time.Millisecond) {
		f.require(f.Now()-startedAt < 30*time.Second, "no rotation in %d terms", len(leaders))
		leader := f.getLeader()
		dropped := dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return sent.from == leader })
		f.saveVia(via, f.NewPut(0, inlineSize))
		f.removeRules(dropped)
	}
	f.require(len(leaders) >= 3, "the rotation spanned only %d terms", len(leaders))
	f.freezeLayout()
}

// Any leader falls seconds behind, so it is replaced before it can finish a rotation, unless its timeouts grow.
func TestOverloadedShardRotates(t *testing.T) {
	t.Parallel()
	const coreShare, readRate, writeRate, step, stepCount = 0.015, 1000, 60, 40 * time.Second, 3
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 48, 17, 5*time.Second
	f := startFixture(t, config)
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Capacity.CoreShare = coreShare
	}
	drawKey := func() history.KeyIndex { return history.KeyIndex(f.Random.IntN(5000)) }
	f.scheduleWrites(writeRate, (stepCount+1)*step, func() *sim.Write { return f.NewPut(drawKey(), 1000) })
	f.Schedule(3*time.Second, func() { f.SetLayoutFrozen(false) })
	epoch := f.getEpoch()
	for range stepCount {
		f.runReads(f.ListNodes(), readRate, step, drawKey)
	}
	t.Logf("%d rotations in %v", f.getEpoch()-epoch, stepCount*step)
	f.require(f.getEpoch()-epoch >= 3, "the shard rotated fewer than 3 times")
}
