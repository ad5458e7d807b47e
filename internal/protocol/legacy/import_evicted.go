package legacy

import (
	"slices"
)

// The other shards count a part as complete even if this one has evicted its run. This shard must count it too, or it
// would lend the start of that import to the next.

// maxEvictedPartCount limits importTable.EvictedParts.
const maxEvictedPartCount = 4 * maxImportRunCount

// recordEvictedPart does nothing unless run may still complete a part.
func recordEvictedPart(table *importTable, run importRun) {
	if run.Parts.Count == 0 || run.IsAbandoned || run.IsComplete || run.IsImportOver && !run.IsInputAssumed {
		return
	}
	table.EvictedParts = append(table.EvictedParts, run)
	table.EvictedParts = table.EvictedParts[max(0, len(table.EvictedParts)-maxEvictedPartCount):]
}

// findEvictedPart returns nil if a greater fence has replaced that of id.
func findEvictedPart(table *importTable, id importRunID) *importRun {
	if index := slices.IndexFunc(table.EvictedParts, func(run importRun) bool { return run.Run.ID == id.ID && run.Run.Fence <= id.Fence }); index >= 0 {
		return &table.EvictedParts[index]
	}
	return nil
}

func deleteEvictedParts(table *importTable, isDeleted func(importRun) bool) {
	if table.EvictedParts = slices.DeleteFunc(table.EvictedParts, isDeleted); len(table.EvictedParts) == 0 {
		table.EvictedParts = nil
	}
}

// applyToEvictedPart suspends or closes command.Run, which findEvictedPart must find.
func (s *Shard) applyToEvictedPart(table *importTable, command *importCommand) {
	evicted := *findEvictedPart(table, command.Run)
	if command.Action != importSuspend || command.PrecedesReset || s.isPartOutdated(evicted, command) {
		deleteEvictedParts(table, func(run importRun) bool { return run.Run == evicted.Run })
		if !command.PrecedesReset && (command.Action == importComplete || command.Action == importSuspend) {
			s.recordClosedPart(table, evicted, command)
		}
	}
}

// endEvictedParts keeps the evicted runs of the import of command.Parts, which has importIDs, from counting for the next.
func endEvictedParts(table *importTable, command *importCommand, importIDs []uint64) {
	deleteEvictedParts(table, func(run importRun) bool { return hasJoinedParts(&run, command.Parts) })
	for index := range table.EvictedParts {
		if run := &table.EvictedParts[index]; isReadingPart(run, command) && !slices.Contains(importIDs, run.ReimportID) {
			run.EndedInputDigest, run.EndedStartVersion = command.Parts.InputDigest, run.StartVersion
		}
	}
}
