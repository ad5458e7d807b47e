package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/client"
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
}

// StartRun opens a new run, or resumes the one in the checkpoint at path. A new checkpoint is saved only once every
// shard has its start version. action names what the checkpoint is valid for.
func (cluster Cluster) StartRun(ctx context.Context, path, action string) (*Run, error) {
	checkpoint, isResumed, err := loadCheckpoint(path, fmt.Sprintf("%s, part %s, into cluster %s", action, cluster.Part, cluster.Sharding.ClusterID))
	if err != nil {
		return nil, err
	}
	state := &checkpoint.state
	if isResumed {
		state.Run.Fence++
		if err := checkpoint.saveState(); err != nil {
			return nil, err
		}
	} else {
		state.Run = client.NewImportRun(nil)
	}
	state.Run.PartNumber, state.Run.PartCount = cluster.Part.Number, cluster.Part.Count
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
		} else if errors.Is(err, client.ErrWriteCancelled) {
			// The part must be final in every shard, or some would lend its start to the next import.
			_ = run.cleanUp(ctx, run.completeInShards) // The same command repeats this.
		}
		return nil, run.explainRefusal(err)
	}
	ctx, run.stopRenewal = context.WithCancel(ctx)
	go cluster.renewRun(ctx, &client.ImportRun{
		ID: state.Run.ID, Fence: state.Run.Fence, Shards: state.Run.Shards, PartNumber: cluster.Part.Number, PartCount: cluster.Part.Count,
	})
	return run, nil
}

// checkGenerations refuses a complete checkpoint if a restore may have undone its import. Its own run may be closed, so
// it reads the shards' versions with another.
func (run *Run) checkGenerations(ctx context.Context) error {
	probe := client.NewImportRun(run.run.Shards)
	var status client.ImportRunStatus
	err := run.cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
		status, err = run.cluster.Client.OpenImportRun(ctx, probe)
		return err
	})
	_ = run.cleanUp(ctx, func(ctx context.Context) error { return run.cluster.Client.CloseImportRun(ctx, probe, false) }) // An abandoned run expires.
	if err != nil {
		return err
	}
	savedVersions, _ := run.Checkpoint.state.StartVersions.(map[string]any)
	for shard, version := range status.StartVersions {
		if parseGeneration(version) != parseGeneration(fmt.Sprint(savedVersions[strconv.Itoa(shard)])) {
			_ = run.cleanUp(ctx, run.completeInShards) // The same command repeats this.
			return run.Checkpoint.newRefusal(fmt.Errorf("its import was complete, but shard %d has been restored since that started", shard))
		}
	}
	return nil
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

func (run *Run) completeInShards(ctx context.Context) error {
	return run.cluster.Client.CloseImportRun(ctx, run.run, true)
}

// closeRefusedPart counts the part as final in every shard, if one has closed its run because it can never continue.
func (run *Run) closeRefusedPart(ctx context.Context) error {
	status, err := run.cluster.Client.SuspendImportRun(ctx, run.run)
	isFinal := len(status.StartVersions) < len(run.run.Shards)
	if err != nil || !isFinal && run.Checkpoint.path != "" {
		return err
	}
	return run.cluster.Client.CloseImportRun(ctx, run.run, isFinal)
}

// cleanUp calls send with a short timeout, even if ctx has ended.
func (run *Run) cleanUp(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.ImportCleanupTimeout)
	defer cancel()
	return run.cluster.RunRequest(ctx, send)
}

func (run *Run) explainRefusal(err error) error {
	if run.run.Fence == 0 || !errors.Is(err, client.ErrWriteCancelled) {
		return err
	}
	return run.Checkpoint.newRefusal(err)
}

// ReportInputHead keeps other divided imports from joining this part while it reads. It returns the whole input.
func (run *Run) ReportInputHead(ctx context.Context, input io.Reader) (io.Reader, error) {
	const headSize = 4 << 10
	if run.run.PartCount < 2 || run.run.InputDigest != 0 {
		return input, nil
	}
	head, err := io.ReadAll(io.LimitReader(input, headSize))
	if err != nil {
		return nil, err
	}
	run.run.HeadDigest = xxhash.Sum64(head)
	return io.MultiReader(bytes.NewReader(head), input), run.openInShards(ctx)
}

