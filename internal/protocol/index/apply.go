package index

import (
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/legacy"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A shard at either limit refuses writes until a flush or the write ID floor makes room. A quota
// refuses a token earlier.
const (
	MaxRecentSize  = 16 << 20
	MaxResultCount = 1 << 21
)

// Effect is what applying one entry did.
type Effect struct {
	Nonce  uint64
	Result wire.Result
	// Superseded holds the values that no state from now on refers to as current.
	Superseded []*wire.Reference
	// Unstored holds values that neither this entry nor a later one stores. An earlier one may have.
	Unstored []wire.Record
	// Offloaded holds the values that the state no longer has inline.
	Offloaded []OffloadedValue
	// Changed, unless nil, covers the keys that a write or an import has changed.
	Changed *wire.KeyRange
}

// Apply applies the committed entry after s.Applied, deterministically. It fails, and changes nothing, if this program
// does not know the entry's command or one of its fields. Another member may apply that entry, so the caller must
// neither skip it nor treat s as current.
func (s *State) Apply(entry wire.Entry) (effect Effect, err error) {
	switch {
	case s.Successor != nil:
		effect.Result.Status = wire.StatusSealed
	case len(entry.Command) == 0:
		// Raft appends an empty entry for each leader. It has no format, so old entries may still follow.
		s.advancePosition(entry.Position)
	case legacy.IsCommand(entry.Command):
		return s.replayLegacyEntry(entry)
	default:
		command, err := wire.DecodeCommand(entry.Command)
		if err != nil {
			return effect, err
		}
		s.advancePosition(entry.Position)
		s.upgradeLegacyState()
		effect = s.applyCommand(command)
	}
	return effect, nil
}

// applyCommand has a case for every wire.CommandKind.
func (s *State) applyCommand(command *wire.Command) Effect {
	effect, resultCount, recentSize := Effect{Nonce: command.Nonce}, s.results.GetCount(), s.recent.GetSize()
	s.recordIDTimes(command)
	s.results.SetLimit(int(command.ResultLimit))
	s.storeCopySequences(command.CopySequences...)
	switch body := command.Body.(type) {
	case *wire.NoOp:
	case *wire.Write:
		version := s.Metadata.Version
		s.Metadata.RecentLimit = min(body.RecentLimit, MaxRecentSize)
		if s.applyWrites(body, command, &effect); s.Metadata.Version != version {
			effect.Changed = new(wire.NewSingleKeyRange(body.Record.Key))
			s.Metadata.ApplyNextFormatRules(body)
			s.changes.appendWrites(command, version, s.FindRecent(body.Record.Key), &effect)
		}
		s.findUnstoredValues(body, command.Merged, &effect)
		// Each of the writes has charged its own token.
		return effect
	case *wire.Cancel:
		effect.Result = s.applyCancel(body, command.Token)
	case *wire.Swap:
		effect.Result.Status = s.applySwapOnce(body, command, &effect)
	case *wire.ValueOffload:
		effect.Result = s.applyValueOffload(body, &effect)
	case *wire.CopyUpdate:
		s.applyPageCopies(body.Pages)
	case *wire.FeedUpdate:
		s.changes.applyUpdate(body, feedFloors{s.GetChangePosition().Generation, s.Metadata.CatalogVersion, s.Watermark}, &effect)
	case *wire.ImportCommand:
		effect.Result = s.applyImportCommand(body, command.Token)
	case *wire.CatalogChange:
		effect.Result = s.applyCatalogChange(body)
	case *wire.Seal:
		effect.Result.Status = s.applySeal(&body.Successor)
	case wire.MetadataUpdate:
		s.applyMetadataUpdate(body)
		s.applyFloorsToImports()
	default:
		panic(fmt.Sprintf("the state machine has no rule for %T, which is in the table of command kinds", body))
	}
	s.chargeToken(command.Token, resultCount, recentSize)
	return effect
}

func (s *State) applyCatalogChange(change *wire.CatalogChange) wire.Result {
	if recorded, hasResult := s.findResult(change.ID); hasResult {
		return getResult(recorded)
	}
	catalog, result := s.getCatalog(), wire.WriteRecord{ID: change.ID}
	switch result.Status = catalog.Apply(change); result.Status {
	case wire.StatusFull:
		return wire.Result{Status: wire.StatusFull}
	case wire.StatusApplied:
		s.Metadata.Version, result.Version = catalog.GetVersion(), catalog.GetVersion()
	default:
	}
	return s.recordResult(result)
}

// applySwapOnce records the result of a swap that imports keys. Its proposer tries again after a rejection,
// so a duplicate of a swap that was applied must never look rejected, nor the reverse.
func (s *State) applySwapOnce(swap *wire.Swap, command *wire.Command, effect *Effect) wire.Status {
	if len(swap.NewPages) == 0 || len(swap.OldSeeds) == 0 || swap.ImportedSegment != nil && len(swap.ImportedKeys) == 0 {
		return wire.StatusMalformed
	}
	if len(swap.ImportedKeys) == 0 {
		return s.applySwap(swap, command, effect)
	}
	swapID := scopeWriteID(swap.ImportID, string(swap.NewPages[0].Object.Seed[:]))
	for _, id := range []wire.WriteID{swapID, scopeWriteID(swap.ImportID, "")} {
		if recorded, hasResult := s.findResult(id); hasResult {
			return recorded.Status
		}
	}
	if status := s.checkImportSwap(swap); status != wire.StatusApplied {
		return status
	}
	// An import can outpace the segments, and would then displace changes that are far younger than the retention.
	if !s.results.HasRoom(command.Token) || s.changes.GetTailSize() > MaxTailSizeForValues {
		return wire.StatusFull
	}
	status := s.applySwap(swap, command, effect)
	if status != wire.StatusApplied && swap.ImportedSegment != nil {
		// The recorded result rejects every duplicate too.
		effect.Superseded = append(effect.Superseded, &swap.ImportedSegment.Object)
	}
	return s.recordResult(wire.WriteRecord{ID: swapID, Status: status}).Status
}

// applySwap replaces pages. A seed never returns to the table, so equal seeds mean an equal key range.
func (s *State) applySwap(swap *wire.Swap, command *wire.Command, effect *Effect) wire.Status {
	start := swap.NewPages[0].Start
	oldPages, end := s.GetPageRun(start, len(swap.OldSeeds))
	if len(oldPages) == 0 || oldPages[0].Start != start {
		return wire.StatusOutdated
	}
	if oldPages[0].Object.Seed == swap.NewPages[0].Object.Seed {
		return wire.StatusApplied
	}
	if !slices.EqualFunc(oldPages, swap.OldSeeds, func(page wire.Page, seed wire.Seed) bool { return page.Object.Seed == seed }) || SumRevisions(oldPages) != swap.OldRevisionSum {
		return wire.StatusOutdated
	}
	if slices.ContainsFunc(swap.NewPages, func(page wire.Page) bool { return page.RecordCount > 0 && page.OldestEpoch < s.Watermark }) {
		return wire.StatusBelowWatermark
	}
	if swap.ImportedSegment != nil && swap.ImportedSegment.OldestEpoch < s.Watermark {
		return wire.StatusBelowWatermark
	}
	isImport := len(swap.ImportedKeys) > 0
	if swap.CatalogVersion < s.Metadata.CatalogVersion {
		return wire.StatusCatalogOutdated
	}
	if isImport && swap.Version.GetGeneration() < s.Metadata.RestoringGeneration {
		return wire.StatusOutdated
	}
	var merged []*wire.Record
	hasConflict := false
	s.recent.VisitRecords(start, end, func(record *wire.Record) {
		if s.isRecordMerged(record, swap) {
			merged = append(merged, record)
		} else if slices.Contains(swap.ImportedKeys, wire.HashKey(record.Key)) {
			hasConflict = true
		}
	})
	if hasConflict {
		return wire.StatusOutdated
	}
	merged, isAccepted := s.applySwapToSalvage(swap, merged)
	if !isAccepted {
		return wire.StatusOutdated
	}
	for _, record := range merged {
		if s.recent.DeleteRecord(record); record.Value != nil && slices.Contains(swap.FreshVersions, record.Version) {
			effect.addSuperseded(record)
		}
	}
	for _, page := range oldPages {
		s.deletePage(&page)
	}
	for _, page := range swap.NewPages {
		s.storePage(&page)
	}
	s.changes.appendSwap(swap, command, effect)
	if isImport {
		// States with equal counters must have equal keys. A restore has no run.
		if swap.ImportRun != (wire.WriteID{}) {
			s.Metadata.Version++
		}
		s.Metadata.Version = max(s.Metadata.Version, swap.Version+1)
		s.recordImportSwap(swap, command.Token)
		for _, hash := range swap.ImportedKeys {
			s.deleteKeyMarker(hash)
		}
		effect.Changed = &wire.KeyRange{Start: start, End: end}
	}
	return wire.StatusApplied
}

func isSuccessor(descriptor *wire.Descriptor, shard wire.ShardID, epoch wire.Epoch) bool {
	return descriptor.Group.Shard == shard && descriptor.Group.Epoch > epoch && descriptor.HasDistinctMembers()
}

// applySeal ends the group. The proposed watermark is an upper bound, which the live objects lower.
func (s *State) applySeal(proposed *wire.Descriptor) wire.Status {
	if !isSuccessor(proposed, s.Shard, s.Epoch) {
		return wire.StatusMalformed
	}
	successor := *proposed
	for _, summary := range s.GetRanges() {
		successor.Watermark = min(successor.Watermark, summary.OldestEpoch)
	}
	s.Watermark = max(s.Watermark, min(successor.Watermark, s.changes.GetOldestEpoch()))
	successor.Watermark, successor.Seal = s.Watermark, s.Applied
	s.Successor = &successor
	return wire.StatusApplied
}
