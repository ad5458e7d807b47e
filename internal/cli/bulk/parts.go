package bulk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// The job of a named import says which shards its parts have covered. Each part records partsBegun in all shards, and after
// its success partsComplete in its own.
const (
	partsBegun    = "parts"
	partsComplete = partsBegun + " complete"
)

// recordCompletePart follows the success of a part.
func (run *Run) recordCompletePart(ctx context.Context) error {
	part := *run.run
	part.Shards = slices.DeleteFunc(slices.Clone(part.Shards), func(shard int) bool { return !run.cluster.Part.ContainsShard(shard) })
	if part.Job == "" || len(part.Shards) == 0 {
		return nil
	}
	part.Job = partsComplete
	_, err := run.cluster.SendRunAction(ctx, run.cluster.Client.RenewImportRun, &part)
	return err
}

// CheckParts refuses to finish an import unless the token can see that every shard has a record of a part's success, and that
// its job has no keys left. arePartsComplete is the operator's statement for the parts that leave no record.
func (cluster Cluster) CheckParts(ctx context.Context, run *client.ImportRun, arePartsComplete bool) error {
	list, err := cluster.listJobs(ctx, run.Shards)
	alias := publicapi.GetRunAlias(run.ID)
	listed, exists := list.findJob(func(listed listedJob) bool { return listed.ID == run.ID || listed.ID == alias })
	if err == nil && !list.recordsJobs && !arePartsComplete && listed.ShardCount == len(run.Shards) && listed.Refusal == "" {
		return cluster.checkEmptyShards(ctx, listed)
	}
	// The finish itself reports a shard that has lost the run or its keys.
	if err != nil || !list.recordsJobs || listed.isFinished || listed.IsAborted() || exists && listed.ShardCount < len(run.Shards) {
		return err
	}
	if !exists || listed.Refusal != "" {
		if _, err := cluster.SendRunAction(ctx, cluster.Client.RenewImportRun, run); errors.Is(err, client.ErrWriteCancelled) {
			return nil
		}
	}
	const advice = `Run each part, which keeps later writes, and finish again. To give up, run "shiftkv import abort". ` +
		`A part of an earlier release or format leaves no record: if all parts have exited with 0, add --parts-succeeded`
	switch {
	case !exists:
		return errors.New("this token cannot check whether all keys are stored. Use the token that started the import, or that of an administrator without a prefix")
	case listed.job.Command != 0 && !listed.job.IsProcessed:
		return errors.New(`its command has not processed all keys. Repeat that command, which keeps later writes. To give up, run "shiftkv import abort"`)
	case arePartsComplete:
	case listed.Job == partsBegun, listed.Job == "":
		return errors.New("no part has succeeded, as far as the shards know. " + advice)
	case listed.Job == partsComplete && listed.JobShardCount < len(run.Shards):
		return fmt.Errorf("the parts that have succeeded cover only %d of %d shards. %s", listed.JobShardCount, len(run.Shards), advice)
	}
	return nil
}

// maxEmptyShardProbability is the probability below which shards without a key are the evidence of a missing part.
const maxEmptyShardProbability = 1e-9

// checkEmptyShards is CheckParts for a cluster that records no parts. Keys hash uniformly, so a large input has some in every shard.
func (cluster Cluster) checkEmptyShards(ctx context.Context, run listedJob) error {
	var emptyCount atomic.Int64
	err := cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		list, err := cluster.listJobs(ctx, []int{shard})
		if listed, exists := list.findID(run.ID); exists && listed.StoredCount == 0 {
			emptyCount.Add(1)
		}
		return err
	})
	if err != nil || computeEmptyShardProbability(run.ShardCount, int(emptyCount.Load()), run.StoredCount) >= maxEmptyShardProbability {
		return err
	}
	return fmt.Errorf("it has stored %d keys, but none in %d of %d shards, so a part may be missing. Run each part, which keeps later writes, and finish again. "+
		"If all parts have exited with 0, add --parts-succeeded", run.StoredCount, emptyCount.Load(), run.ShardCount)
}

// computeEmptyShardProbability returns the union bound for the event that keyCount keys miss emptyCount of shardCount shards.
func computeEmptyShardProbability(shardCount, emptyCount, keyCount int) float64 {
	if keyCount == 0 {
		return 1
	}
	logarithm := float64(keyCount) * math.Log1p(-float64(emptyCount)/float64(shardCount))
	for index := range emptyCount {
		logarithm += math.Log(float64(shardCount-index) / float64(index+1))
	}
	return math.Exp(logarithm)
}
