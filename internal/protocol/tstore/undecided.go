package tstore

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// listUndecidedChanges returns the keys that the unapplied entries of the log would change. It applies them to a copy of the state.
func (g *group) listUndecidedChanges() (changes []wire.UndecidedChange) {
	if g.state.Applied.Index >= g.log.last.Index {
		return nil
	}
	state := g.state.Clone()
	for _, encoded := range g.log.getEntries(state.Applied.Index, g.log.last.Index) {
		entry, previousVersion := decodeEntry(encoded), state.Floors.Version
		result, change := state.Apply(entry).Result, wire.UndecidedChange{Position: entry.Position}
		switch command, err := wire.DecodeCommand(entry.Command); {
		case err == nil && command.Write != nil && state.Floors.Version != previousVersion:
			change.Keys = wire.NewSingleKeyRange(command.Write.Record.Key)
		case err == nil && command.Swap != nil && len(command.Swap.ImportedKeys) > 0 && result.Status == wire.StatusApplied:
			change.Keys.Start = command.Swap.NewPages[0].Start
			_, change.Keys.End = state.GetPageRun(change.Keys.Start, len(command.Swap.NewPages))
		default:
			continue
		}
		changes = append(changes, change)
	}
	return changes
}

// selectUndecidedRanges omits the changes whose entries precede applied, or cannot follow it.
func selectUndecidedRanges(changes []wire.UndecidedChange, applied wire.Position) (ranges []wire.KeyRange) {
	for _, change := range changes {
		if change.Position.Index > applied.Index && change.Position.Term >= applied.Term {
			ranges = append(ranges, change.Keys)
		}
	}
	return ranges
}
