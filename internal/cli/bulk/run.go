package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// runRenewalInterval keeps a run from expiring in the shards that get no keys for a long time.
const runRenewalInterval = 4 * time.Minute

// Run is one process's use of an import run, from before it reads its input until its result.
type Run struct {
	Checkpoint *Checkpoint

	cluster Cluster
	run     *client.ImportRun
	// initialStatus counts the keys that earlier processes have stored.
	initialStatus client.ImportRunStatus
	stopRenewal   context.CancelFunc
	// shortHeadDigest is the unreported head digest of an input that ends within its head, and so may be truncated.
	shortHeadDigest uint64
}

// StartRun opens a new run, or resumes the one in the checkpoint at path. A new checkpoint is saved only once every
// shard has its start version. action names what the checkpoint is valid for.
func (cluster Cluster) StartRun(ctx context.Context, path, action, inputPath string, options PartOptions) (*Run, error) {
	checkpoint, isResumed, err := loadCheckpoint(path, fmt.Sprintf("%s, part %s, into cluster %s", action, cluster.Part, cluster.Sharding.ClusterID))
	if err != nil {
		return nil, err
	}
	state := &checkpoint.state
	if isResumed && state.Run.InputDigest == 0 && state.InputPath != "" && state.InputPath != strconv.Quote(inputPath) {
		return nil, checkpoint.newRefusal(fmt.Errorf("its import did not finish reading %s, which may differ from %q", state.InputPath, inputPath))
	}
	if state.InputPath = strconv.Quote(inputPath); isResumed {
		state.Run.Fence++
		if err := checkpoint.saveState(); err != nil {
			return nil, err
		}
	} else {
		state.Run = client.NewImportRun(nil)
	}
	state.Run.PartNumber, state.Run.PartCount = cluster.Part.Number, cluster.Part.Count
	state.Run.EarlierInput, state.Run.ReimportID, state.Run.ResendsEntries = options.EarlierInput, options.ReimportID, len(state.KeyCounts) == 0
	for shard := 1; shard <= cluster.Sharding.ShardCount; shard++ {
		state.Run.Shards = append(state.Run.Shards, shard)
	}
	run := &Run{Checkpoint: checkpoint, cluster: cluster, run: state.Run, stopRenewal: func() {}}
	if state.IsComplete {
		return run, run.checkGenerations(ctx)
	}
	if err := run.openInShards(ctx); err != nil {
		if !isResumed {
			_ = run.cleanUp(ctx, run.abortInShards) // It has sent no keys, and an abandoned run expires.
		} else if hasProblemDetail(err, api.ErrImportPrepared) {
			// The run has not joined that import, and can be resumed with a ReimportID.
			return nil, fmt.Errorf("%w; %w", err, ErrAlreadyImported)
		} else if errors.Is(err, client.ErrWriteCancelled) && !hasProblemDetail(err, api.ErrAssumedStartOutdated) {
			// The part must be final in every shard, or some would lend its start to the next import.
			_ = run.cleanUp(ctx, run.completeInShards) // The same command repeats this.
		}
		return nil, run.explainRefusal(err)
	}
	run.startRenewal(ctx)
	return run, nil
}

func (run *Run) startRenewal(ctx context.Context) {
	run.stopRenewal()
	ctx, run.stopRenewal = context.WithCancel(ctx)
	go run.cluster.renewRun(ctx, &client.ImportRun{
		ID: run.run.ID, Fence: run.run.Fence, Shards: run.run.Shards, PartNumber: run.run.PartNumber, PartCount: run.run.PartCount,
	})
}

// checkGenerations refuses a complete checkpoint if a restore may have undone its import.
func (run *Run) checkGenerations(ctx context.Context) error {
	savedVersions, _ := run.Checkpoint.state.StartVersions.(map[string]any)
	shard, err := run.findRestoredShard(ctx, run.run.Shards, func(shard int) string { return fmt.Sprint(savedVersions[strconv.Itoa(shard)]) })
	if shard == 0 {
		return err
	}
	_ = run.cleanUp(ctx, run.completeInShards) // The same command repeats this.
	return run.Checkpoint.newRefusal(fmt.Errorf("its import was complete, but shard %d has been restored since that started", shard))
}

// checkResets fails if a shard that status omits has lost the run in a reset, which may also have discarded its keys.
func (run *Run) checkResets(ctx context.Context, status client.ImportRunStatus) error {
	startVersions := run.initialStatus.StartVersions
	shards := slices.DeleteFunc(slices.Sorted(maps.Keys(startVersions)), func(shard int) bool { return status.StartVersions[shard] != "" })
	if len(shards) == 0 {
		return nil
	}
	shard, err := run.findRestoredShard(ctx, shards, func(shard int) string { return startVersions[shard] })
	if err != nil {
		return fmt.Errorf("shard %d no longer has the run, as after a restore that has lost its keys, and reading its generation failed: %w", shards[0], err)
	}
	if shard == 0 {
		return nil
	}
	return fmt.Errorf("shard %d has been restored since the import started, and may have lost its keys: %w", shard, publicapi.ErrImportEnded)
}

