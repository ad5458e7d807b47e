package sim_test

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestWriteSucceedsThroughANodeThatCannotReachTheLeader(t *testing.T) {
	runOnSeeds(t, newConfig(), 4, func(f *fixture) {
		leader, separated := []wire.NodeID{f.getLeader()}, []wire.NodeID{f.getFollowers()[0], f.getNonMembers()[0]}
		f.Block(leader, separated)
		f.Block(separated, leader)
		for range 5 {
			for _, via := range separated {
				_, err := f.Put(via, 0, inlineSize)
				f.require(err == nil, "write through node %d: %v", via, err)
			}
		}
	})
}
