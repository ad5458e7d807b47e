package archive

import (
	"cmp"
	"context"
	"fmt"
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
	Since        time.Time
	Prefix       string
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
}

// IsComplete reports that no key may still have a state that the selected tokens caused.
func (result UndoResult) IsComplete() bool {
	counts := result.KeyCounts
	return counts[OutcomeSameValue]+counts[OutcomeUnknownValue]+counts[OutcomeGap]+result.LateChangeCount == 0 && len(result.UntracedTokenIDs)+len(result.Gaps) == 0
}

// UndoWriter changes the keys of a cluster, and never overwrites a change that follows its creation. It passes each key to
// its ReportFunc, possibly later and concurrently.
type UndoWriter interface {
	// AddWrite stores entry, or with OutcomeDeleted deletes its key, if that has version. With OutcomeRecreated the key must be
	// absent and unchanged instead.
	AddWrite(entry client.Entry, outcome UndoOutcome, version uint64) error
	// Finish completes the added writes.
	Finish(ctx context.Context, report ReportFunc) error
}

// ReportFunc receives the outcome of a write, which is OutcomeConflict or the one that was added.
type ReportFunc func(key string, outcome UndoOutcome) error

// Undo restores the state that each key had before the selected tokens changed it, unless another token has changed it since.
// writer is nil in a dry run. Nothing is written before every value has been read and verified.
func (a *Archive) Undo(ctx context.Context, source Source, clusterID string, writer UndoWriter, options UndoOptions) (UndoResult, error) {
	result := UndoResult{KeyCounts: map[UndoOutcome]int64{}, ChangeCounts: map[string]int64{}}
	var mutex sync.Mutex
	report := func(key string, outcome UndoOutcome, lastWriter string) error {
		mutex.Lock()
		defer mutex.Unlock()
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
		switch {
		case err != nil:
			return err
		case writer == nil:
			return report(key, outcome, "")
		default:
			return writer.AddWrite(entry, outcome, folded.lastVersion)
		}
	})
	if err != nil {
		return result, fmt.Errorf("nothing was changed: %w", err)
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
	if err := a.catchUp(ctx, source, options.Prefix); err != nil {
		return nil, fmt.Errorf("read the changes that the archive does not have yet: %w", err)
	}
	if last := a.manifest.getLastPeriod(); last.EndCause == "" && options.Since.After(last.CompleteUntil.Add(wire.MaxClockSkew)) {
		return nil, fmt.Errorf("the time %s is in the future: the cluster's time is %s", FormatTime(options.Since), FormatTime(last.CompleteUntil))
	}
	snapshot, err := source.ListTokens(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the tokens: %w", err)
	}
	planner := a.newUndoPlanner(options, result)
	return planner, planner.selectTokens(snapshot)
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
	return readUntilCaughtUp(ctx, source, cursor, func(batch client.ChangeBatch) error {
		for _, change := range batch.Changes {
			if planner.isUndone(change) && strings.HasPrefix(change.Key, options.Prefix) && change.TokenID != options.OwnTokenID {
				planner.result.LateChangeCount++
			}
		}
		return nil
	})
}
