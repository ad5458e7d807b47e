package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestMemberThatLagsAtARotationCatchesUp(t *testing.T) {
	t.Parallel()
	const valueSize, writeInterval = 32 << 10, 3 * time.Millisecond
	config := newLargeStateConfig(t, 3, 200_000, 0)
	config.Tuning.CompactionBytes, config.Tuning.InlineValueSize, config.Tuning.RecentBudget = 1, valueSize, 1<<20
	f := startFixture(t, config)
	node, leader, epoch := f.getFollowers()[0], f.getLeader(), f.getEpoch()
	runWrites := func(duration time.Duration) {
		for range duration / writeInterval {
			nextAt := f.Now() + writeInterval
			f.saveVia(leader, f.NewPut(0, valueSize))
			f.RunFor(max(0, nextAt-f.Now()))
		}
	}
	members := f.getMembers()
	dropMessages(f, func(sent message, _ *wire.ProbeRequest) bool { return !slices.Contains(members, sent.to) })
	stopped := f.stopReplication(node)
	runWrites(3 * time.Second)
	f.SetLayoutFrozen(false)
	f.waitUntil("a rotation", func() bool { return f.getEpoch() > epoch })
	f.SetLayoutFrozen(true)
	f.removeRules(stopped)
	runWrites(15 * time.Second)
	f.require(slices.Contains(f.getStatus().ActiveMembers, node), "node %d is not active", node)
}
