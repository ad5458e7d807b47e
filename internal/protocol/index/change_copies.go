package index

import (
	"math"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ListUncountedSegments returns up to limit segments, oldest first, that may depend on the nodes that are leaving holders.
func (l *ChangeLog) ListUncountedSegments(holders *placement.HolderSet, limit int) (segments []wire.Segment) {
	if holders.HasLeavingNodes() {
		l.AscendSegments(0, func(segment wire.Segment) bool {
			if segment.CountedVersion < holders.Version {
				segments = append(segments, segment)
			}
			return len(segments) < limit
		})
	}
	return segments
}

// TailDependsOnLeavingNodes reports whether holders.DependsOnLeavingNodes is true for a value of the tail.
func (l *ChangeLog) TailDependsOnLeavingNodes(holders *placement.HolderSet) (depends bool) {
	if holders.HasLeavingNodes() {
		l.AscendTail(0, func(change wire.Change) bool {
			depends = change.Record.Value != nil && holders.DependsOnLeavingNodes(change.Record.Value.Holders)
			return !depends
		})
	}
	return depends
}

// CountPendingMoves returns the number of segments for which a removal of nodes must wait. The tail counts as one.
func (l *ChangeLog) CountPendingMoves(holders *placement.HolderSet) int {
	count := len(l.ListUncountedSegments(holders, math.MaxInt))
	if l.TailDependsOnLeavingNodes(holders) {
		count++
	}
	return count
}
