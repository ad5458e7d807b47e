package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// UndoOptions select the changes to undo.
type UndoOptions struct {
	// TokenIDs also selects the tokens that "token revoke" would select with KeepsCreated and the token OwnTokenID.
	TokenIDs     []string
	KeepsCreated bool
	OwnTokenID   string
	// IsSuccessor means that the cluster may have imported tokens.
	IsSuccessor bool
	Since       time.Time
	Prefix      string
	// IsJobComplete means that the undo has no writer although it is no dry run, so it still saves its record.
	IsJobComplete bool
	// ReportKey is called once for each key, and never concurrently. lastWriter is the ID of the last token that the archive has for it.
	ReportKey func(key string, outcome UndoOutcome, lastWriter string) error

	// batchSize replaces planBatchSize in tests.
	batchSize int
}

// UndoResult is valid also with an error.
type UndoResult struct {
	KeyCounts map[UndoOutcome]int64 `json:"key_counts"`
	// ChangeCounts has the number of selected changes of each token.
	ChangeCounts map[string]int64 `json:"change_counts"`
	// LateChangeCount is the number of changes that the selected tokens made during the undo, and that it has not undone.
	LateChangeCount int64 `json:"late_change_count,omitempty"`
	// ValidTokenIDs are the selected tokens that are not revoked.
	ValidTokenIDs []string `json:"valid_token_ids,omitempty"`
	// UntracedTokenIDs have written, and were revoked before the archive learned whether a selected token created them.
	UntracedTokenIDs []string `json:"untraced_token_ids,omitempty"`
	// Gaps may hide changes.
	Gaps []Gap `json:"gaps,omitempty"`
	// RecordError, unless empty, says why a later undo cannot learn which states are forged.
	RecordError string `json:"record_error,omitempty"`
	// PlannedWriteCount is the number of keys that need a write.
	PlannedWriteCount int64 `json:"-"`
}

// IsComplete reports that no key may still have a state that the selected tokens caused.
func (result UndoResult) IsComplete() bool {
	counts := result.KeyCounts
	return counts[OutcomeLaterWrite]+counts[OutcomeUnknownValue]+counts[OutcomeGap] == 0 && !result.NeedsRepetition() &&
		len(result.UntracedTokenIDs)+len(result.Gaps) == 0 && result.RecordError == ""
}

// NeedsRepetition reports that keys have changed during the undo.
func (result UndoResult) NeedsRepetition() bool {
	return result.KeyCounts[OutcomeConflict]+result.LateChangeCount > 0
}

// WriteCondition is the state of a key that an undo may replace.
type WriteCondition struct {
	Version uint64
	// ValueHash, unless empty, also accepts another version with a value of this SHA-256 hash, because the reset of a
	// shard renews the versions, and causes a gap.
	ValueHash []byte
}

// UndoWriter changes the keys of a cluster, and never overwrites a change that follows its creation. It passes each key to
// its ReportFunc, possibly later and concurrently.
type UndoWriter interface {
	// AddWrite stores entry, or with OutcomeDeleted deletes its key, if that meets condition. With OutcomeRecreated the key must be
	// absent and unchanged instead.
	AddWrite(entry client.Entry, outcome UndoOutcome, condition WriteCondition) error
	// Finish completes the added writes.
	Finish(ctx context.Context, report ReportFunc) error
}

// ReportFunc receives the outcome of a write, which is OutcomeConflict, OutcomeUnchanged or the one that was added.
type ReportFunc func(key string, outcome UndoOutcome) error

