package sim

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// getToleratedDiskCount returns k: how many members of a group may have an old or empty disk. Like the rest
// of this file, it restates the documented bound, so that a defect in the product cannot narrow the test.
func getToleratedDiskCount(groupSize int) int {
	return min(groupSize-1, max(1, groupSize/6))
}

// damageBudget keeps disk faults within the bounds under which no acknowledged write may be lost.
type damageBudget struct {
	// progress is the live view of the invariant checker, indexed by shard.
	progress []ShardProgress

	// damagedNodes lost state while a group that may still be live existed.
	damagedNodes        []wire.NodeID
	maxDamagedNodeCount int
	// renewalEpochs holds the first epoch of each shard whose group was drawn after the last damage.
	renewalEpochs []wire.Epoch

	// lostCopies lists, by disk key, the nodes that ever lost a copy of the object. A reference lists more
	// than maxLostCopyCount holders, so one of them is intact, whichever they are.
	lostCopies       map[string][]wire.NodeID
	maxLostCopyCount int

	// isReserved refuses all damage, while a procedure of the operator uses the budget.
	isReserved bool
}

// newDamageBudget requires explicit values of config.Tuning.GroupSize and config.Tuning.CopyCount.
func newDamageBudget(config Config, progress []ShardProgress) *damageBudget {
	return &damageBudget{
		progress:            progress,
		maxDamagedNodeCount: getToleratedDiskCount(min(config.NodeCount, config.Tuning.GroupSize)),
		renewalEpochs:       make([]wire.Epoch, len(progress)),
		lostCopies:          map[string][]wire.NodeID{},
		maxLostCopyCount:    min(config.Tuning.CopyCount, config.NodeCount/2+1) - 1,
	}
}

// tryLoseState reports whether node id may lose its groups' state and the given copies now, and if so
// charges the budget.
func (b *damageBudget) tryLoseState(id wire.NodeID, objectKeys []string) bool {
	if b.hasEveryShardRotated() {
		b.damagedNodes = nil
	}
	isDamaged := slices.Contains(b.damagedNodes, id)
	if !isDamaged && len(b.damagedNodes) >= b.maxDamagedNodeCount || !b.tryLoseCopies(id, objectKeys) {
		return false
	}
	if !isDamaged {
		b.damagedNodes = append(b.damagedNodes, id)
	}
	b.postponeRenewal()
	return true
}

// postponeRenewal makes hasEveryShardRotated require groups that are drawn from now on.
func (b *damageBudget) postponeRenewal() {
	// The newest leader may already have probed the members of its successor. Epoch 1 exists from the start.
	for shard, progress := range b.progress {
		b.renewalEpochs[shard] = progress.LeaderEpoch + 2
	}
}

func (b *damageBudget) hasEveryShardRotated() bool {
	for shard, progress := range b.progress {
		// The first two groups after a reset may have been drawn before the damage.
		generation := progress.AppliedEpoch.GetGeneration()
		if progress.AppliedEpoch < b.renewalEpochs[shard] || generation > 0 && progress.AppliedEpoch < generation.GetFirstEpoch()+2 {
			return false
		}
	}
	return true
}

// tryLoseCopies reports whether node id may lose the given copies, and if so charges the budget.
func (b *damageBudget) tryLoseCopies(id wire.NodeID, objectKeys []string) bool {
	if b.isReserved {
		return false
	}
	for _, key := range objectKeys {
		if losers := b.lostCopies[key]; len(losers) >= b.maxLostCopyCount && !slices.Contains(losers, id) {
			return false
		}
	}
	for _, key := range objectKeys {
		if !slices.Contains(b.lostCopies[key], id) {
			b.lostCopies[key] = append(b.lostCopies[key], id)
		}
	}
	return true
}