// SetInputDigest checks the whole input against the checkpoint, and joins the other parts that have the same one.
func (run *Run) SetInputDigest(ctx context.Context, digest uint64) error {
	digest = max(1, digest)
	if saved := run.run.InputDigest; saved != 0 && saved != digest {
		return fmt.Errorf("the checkpoint %q is for input %016x, and this is input %016x; remove it to start again", run.Checkpoint.path, saved, digest)
	}
	if run.run.InputDigest = digest; run.Checkpoint.state.IsComplete {
		return nil
	}
	return run.openInShards(ctx)
}

// Discard ends a run whose input was refused. A resumed run stays resumable.
func (run *Run) Discard(ctx context.Context) error {
	if run.stopRenewal(); run.run.Fence > 0 {
		return nil
	}
	_ = run.cleanUp(ctx, run.abortInShards) // It has sent no keys, and an abandoned run expires.
	return run.Checkpoint.finish(nil)
}

// Finish stops every request of the run, and returns importError with its own. It sets the counts of totals that a lost
// response would lower. With keepsCheckpoint, the same command stores nothing after a success.
func (run *Run) Finish(ctx context.Context, totals *ImportTotals, importError error, keepsCheckpoint bool) error {
	run.stopRenewal()
	checkpoint := run.Checkpoint
	suspendRun := func(ctx context.Context) error {
		status, err := run.cluster.Client.SuspendImportRun(ctx, run.run)
		if err == nil {
			totals.CreatedCount = max(totals.CreatedCount, int64(status.CreatedCount-run.initialStatus.CreatedCount))
			totals.OverwrittenCount = max(totals.OverwrittenCount, int64(status.OverwrittenCount-run.initialStatus.OverwrittenCount))
			if unreportedCount := int64(status.StoredCount-run.initialStatus.StoredCount) - totals.StoredCount; unreportedCount > 0 && unreportedCount <= totals.SkippedCount && importError == nil {
				totals.StoredCount, totals.SkippedCount = totals.StoredCount+unreportedCount, totals.SkippedCount-unreportedCount
			}
		}
		return err
	}
	if importError != nil {
		if err := run.cleanUp(ctx, suspendRun); err != nil && !errors.Is(err, client.ErrWriteCancelled) {
			importError = errors.Join(importError, client.ErrImportUnsettled)
		} else if err == nil && run.run.PartCount > 1 && errors.Is(importError, client.ErrWriteCancelled) {
			importError = errors.Join(importError, run.cleanUp(ctx, run.closeRefusedPart))
		} else if checkpoint.path == "" {
			_ = run.cleanUp(ctx, run.abortInShards) // A suspended run accepts no request, and expires.
		}
		return errors.Join(run.explainRefusal(importError), checkpoint.saveState())
	}
	// A shard cannot resume a closed run, so the checkpoint must say first that only closing remains.
	checkpoint.state.IsComplete = true
	if err := checkpoint.saveState(); err != nil {
		return err
	}
	err := run.cluster.RunRequest(ctx, suspendRun)
	if err == nil {
		err = run.cluster.RunRequest(ctx, run.completeInShards)
		if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Detail == api.ErrImportUnconfirmed.Error() && checkpoint.path == "" {
			// The part counts as complete. After a failure, its repetition would be a new import, which overwrites later writes.
			totals.IsStartUnconfirmed, err = true, nil
		} else if err != nil && checkpoint.path == "" {
			err = fmt.Errorf("%w; if a shard has completed the run, the same command may start a new import, which overwrites later writes", err)
		}
	}
	if err != nil {
		return fmt.Errorf("all keys were processed, but completing the run failed: %w", err)
	}
	if keepsCheckpoint {
		return nil
	}
	return checkpoint.finish(nil)
}