// findRestoredShard returns one of shards whose generation is not that of its start version, or zero. The run may be
// closed, so it reads the shards' versions with another.
func (run *Run) findRestoredShard(ctx context.Context, shards []int, getStartVersion func(shard int) string) (int, error) {
	probe := client.NewImportRun(shards)
	var status client.ImportRunStatus
	err := run.cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
		status, err = run.cluster.Client.OpenImportRun(ctx, probe)
		return err
	})
	_ = run.cleanUp(ctx, func(ctx context.Context) error { return run.cluster.Client.CloseImportRun(ctx, probe, false) }) // An abandoned run expires.
	if err != nil {
		return 0, err
	}
	for shard, version := range status.StartVersions {
		if parseGeneration(version) != parseGeneration(getStartVersion(shard)) {
			return shard, nil
		}
	}
	return 0, nil
}

// parseGeneration returns zero for a malformed version.
func parseGeneration(version string) uint64 {
	number, _ := strconv.ParseUint(version, 10, 64)
	return number >> publicapi.GenerationShift
}

func (cluster Cluster) renewRun(ctx context.Context, run *client.ImportRun) {
	for ticks := time.Tick(runRenewalInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			_, _ = cluster.Client.OpenImportRun(ctx, run) // The next import request reports a run that has ended.
		}
	}
}

func (run *Run) openInShards(ctx context.Context) error {
	err := run.cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
		run.initialStatus, err = run.cluster.Client.OpenImportRun(ctx, run.run)
		return err
	})
	if err != nil {
		return err
	}
	run.Checkpoint.state.StartVersions = run.initialStatus.StartVersions
	return run.Checkpoint.saveState()
}

func (run *Run) abortInShards(ctx context.Context) error {
	return run.cluster.Client.CloseImportRun(ctx, run.run, false)
}

// completeInShards does not check the skips of a part, which has been prepared or permanently refused.
func (run *Run) completeInShards(ctx context.Context) error {
	decided := *run.run
	decided.EarlierInput = cmp.Or(decided.EarlierInput, publicapi.EarlierInputSame)
	return run.cluster.Client.CloseImportRun(ctx, &decided, true)
}

// closeRefusedPart counts the part as final in every shard, if one has closed its run because it can never continue.
func (run *Run) closeRefusedPart(ctx context.Context) error {
	status, err := run.cluster.Client.SuspendImportRun(ctx, run.run)
	isFinal := len(status.StartVersions) < len(run.run.Shards)
	if err != nil || !isFinal && run.Checkpoint.path != "" {
		return err
	}
	if isFinal {
		return run.completeInShards(ctx)
	}
	return run.abandonInShards(ctx)
}

// cleanUp calls send with a short timeout, even if ctx has ended.
func (run *Run) cleanUp(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.ImportCleanupTimeout)
	defer cancel()
	return run.cluster.RunRequest(ctx, send)
}

func (run *Run) explainRefusal(err error) error {
	if hasProblemDetail(err, api.ErrAssumedStartOutdated) {
		return fmt.Errorf("%w. %s", err, outdatedStartAdvice)
	}
	if run.run.Fence == 0 || run.Checkpoint.path == "" || !errors.Is(err, client.ErrWriteCancelled) {
		return err
	}
	return run.Checkpoint.newRefusal(err)
}

// ReportInputHead checks the first bytes against the checkpoint, and keeps other divided imports from joining this part
// while it reads. It returns the whole input.
func (run *Run) ReportInputHead(ctx context.Context, input io.Reader) (io.Reader, error) {
	const headSize = 4 << 10
	if run.run.InputDigest != 0 || run.run.PartCount < 2 && run.Checkpoint.path == "" {
		return input, nil
	}
	head, err := io.ReadAll(io.LimitReader(input, headSize))
	if err != nil {
		return nil, err
	}
	if jsonlines.IsUnfinishedFile(head) {
		// The reader refuses it, and the complete file will have another head.
		return io.MultiReader(bytes.NewReader(head), input), nil
	}
	// The digest of a truncated head would differ from that of the same input. A newline in UTF-16 can end with a zero.
	if len(head) < headSize && len(bytes.TrimRight(head, "}\n\x00")) == len(head) {
		return bytes.NewReader(head), nil
	}
	state, digest := &run.Checkpoint.state, xxhash.Sum64(head)
	if state.HeadDigest != 0 && state.HeadDigest != digest {
		return nil, run.Checkpoint.newRefusal(errors.New("its import began to read another input"))
	}
	if len(head) < headSize {
		run.shortHeadDigest = digest
		return bytes.NewReader(head), nil
	}
	return io.MultiReader(bytes.NewReader(head), input), run.reportHeadDigest(ctx, digest)
}

func (run *Run) reportHeadDigest(ctx context.Context, digest uint64) error {
	if run.Checkpoint.state.HeadDigest = digest; run.run.PartCount < 2 {
		return run.Checkpoint.saveState()
	}
	run.run.HeadDigest = digest
	return run.openInShards(ctx)
}

