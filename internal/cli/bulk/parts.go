package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
