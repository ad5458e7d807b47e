package bulk

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/time/rate"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// ImportOptions modify Import.
type ImportOptions struct {
	IfAbsent bool
	// RestoreGeneration, unless zero, names the restore that has closed the shards.
	RestoreGeneration uint64
	// KeysPerSecond, unless zero, limits the rate over all shards.
	KeysPerSecond int
	Checkpoint    *Checkpoint
	// ReportProgress receives numbers of completed entries, concurrently. They add up to the sorter's count.
	ReportProgress func(entryCount int)

	// run is nil in a restore.
	run *client.ImportRun
}

// ImportTotals counts entries.
type ImportTotals struct {
	StoredCount  int64 `json:"stored_count"`
	SkippedCount int64 `json:"skipped_count"`
	// RepeatedCount counts the entries that a later one with the same key replaced.
	RepeatedCount int64 `json:"repeated_count"`
	// ResumedCount counts the keys that the checkpoint lists as complete.
	ResumedCount int64 `json:"resumed_count"`
	// Of the stored keys, CreatedCount were absent, and OverwrittenCount had another value.
	CreatedCount     int64 `json:"created_count"`
	OverwrittenCount int64 `json:"overwritten_count"`
}

type importer struct {
	cluster Cluster
	options ImportOptions
	limiter *rate.Limiter

	mutex  sync.Mutex
	totals ImportTotals
}

// Import stores the entries of a finished sorter, with one request in progress for each shard. The totals
// are valid also with an error. Only a restore calls it directly: see Run.Import.
func (cluster Cluster) Import(ctx context.Context, sorter *shardsort.Sorter, options ImportOptions) (ImportTotals, error) {
	job := &importer{cluster: cluster, options: options, limiter: rate.NewLimiter(rate.Inf, publicapi.MaxImportEntries)}
	if options.KeysPerSecond > 0 {
		// The burst is the size of a batch, which is a quarter of a second's keys.
		job.limiter = rate.NewLimiter(rate.Limit(options.KeysPerSecond), min(max(1, options.KeysPerSecond/4), publicapi.MaxImportEntries))
	}
	err := cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		reader, err := sorter.NewReader(shard, cluster.Parallelism)
		if err != nil {
			return err
		}
		return job.importShard(ctx, shard, reader)
	})
	if options.RestoreGeneration == 0 {
		return job.totals, err
	}
	return job.totals, options.Checkpoint.finish(err)
}

func (job *importer) importShard(ctx context.Context, shard int, reader *shardsort.Reader) error {
	var batch []client.Entry
	var unsent ImportTotals
	batchSize, resumedCount := 0, job.options.Checkpoint.GetKeyCount(shard)
	for keyIndex := int64(0); ctx.Err() == nil; keyIndex++ {
		entry, addedCount, err := reader.ReadEntry()
		if err != nil {
			return err
		}
		if addedCount == 0 || len(batch) == job.limiter.Burst() || batchSize+entry.GetSize() > client.MaxValueSize {
			job.addTotals(unsent)
			if err := job.sendBatch(ctx, shard, batch); err != nil || addedCount == 0 {
				return err
			}
			batch, batchSize, unsent = batch[:0], 0, ImportTotals{}
		}
		unsent.RepeatedCount += int64(addedCount - 1)
		if keyIndex < resumedCount {
			unsent.ResumedCount++
		} else {
			batch, batchSize = append(batch, entry), batchSize+entry.GetSize()
		}
	}
	return ctx.Err()
}

func (job *importer) sendBatch(ctx context.Context, shard int, batch []client.Entry) error {
	if err := job.limiter.WaitN(ctx, len(batch)); err != nil {
		return err
	}
	result, err := job.cluster.Client.Import(ctx, batch, client.ImportOptions{
		IfAbsent: job.options.IfAbsent, Run: job.options.run,
		RestoreGeneration: job.options.RestoreGeneration, RequestTimeout: job.cluster.RequestTimeout,
	})
	job.addTotals(ImportTotals{
		StoredCount: int64(result.StoredCount), SkippedCount: int64(result.SkippedCount),
		CreatedCount: int64(result.CreatedCount), OverwrittenCount: int64(result.OverwrittenCount),
	})
	return errors.Join(err, job.options.Checkpoint.addKeyCount(shard, result.ProcessedCount))
}

func (job *importer) addTotals(added ImportTotals) {
	job.mutex.Lock()
	defer job.mutex.Unlock()
	job.totals.StoredCount += added.StoredCount
	job.totals.SkippedCount += added.SkippedCount
	job.totals.RepeatedCount += added.RepeatedCount
	job.totals.ResumedCount += added.ResumedCount
	job.totals.CreatedCount += added.CreatedCount
	job.totals.OverwrittenCount += added.OverwrittenCount
	job.options.ReportProgress(int(added.StoredCount + added.SkippedCount + added.RepeatedCount + added.ResumedCount))
}
