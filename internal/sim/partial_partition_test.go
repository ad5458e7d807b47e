package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestWriteSucceedsThroughANodeThatCannotReachTheLeader(t *testing.T) {
	runOnSeeds(t, newConfig(), 4, func(f *fixture) {
		leader, separated := []wire.NodeID{f.getLeader()}, []wire.NodeID{f.getFollowers()[0], f.getNonMembers()[0]}
		f.Block(leader, separated)
		f.Block(separated, leader)
		// The commits of these writes keep the followers from replacing the leader.
		for delay := time.Duration(0); delay < 15*time.Second; delay += 50 * time.Millisecond {
			f.Schedule(delay, func() { f.startAttempt(leader[0], f.NewPut(1, inlineSize)) })
		}
		for range 5 {
			for _, via := range separated {
				_, err := f.Put(via, 0, inlineSize)
				f.require(err == nil, "write through node %d: %v", via, err)
			}
		}
		f.require(f.getLeader() == leader[0], "the leader has changed")
		f.RunFor(20 * time.Second)
	})
}
