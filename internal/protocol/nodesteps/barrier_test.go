package nodesteps

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const afterPublishing = wire.StepSaveKeys | wire.StepSwitchKey

func TestStepBarrierWaitsForStragglersUntilTheTimeout(t *testing.T) {
	var barrier stepBarrier
	requireOpen := func(stragglerCount int, now time.Duration, expected bool) {
		t.Helper()
		if barrier.isOpen(afterPublishing, &stepCounts{afterPublishing: 1, wire.KeyReplacementSteps: stragglerCount}, now) != expected {
			t.Fatalf("at %v with %d stragglers, expected isOpen to be %t", now, stragglerCount, expected)
		}
	}
	requireOpen(2, 0, false)
	requireOpen(1, stragglerTimeout, false)
	requireOpen(1, 2*stragglerTimeout-1, false)
	requireOpen(1, 2*stragglerTimeout, true)
	requireOpen(0, 2*stragglerTimeout, true)
}

func TestSlowStragglersCannotHoldTheStepBarrier(t *testing.T) {
	var barrier stepBarrier
	now, counts := time.Duration(0), stepCounts{wire.KeyReplacementSteps: 400}
	for ; !barrier.isOpen(afterPublishing, &counts, now); now += time.Second {
		counts[wire.KeyReplacementSteps]--
	}
	if expected := 42 * time.Second; now != expected {
		t.Errorf("with one of 400 stragglers done each second, the barrier opened after %v, expected %v", now, expected)
	}
}

func TestJoiningNodeIsOutsideTheStepBarrier(t *testing.T) {
	for ownSteps, otherSteps := range map[wire.NodeSteps]wire.NodeSteps{wire.StepSwitchKey: wire.AllSteps, wire.StepSwitchKey | wire.StepJoin: wire.KeyReplacementSteps} {
		var counts stepCounts
		if counts[ownSteps], counts[otherSteps] = 1, 1; !new(stepBarrier).isOpen(ownSteps, &counts, 0) {
			t.Errorf("a node with the steps %b waits for one with %b", ownSteps, otherSteps)
		}
	}
}
