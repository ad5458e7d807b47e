package nodesteps

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// stragglerTimeout is how long a step waits while no node completes an earlier step.
const stragglerTimeout = 20 * time.Second

// stepCounts is directory.Roster.StepCounts.
type stepCounts = [wire.AllSteps + 1]int

func countNodes(counts *stepCounts, isSelected func(wire.NodeSteps) bool) (total int) {
	for steps, count := range counts {
		if isSelected(wire.NodeSteps(steps)) {
			total += count
		}
	}
	return total
}

func countNodesAtStep(counts *stepCounts, step wire.NodeSteps) int {
	return countNodes(counts, func(steps wire.NodeSteps) bool { return steps.GetNext() == step })
}

// stepBarrier holds a step of a key replacement until all nodes have completed the earlier ones. So no node
// signs with a new key before every node has that key on disk, and a node that restarts in between can still
// authenticate its peers. The timeouts keep nodes that stay down, or that a flood slows, from blocking the others.
// Those later authenticate them by their retired keys.
//
// A joining node neither waits nor is waited for, because it may not start for days. Of any two nodes, the one that
// switches later has the other's new key from its catalog, and the other can authenticate it by its retired key.
type stepBarrier struct {
	step           wire.NodeSteps
	stragglerCount int
	// opensAt follows the last progress of the stragglers, up to deadline.
	opensAt, deadline time.Duration
}

func (b *stepBarrier) isOpen(ownSteps wire.NodeSteps, counts *stepCounts, now time.Duration) bool {
	step := ownSteps.GetNext()
	if step == 0 || ownSteps.HasJoin() {
		*b = stepBarrier{}
		return step != 0
	}
	stragglerCount := countNodes(counts, func(steps wire.NodeSteps) bool {
		return steps&wire.KeyReplacementSteps&(step-1) != 0 && !steps.HasJoin()
	})
	if step != b.step || stragglerCount > b.stragglerCount {
		b.step, b.stragglerCount, b.deadline = step, -1, now+getStepSpread(wire.StepPublishKey, stragglerCount)+2*stragglerTimeout
	}
	if stragglerCount != b.stragglerCount {
		b.stragglerCount, b.opensAt = stragglerCount, min(now+stragglerTimeout, b.deadline)
	}
	return stragglerCount == 0 || now >= b.opensAt
}