// Undo restores the state that each key had before the selected tokens changed it, unless another token has changed it since.
// writer is nil in a dry run. Nothing is written before every value has been read and verified.
func (a *Archive) Undo(ctx context.Context, source Source, clusterID string, writer UndoWriter, options UndoOptions) (UndoResult, error) {
	result := UndoResult{KeyCounts: map[UndoOutcome]int64{}, ChangeCounts: map[string]int64{}}
	var mutex sync.Mutex
	// hasTaintedTarget has the keys that need a write, and a check afterwards.
	hasTaintedTarget := map[string]bool{}
	report := func(key string, outcome UndoOutcome, lastWriter string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if hasTaintedTarget[key] && outcome != OutcomeConflict {
			outcome = OutcomeLaterWrite
		}
		result.KeyCounts[outcome]++
		return options.ReportKey(key, outcome, lastWriter)
	}
	planner, err := a.prepareUndo(ctx, source, clusterID, options, &result)
	if err != nil {
		return result, fmt.Errorf("nothing was changed: %w", err)
	}
	err = planner.planUndo(ctx, func(key string, folded *timeline) (err error) {
		outcome, entry := folded.selectOutcome(), client.Entry{Key: key}
		switch outcome {
		case OutcomeRestored, OutcomeRecreated:
			entry.Value, err = folded.target.readValue()
		case OutcomeDeleted:
		default:
			return report(key, outcome, folded.lastWriter)
		}
		if result.PlannedWriteCount++; folded.isTargetTainted || folded.target.hasRevokedWriter {
			hasTaintedTarget[key] = true
		}
		condition := WriteCondition{Version: folded.lastVersion}
		if folded.isGapAfterLast && folded.last.isKnown {
			condition.ValueHash = folded.last.hash[:]
		}
		switch {
		case err != nil:
			return err
		case writer == nil:
			return report(key, outcome, "")
		default:
			return writer.AddWrite(entry, outcome, condition)
		}
	})
	if err != nil {
		return result, fmt.Errorf("nothing was changed: %w", err)
	}
	if writer != nil || options.IsJobComplete && result.PlannedWriteCount == 0 {
		if err := planner.earlierUndos.saveRecord(a.directory, planner.taintedHashes); err != nil {
			result.RecordError = err.Error()
		}
	}
	if writer == nil {
		return result, nil
	}
	if err := writer.Finish(ctx, func(key string, outcome UndoOutcome) error { return report(key, outcome, "") }); err != nil {
		return result, err
	}
	if err := planner.countLateChanges(ctx, source); err != nil {
		return result, fmt.Errorf("read the changes that were made during the undo: %w", err)
	}
	return result, nil
}

// prepareUndo reads the end of the feed, and selects the tokens.
func (a *Archive) prepareUndo(ctx context.Context, source Source, clusterID string, options UndoOptions, result *UndoResult) (*undoPlanner, error) {
	if err := a.manifest.checkCluster(clusterID); err != nil {
		return nil, err
	}
	if err := a.catchUp(ctx, source, options.Prefix, options.Since); err != nil {
		return nil, fmt.Errorf("read the changes that the archive does not have yet: %w", err)
	}
	if last := a.manifest.getLastPeriod(); last.EndCause == "" && options.Since.After(last.CompleteUntil.Add(wire.MaxClockSkew)) {
		return nil, fmt.Errorf("the time %s is in the future: the cluster's time is %s", FormatTime(options.Since), FormatTime(last.CompleteUntil))
	}
	earlierUndos, err := loadUndoRecords(a.directory)
	if err != nil {
		return nil, err
	}
	planner := a.newUndoPlanner(options, earlierUndos, result)
	if planner.known, planner.unverified, err = loadLineages(a.directory, a.key); err != nil {
		return nil, err
	}
	if planner.movedAt, err = planner.findMoveTime(ctx); err != nil {
		return nil, err
	}
	return planner, planner.selectTokens(ctx, source)
}

// planUndo passes the timeline of each key that has an undone change to visit.
func (planner *undoPlanner) planUndo(ctx context.Context, visit func(string, *timeline) error) error {
	keys, err := shardsort.New(shardsort.Config{ShardCount: 1, MemorySize: sortMemorySize, TemporaryDirectory: planner.archive.temporaryDirectory})
	if err != nil {
		return err
	}
	defer keys.Close()
	if err := planner.collectKeys(ctx, keys); err != nil {
		return err
	}
	return cmp.Or(planner.visitTimelines(ctx, keys, visit), ctx.Err())
}

// countLateChanges reads the feed from the end of the plan. After a gap, the result is incomplete anyway.
func (planner *undoPlanner) countLateChanges(ctx context.Context, source Source) error {
	cursor, options := planner.archive.manifest.Cursor, planner.options
	if cursor == "" {
		return nil
	}
	changeCounts := map[string]int64{}
	err := readUntilCaughtUp(ctx, source, cursor, func(batch client.ChangeBatch) error {
		for _, change := range batch.Changes {
			if !change.Time.Before(options.Since) && strings.HasPrefix(change.Key, options.Prefix) && change.TokenID != options.OwnTokenID {
				changeCounts[change.TokenID]++
			}
		}
		return nil
	})
	// A selected token may have created others meanwhile.
	if err == nil {
		err = planner.selectTokens(ctx, source)
	}
	for _, id := range slices.Sorted(maps.Keys(changeCounts)) {
		if result := planner.result; planner.isSelected[id] {
			result.LateChangeCount += changeCounts[id]
		} else if planner.isUntraced(id) && !slices.Contains(result.UntracedTokenIDs, id) {
			result.UntracedTokenIDs = append(result.UntracedTokenIDs, id)
		}
	}
	return err
}
