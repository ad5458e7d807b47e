package sim

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestBudgetUsesTheFullGroupSize(t *testing.T) {
	for groupSize, expectedCount := range map[int]int{1: 0, 2: 1, 4: 1, 5: 1, 7: 1, 12: 2, 16: 2} {
		budget := newDamageBudget(Config{NodeCount: 16, Tuning: core.Tuning{GroupSize: groupSize, CopyCount: 3}}, make([]ShardProgress, 1))
		count := 0
		for id := range wire.NodeID(16) {
			if budget.tryLoseState(id, nil) {
				count++
			}
		}
		if count != expectedCount {
			t.Errorf("group size %d allows %d damaged disks, expected %d", groupSize, count, expectedCount)
		}
	}
}

func TestBudgetRenewsAfterEveryShardPassesItsProbedSuccessor(t *testing.T) {
	progress := []ShardProgress{{LeaderEpoch: 3}, {LeaderEpoch: 7}}
	budget := newDamageBudget(Config{NodeCount: 7, Tuning: core.Tuning{GroupSize: 5, CopyCount: 3}}, progress)
	if !budget.tryLoseState(0, nil) {
		t.Fatal("the first damage was refused")
	}
	progress[0].AppliedEpoch, progress[1].AppliedEpoch = 5, 8
	if budget.tryLoseState(1, nil) {
		t.Error("a second node was damaged while shard 1 is in epoch 8")
	}
	progress[1].AppliedEpoch = 9
	if !budget.tryLoseState(1, nil) {
		t.Error("the budget was not renewed")
	}
}

func TestBudgetKeepsOneListedCopy(t *testing.T) {
	// A put on 5 nodes needs only 3 synced copies, although CopyCount is 16.
	budget := newDamageBudget(Config{NodeCount: 5, Tuning: core.Tuning{GroupSize: 5, CopyCount: 16}}, make([]ShardProgress, 1))
	keys := []string{"o1"}
	if !budget.tryLoseCopies(0, keys) || !budget.tryLoseCopies(1, keys) {
		t.Fatal("the loss of the first two copies was refused")
	}
	if budget.tryLoseCopies(2, keys) || budget.tryLoseState(2, keys) {
		t.Error("the loss of a third copy was allowed")
	}
}
