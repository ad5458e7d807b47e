package admin

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A successor has the keys of its predecessor with new versions, so it cannot continue a job. It gets each as an aborted run,
// which refuses the repetition that would otherwise be a new job.

// jobSampleShardCount bounds the jobs that a token can put into a snapshot. Each job of the command line is in every shard.
const jobSampleShardCount = 3

// jobRecordingParallelism stays below a token's limit of open runs.
const jobRecordingParallelism = 64

// ListJobs returns the jobs for publicapi.TokenSnapshot.
func (s *Service) ListJobs(ctx context.Context) (jobs []publicapi.JobRecord, _ error) {
	runs, err := s.listImportRuns(ctx, min(jobSampleShardCount, s.Genesis.ShardCount))
	for _, run := range runs {
		if run.Job != "" && run.ID != wire.RestoreRunID {
			jobs = append(jobs, publicapi.JobRecord{Job: []byte(strings.TrimSuffix(run.Job, wire.AbortedJobSuffix)), Scope: []byte(run.Scope)})
		}
	}
	return jobs, err
}

// ListRestores returns the restores of all shards for publicapi.TokenSnapshot. Like the jobs, they need wire.SafetyFormat.
func ListRestores(catalog api.Catalog) []wire.ReplacedRestore {
	if catalog.Settings.Format < wire.SafetyFormat {
		return nil
	}
	listed := wire.Restore{ReplacedRuns: catalog.Restore.ReplacedRuns}
	listed.AddReplacedRun(catalog.Restore)
	return listed.ReplacedRuns
}

// addPredecessorRestores returns record with restores as its oldest ReplacedRuns, or nil if that changes nothing.
func addPredecessorRestores(record wire.Restore, restores []wire.ReplacedRestore) *wire.Restore {
	var merged wire.Restore
	for _, run := range slices.Concat(restores, record.ReplacedRuns) {
		if max(len(run.RunID), len(run.Job)) <= publicapi.MaxRestoreIDSize {
			merged.AddReplacedRun(wire.Restore{RunID: run.RunID, Job: run.Job})
		}
	}
	if slices.Equal(merged.ReplacedRuns, record.ReplacedRuns) {
		return nil
	}
	record.ReplacedRuns = merged.ReplacedRuns
	return &record
}

func (s *Service) listImportRuns(ctx context.Context, lastShard int) ([]api.OpenImport, error) {
	shards := make([]wire.ShardID, lastShard)
	for index := range shards {
		shards[index] = wire.ShardID(index + 1)
	}
	return api.Call(ctx, s.Backend, func(operations api.Operations, done func([]api.OpenImport, error)) {
		operations.ListOpenImports(shards, done)
	})
}

// recordPredecessorJobs stores each of jobs in the shards that a later ListJobs reads, unless a shard has it. No token owns the runs.
func (s *Service) recordPredecessorJobs(ctx context.Context, jobs []publicapi.JobRecord) error {
	if len(jobs) == 0 {
		return nil
	}
	shardCount := min(jobSampleShardCount, s.Genesis.ShardCount)
	runs, err := s.listImportRuns(ctx, shardCount)
	if err != nil {
		return err
	}
	now, err := s.MeasureClusterTime(ctx)
	if err != nil {
		return err
	}
	isRecorded := map[string]bool{}
	for _, run := range runs {
		isRecorded[run.Job] = true
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(jobRecordingParallelism)
	for index, job := range jobs {
		if len(job.Job) > publicapi.MaxJobSize || isRecorded[string(job.Job)+wire.AbortedJobSuffix] {
			continue
		}
		shard, id := wire.ShardID(1+index%shardCount), wire.WriteID(publicapi.NewWriteIDAt(now.ToTime()))
		group.Go(func() error {
			start := wire.ImportCommand{Action: wire.ImportStart, ID: id, Job: string(job.Job), Scope: wire.MergeImportScopes(wire.PrefixList(job.Scope), "")}
			if err := s.updateImportRun(ctx, shard, start); err != nil {
				return err
			}
			return s.updateImportRun(ctx, shard, wire.ImportCommand{Action: wire.ImportAbort, ID: id})
		})
	}
	return group.Wait()
}

func (s *Service) updateImportRun(ctx context.Context, shard wire.ShardID, command wire.ImportCommand) error {
	_, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.ImportRunResult, error)) {
		operations.UpdateImportRun(api.ImportRunRequest{Shards: []wire.ShardID{shard}, Command: command}, done)
	})
	return err
}
