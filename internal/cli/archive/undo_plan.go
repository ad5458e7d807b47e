package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
)

// planBatchSize is the number of keys whose timelines are in memory.
const planBatchSize = 100_000

// undoPlanner decides what an undo does with each key, from the archive alone.
type undoPlanner struct {
	archive *Archive
	options UndoOptions
	result  *UndoResult
	// known has the tokens of the archive, and current those of the cluster. unverified is the result of loadLineages.
	known, current, unverified lineages
	// isSelected is indexed by token ID, and reports that its changes are undone.
	isSelected   map[string]bool
	earlierUndos undoRecords
	// taintedHashes becomes the record of this undo. taintedMutex guards it while keys are read concurrently.
	taintedHashes []uint64
	taintedMutex  sync.Mutex
	// periods are those that can have a change to undo.
	periods []undoPeriod
	// movedAt is the result of findMoveTime.
	movedAt time.Time
}

// undoPeriod is the part of a period that an undo reads.
type undoPeriod struct {
	// base is nil if the period has none.
	base     *baseFile
	segments []segmentFile
}

func (a *Archive) newUndoPlanner(options UndoOptions, earlierUndos undoRecords, result *UndoResult) *undoPlanner {
	planner := &undoPlanner{archive: a, options: options, earlierUndos: earlierUndos, result: result}
	for periodIndex, p := range a.listUsablePeriods() {
		read := undoPeriod{segments: a.segments[periodIndex]}
		if start, exists := p.findBase(options.Since); exists {
			read = undoPeriod{base: new(a.getBaseFile(start)), segments: a.listSegmentsFrom(periodIndex, start.Segment)}
		} else if len(p.Bases) > 0 {
			read.base = new(a.getBaseFile(p.Bases[0]))
		}
		// A shard that was ahead of the others may have changes after CompleteUntil, so only a later start excludes a period.
		if !p.StartedAt.After(options.Since) {
			planner.periods = nil
		}
		planner.periods = append(planner.periods, read)
	}
	if a.manifest.getLastPeriod().EndCause != "" {
		planner.periods = append(planner.periods, undoPeriod{})
	}
	return planner
}

func (planner *undoPlanner) isUndone(change Change) bool {
	return !change.Time.Before(planner.options.Since) && planner.isSelected[change.TokenID]
}

// hasRevokedWriter returns keyState.hasRevokedWriter.
func (planner *undoPlanner) hasRevokedWriter(change Change) bool {
	_, isKnown := planner.known[change.TokenID]
	_, isValid := planner.current[change.TokenID]
	return !planner.isUndone(change) &&
		(planner.earlierUndos.containsHash(hashChange(change)) || isKnown && !isValid && !change.Time.Before(planner.options.Since))
}

// isUntraced reports that an unknown token may be a descendant of a selected one, or even with KeepsCreated a replacement.
func (planner *undoPlanner) isUntraced(tokenID string) bool {
	_, isKnown := planner.known[tokenID]
	_, isUnverified := planner.unverified[tokenID]
	_, isValid := planner.current[tokenID]
	mayLackImporter := isUnverified && !isValid && planner.options.IsSuccessor && !planner.options.KeepsCreated
	return (!isKnown || mayLackImporter) && tokenID != "" && slices.ContainsFunc(planner.options.TokenIDs, planner.known.mayHaveCreatedTokens)
}

// selectTokens combines the cluster's current tokens with those that the archive has seen.
func (planner *undoPlanner) selectTokens(ctx context.Context, source Source) error {
	options, result, current := planner.options, planner.result, lineages{}
	snapshot, err := source.ListTokens(ctx)
	if err = cmp.Or(err, current.addTokens(snapshot.Tokens)); err != nil {
		return fmt.Errorf("list the tokens: %w", err)
	}
	planner.current = current
	maps.Copy(planner.known, current)
	if planner.isSelected, err = planner.known.selectTokens(options.TokenIDs, options.OwnTokenID, options.KeepsCreated); err != nil {
		return err
	}
	result.ValidTokenIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(current)), func(id string) bool { return !planner.isSelected[id] })
	since := getLaterTime(options.Since, planner.known.findFirstCreation(options.TokenIDs))
	if result.Gaps = planner.archive.manifest.listGapsSince(since); planner.movedAt.After(since) {
		result.Gaps = append(result.Gaps, Gap{Until: planner.movedAt, Cause: moveGapCause})
	}
	return nil
}

