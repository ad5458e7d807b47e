package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// LostRanges is indexed by shard, and has the keys whose page or value had no copy left.
type LostRanges map[int][]publicapi.KeyRange

// FormatLines returns one line for each range.
func (ranges LostRanges) FormatLines() string {
	var text strings.Builder
	for _, shard := range slices.Sorted(maps.Keys(ranges)) {
		for _, lost := range ranges[shard] {
			fmt.Fprintf(&text, "  shard %d: %v\n", shard, lost)
		}
	}
	return text.String()
}

// SalvageShard calls client.SalvagePage for every page of shard.
func SalvageShard(ctx context.Context, cluster bulk.Cluster, shard int, generation uint64) (publicapi.Salvage, error) {
	var lostRanges []publicapi.KeyRange
	var step client.SalvageStep
	for !step.IsComplete {
		start := string(step.NextStart)
		err := cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
			step, err = cluster.Client.SalvagePage(ctx, shard, start, generation)
			return err
		})
		if err != nil {
			return publicapi.Salvage{}, fmt.Errorf(`check the copies of shard %d from key %q (a copy counts as lost only if its node answers or is removed, see "node remove --lost-shard"): %w`, shard, start, err)
		}
		lostRanges = append(lostRanges, step.Salvage.LostRanges...)
	}
	step.Salvage.LostRanges = lostRanges
	return *step.Salvage, nil
}

// checkPages sets job.lostRanges. An import needs the old pages, so an unreadable one must not leave every shard closed.
func (job *restorer) checkPages(ctx context.Context) error {
	var mutex sync.Mutex
	job.lostRanges = LostRanges{}
	err := job.cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		salvage, err := SalvageShard(ctx, job.cluster, shard, 0)
		if err != nil {
			return err
		}
		if len(salvage.LostRanges) == 0 {
			return job.cluster.ScanShard(ctx, client.ScanRequest{Shard: shard, IsForRestore: true}, func([]client.Entry) error { return nil })
		}
		mutex.Lock()
		defer mutex.Unlock()
		job.lostRanges[shard] = salvage.LostRanges
		return nil
	})
	if err == nil && len(job.lostRanges) > 0 && !job.options.MayDropLostPages && !job.options.DeleteExtraKeys {
		err = fmt.Errorf("every copy of these index pages is lost:\n%s--accept-data-loss replaces them from the backup, and their keys that it lacks become absent", job.lostRanges.FormatLines())
	}
	return err
}

func (job *restorer) dropLostPages(ctx context.Context) error {
	for shard := range job.lostRanges {
		salvage, err := SalvageShard(ctx, job.cluster, shard, job.run.Generation)
		if err != nil {
			return err
		}
		job.lostRanges[shard] = salvage.LostRanges
		// The lost pages may have had keys that an earlier run imported.
		job.options.Checkpoint.LimitKeyCount(shard, 0)
	}
	return nil
}

// confirmShardVersions commits in each shard, and returns false if one cannot, such as without its second zone. That zone
// may then lack the backup's counters, so they say nothing about a history that continues from its state.
func confirmShardVersions(ctx context.Context, cluster bulk.Cluster) (bool, error) {
	err := cluster.RunShardRequests(ctx, cluster.Client.ConfirmShardVersion)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return false, nil
	}
	return err == nil, err
}

// DeleteExtraKeys deletes the keys of the restoring shards in cluster.Part that sorter lacks.
func DeleteExtraKeys(ctx context.Context, cluster bulk.Cluster, sorter *shardsort.Sorter, generation uint64) (deletedCount int64, _ error) {
	job := &restorer{cluster: cluster, sorter: sorter, options: RestoreOptions{DeleteExtraKeys: true, ImportOptions: bulk.ImportOptions{RestoreGeneration: generation}}}
	return job.processExtraKeys(ctx)
}
