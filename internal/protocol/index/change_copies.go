package index

import (
	"math"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// MoveGoal selects the objects of a ChangeLog that need new copies: those that depend on the nodes that are leaving
// Holders, and for a relayout those from before MinEpoch.
type MoveGoal struct {
	Holders  *placement.HolderSet
	MinEpoch wire.Epoch
}

// Selects reports whether object needs new copies.
func (goal MoveGoal) Selects(object *wire.Reference) bool {
	return object.Epoch < goal.MinEpoch || goal.Holders.HasLeavingNodes() && goal.Holders.DependsOnLeavingNodes(object.Holders)
}

func (goal MoveGoal) isEmpty() bool { return goal.MinEpoch == 0 && !goal.Holders.HasLeavingNodes() }

// ListSegmentsToMove returns up to limit segments after sequence, oldest first, that may have an object that goal selects.
func (l *ChangeLog) ListSegmentsToMove(goal MoveGoal, sequence uint64, limit int) (segments []wire.Segment) {
	if !goal.isEmpty() {
		l.AscendSegments(sequence, func(segment wire.Segment) bool {
			if segment.OldestEpoch < goal.MinEpoch || goal.Holders.HasLeavingNodes() && segment.CountedVersion < goal.Holders.Version {
				segments = append(segments, segment)
			}
			return len(segments) < limit
		})
	}
	return segments
}

// HasTailValueToMove reports whether goal selects a value of the tail.
func (l *ChangeLog) HasTailValueToMove(goal MoveGoal) (isSelected bool) {
	if !goal.isEmpty() {
		l.AscendTail(0, func(change wire.Change) bool {
			isSelected = change.Record.Value != nil && goal.Selects(change.Record.Value)
			return !isSelected
		})
	}
	return isSelected
}

// CountPendingMoves returns the number of segments for which goal must wait. The tail counts as one.
func (l *ChangeLog) CountPendingMoves(goal MoveGoal) int {
	count := len(l.ListSegmentsToMove(goal, 0, math.MaxInt))
	if l.HasTailValueToMove(goal) {
		count++
	}
	return count
}