// collectKeys adds the keys of the undone changes to sorter, and describes their tokens in the result.
func (planner *undoPlanner) collectKeys(ctx context.Context, sorter *shardsort.Sorter) error {
	options, result, known := planner.options, planner.result, planner.known
	hasWritten, isUntraced := map[string]bool{}, map[string]bool{}
	needsChanges := func(tokenID string) bool {
		hasWritten[tokenID] = true
		return planner.isSelected[tokenID] || planner.isUntraced(tokenID)
	}
	for _, read := range planner.periods {
		for _, segment := range read.segments {
			err := segment.visitTokens(ctx, options.Since, needsChanges, func(change Change) error {
				switch {
				case !strings.HasPrefix(change.Key, options.Prefix):
					return nil
				case !planner.isSelected[change.TokenID]:
					isUntraced[change.TokenID] = true
					return nil
				}
				result.ChangeCounts[change.TokenID]++
				return sorter.Add(1, client.Entry{Key: change.Key})
			})
			if err != nil {
				return err
			}
		}
	}
	result.UntracedTokenIDs = slices.Sorted(maps.Keys(isUntraced))
	for _, id := range options.TokenIDs {
		if !hasWritten[id] && !known.mentionsToken(id) {
			return fmt.Errorf("the token ID %s is unknown: no such token has written since %s, or is known to the cluster or the archive", id, FormatTime(options.Since))
		}
	}
	return sorter.Finish()
}

// visitTimelines passes each key of sorter to visit, in ascending order.
func (planner *undoPlanner) visitTimelines(ctx context.Context, sorter *shardsort.Sorter, visit func(key string, folded *timeline) error) error {
	var keys []string
	visitBatch := func() error {
		timelines, err := planner.readTimelines(ctx, keys)
		for index := 0; index < len(keys) && err == nil; index++ {
			err = visit(keys[index], &timelines[index])
		}
		keys = keys[:0]
		return err
	}
	err := sorter.VisitEntries(func(_ int, entry client.Entry) error {
		if keys = append(keys, entry.Key); len(keys) < cmp.Or(planner.options.batchSize, planBatchSize) {
			return nil
		}
		return visitBatch()
	})
	if err == nil && len(keys) > 0 {
		err = visitBatch()
	}
	return err
}

func (planner *undoPlanner) readTimelines(ctx context.Context, keys []string) ([]timeline, error) {
	timelines := make([]timeline, len(keys))
	for _, read := range planner.periods {
		if err := planner.startPeriod(ctx, read.base, keys, timelines); err != nil {
			return nil, err
		}
		for _, segment := range read.segments {
			err := segment.visitKeys(ctx, keys, func(keyIndex int, change Change, located location) error {
				state := newChangeState(change, segment.dataFile, located)
				state.hasRevokedWriter = planner.hasRevokedWriter(change)
				folded := &timelines[keyIndex]
				if folded.addChange(change, state, planner.isUndone(change)); folded.cleanState != nil {
					planner.addTaintedHashes(hashChange(change), hashState(change.Key, state))
				}
				return nil
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return timelines, nil
}

func (planner *undoPlanner) addTaintedHashes(hashes ...uint64) {
	planner.taintedMutex.Lock()
	defer planner.taintedMutex.Unlock()
	planner.taintedHashes = append(planner.taintedHashes, hashes...)
}

// startPeriod gives each timeline its key's state in file, which may be nil.
func (planner *undoPlanner) startPeriod(ctx context.Context, file *baseFile, keys []string, timelines []timeline) error {
	if file == nil {
		for index := range timelines {
			timelines[index].startPeriod(new(keyState), 0)
		}
		return nil
	}
	states := slices.Repeat([]keyState{{isKnown: true, isAbsent: true}}, len(keys))
	summary, err := file.visitKeys(ctx, keys, func(keyIndex int, value []byte, located location) {
		states[keyIndex] = keyState{isKnown: true, hash: sha256.Sum256(value), file: file.dataFile, location: located}
	})
	for index, key := range keys {
		states[index].hasRevokedWriter = planner.earlierUndos.containsHash(hashState(key, &states[index]))
		timelines[index].startPeriod(&states[index], cmp.Or(summary.ShardVersions[file.sharding.GetShard(key)], math.MaxUint64))
	}
	return err
}