// SetInputDigest checks the whole input against the checkpoint, and joins the other parts that have the same one.
func (run *Run) SetInputDigest(ctx context.Context, digest uint64) error {
	if run.shortHeadDigest != 0 {
		if err := run.reportHeadDigest(ctx, run.shortHeadDigest); err != nil {
			return err
		}
	}
	digest = max(1, digest)
	if saved := run.run.InputDigest; saved != 0 && saved != digest {
		return fmt.Errorf("the checkpoint %q is for input %016x, and this is input %016x; remove it to start again", run.Checkpoint.path, saved, digest)
	}
	if run.run.InputDigest = digest; run.Checkpoint.state.IsComplete {
		return nil
	}
	err := run.openInShards(ctx)
	if hasProblemDetail(err, api.ErrImportPrepared) {
		// Closing the run with its digest would add it to the earlier import.
		run.run.InputDigest = 0
		return fmt.Errorf("%w; %w", err, ErrAlreadyImported)
	}
	return err
}

// Discard ends a run whose input was refused. A resumed run stays resumable.
func (run *Run) Discard(ctx context.Context) error {
	if run.stopRenewal(); run.run.Fence > 0 {
		return nil
	}
	_ = run.cleanUp(ctx, run.abortInShards) // It has sent no keys, and an abandoned run expires.
	return run.Checkpoint.finish(nil)
}

// suspendAndCount sets the counts of totals that a lost response would lower. With isComplete, it also calls checkResets.
func (run *Run) suspendAndCount(ctx context.Context, totals *ImportTotals, isComplete bool) error {
	status, err := run.cluster.Client.SuspendImportRun(ctx, run.run)
	if err == nil {
		totals.CreatedCount = max(totals.CreatedCount, int64(status.CreatedCount-run.initialStatus.CreatedCount))
		totals.OverwrittenCount = max(totals.OverwrittenCount, int64(status.OverwrittenCount-run.initialStatus.OverwrittenCount))
		if unreportedCount := int64(status.StoredCount-run.initialStatus.StoredCount) - totals.StoredCount; unreportedCount > 0 && unreportedCount <= totals.SkippedCount && isComplete {
			totals.StoredCount, totals.SkippedCount = totals.StoredCount+unreportedCount, totals.SkippedCount-unreportedCount
		}
	}
	if err == nil && isComplete {
		return run.checkResets(ctx, status)
	}
	return err
}

// Finish stops every request of the run, corrects totals, and returns importError with its own. After a success,
// the caller prints the result, and calls Complete.
func (run *Run) Finish(ctx context.Context, totals *ImportTotals, importError error) error {
	run.stopRenewal()
	checkpoint := run.Checkpoint
	suspendRun := func(ctx context.Context) error { return run.suspendAndCount(ctx, totals, importError == nil) }
	if importError != nil {
		if err := run.cleanUp(ctx, suspendRun); err != nil && !errors.Is(err, client.ErrWriteCancelled) {
			importError = errors.Join(importError, client.ErrImportUnsettled)
		} else if err == nil && run.run.PartCount > 1 && errors.Is(importError, client.ErrWriteCancelled) {
			importError = errors.Join(importError, run.cleanUp(ctx, run.closeRefusedPart))
		} else if checkpoint.path == "" {
			_ = run.cleanUp(ctx, run.abandonInShards) // A suspended run accepts no request, and expires.
		}
		return errors.Join(run.explainRefusal(importError), checkpoint.saveState())
	}
	// A shard cannot resume a closed run, so the checkpoint must say first that only closing remains.
	checkpoint.state.IsComplete = true
	if err := checkpoint.saveState(); err != nil || run.run.PartCount > 1 {
		return err
	}
	err := run.cluster.RunRequest(ctx, suspendRun)
	if err == nil {
		err = run.cluster.RunRequest(ctx, run.completeInShards)
	} else if errors.Is(err, client.ErrWriteCancelled) && checkpoint.path == "" {
		_ = run.cleanUp(ctx, run.abortInShards) // A suspended run accepts no request, and expires.
	}
	if err != nil {
		return fmt.Errorf("all keys were processed, but completing the run failed: %w", err)
	}
	return nil
}

// Complete makes the same command a new import, except with hasRejectedLines, whose exit code may cause a repetition.
// The request of a part may end its import without a response, so its failure is only written to warnings.
func (run *Run) Complete(ctx context.Context, hasRejectedLines bool, warnings io.Writer) error {
	if run.run.PartCount > 1 {
		run.run.HasRejectedLines = hasRejectedLines && run.Checkpoint.path == ""
		if err := run.cluster.RunRequest(ctx, run.completeInShards); err != nil {
			fmt.Fprintf(warnings, "The part has succeeded, but the next import of this file may need --reimport, because closing its run failed: %v\n", err)
		}
	}
	if hasRejectedLines {
		return nil
	}
	return run.Checkpoint.finish(nil)
}
