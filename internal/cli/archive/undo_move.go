package archive

import (
	"context"
	"io"
	"time"

	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const moveGapCause = "the keys were then restored from a predecessor, whose archive has them"

// findMoveTime returns the time at which the last restore has stored its first key, if the base of the undo precedes that, and
// the cluster had not accepted writes as a successor. A follower may run from before a move, and then has no gap for the predecessor's writes.
func (planner *undoPlanner) findMoveTime(ctx context.Context) (movedAt time.Time, _ error) {
	if !planner.options.IsSuccessor || len(planner.periods) == 0 || planner.periods[0].base == nil {
		return movedAt, nil
	}
	var summary backup.Summary
	err := planner.periods[0].base.lookUpKeys(ctx, 1, func(_ io.ReaderAt, terms *index, _ int) error { return readSummary(terms, &summary) })
	var generation wire.Generation
	for _, version := range listCompleteVersions(planner.archive.manifest.Cursor) {
		generation = max(generation, wire.Version(version).GetGeneration())
	}
	if err != nil || summary.Generation >= uint64(generation) {
		return movedAt, err
	}
	hasLaterWrite, sharding := false, planner.archive.manifest.getSharding()
	for _, segment := range planner.periods[0].segments {
		err := segment.visitChanges(ctx, "", func(change Change) error {
			switch changeGeneration := wire.Version(change.Version).GetGeneration(); {
			case changeGeneration >= generation:
				movedAt = change.Time
			// A successor refuses writes until the end of its move, but accepts another restore.
			case len(summary.Predecessors) > 0 && uint64(changeGeneration) == summary.Generation && change.Version > summary.ShardVersions[sharding.GetShard(change.Key)]:
				hasLaterWrite = true
			default:
				return nil
			}
			return errStopVisit
		})
		if !movedAt.IsZero() || hasLaterWrite {
			return movedAt, nil
		}
		if err != nil {
			return movedAt, err
		}
	}
	// No change dates the restore, or it is in a later period.
	return getLaterTime(planner.archive.manifest.getLastPeriod().CompleteUntil, planner.options.Since.Add(time.Millisecond)), nil
}
