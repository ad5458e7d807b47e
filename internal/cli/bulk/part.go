package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// PartOptions are the operator's answers where the shards cannot know to which import a part belongs. See client.ImportRun.
type PartOptions struct {
	EarlierInput string
	ReimportID   uint64
}

// ErrAlreadyImported is the result of Run.SetInputDigest for a part that may be either a repetition or a new import.
var ErrAlreadyImported = errors.New("to start a new import, which overwrites every write and restore since, run all parts with --reimport and that ID")

const earlierInputAdvice = "If that part will not continue, add --earlier-input same to keep those keys, or --earlier-input other to overwrite them"

const outdatedStartAdvice = "To ignore that part, add --earlier-input other, which overwrites the keys that changed between its start and that of the other parts"

func hasProblemDetail(err, detail error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && strings.HasSuffix(problem.Detail, detail.Error())
}

// Import is Cluster.Import, and also decides the result of a part. One that has skipped keys only because of a part
// with another input sends its entries again.
func (run *Run) Import(ctx context.Context, sorter *shardsort.Sorter, options ImportOptions) (ImportTotals, error) {
	totals, err := run.importAndPrepare(ctx, sorter, options)
	options.ReportProgress = func(int) {}
	for errors.Is(err, client.ErrWriteCancelled) && hasProblemDetail(err, api.ErrImportUnconfirmed) {
		startVersions, previous := run.initialStatus.StartVersions, totals
		if err := run.restartPart(ctx); err != nil {
			return totals, err
		}
		if maps.Equal(startVersions, run.initialStatus.StartVersions) && previous.ResumedCount == 0 {
			return totals, fmt.Errorf("%w. %s", api.ErrImportUnconfirmed, earlierInputAdvice)
		}
		totals, err = run.importAndPrepare(ctx, sorter, options)
		totals.StoredCount, totals.SkippedCount = totals.StoredCount+previous.StoredCount, max(0, totals.SkippedCount-previous.StoredCount)
		totals.CreatedCount, totals.OverwrittenCount = totals.CreatedCount+previous.CreatedCount, totals.OverwrittenCount+previous.OverwrittenCount
	}
	if hasProblemDetail(err, api.ErrImportUnconfirmed) {
		err = fmt.Errorf("%w. %s", err, earlierInputAdvice)
	}
	return totals, err
}

func (run *Run) importAndPrepare(ctx context.Context, sorter *shardsort.Sorter, options ImportOptions) (ImportTotals, error) {
	totals, err := run.cluster.Import(ctx, sorter, options)
	if err != nil || run.run.PartCount < 2 {
		return totals, err
	}
	if err := run.cluster.RunRequest(ctx, func(ctx context.Context) error { return run.suspendAndCount(ctx, &totals, true) }); err != nil {
		return totals, err
	}
	return totals, run.cluster.RunRequest(ctx, func(ctx context.Context) error { return run.cluster.Client.PrepareImportRun(ctx, run.run) })
}

// restartPart resumes the run at its first entry. The checkpoint must lose its progress before the shards forget the skips.
func (run *Run) restartPart(ctx context.Context) error {
	run.Checkpoint.state.KeyCounts, run.Checkpoint.state.IsComplete = map[int]int64{}, false
	run.run.Fence, run.run.ResendsEntries = run.run.Fence+1, true
	if err := run.Checkpoint.saveState(); err != nil {
		return err
	}
	if err := run.openInShards(ctx); err != nil {
		return err
	}
	run.startRenewal(ctx)
	return nil
}

// abandonInShards ends a failed run that has no checkpoint. The shards keep the start of a part.
func (run *Run) abandonInShards(ctx context.Context) error {
	if run.run.PartCount > 1 && run.run.InputDigest == 0 {
		return run.cluster.Client.AbandonImportRun(ctx, run.run)
	}
	return run.abortInShards(ctx)
}
