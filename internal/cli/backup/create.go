package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// Create writes a backup of every key to path, atomically and durably, and signs it with key. reportProgress receives key counts.
// Without mayReplaceAny, it keeps an earlier backup that the new one is no substitute for.
func Create(ctx context.Context, cluster bulk.Cluster, path string, key *signing.Key, mayReplaceAny bool, reportProgress func(keyCount int)) (Summary, error) {
	if err := errors.Join(CheckTokenPrefix(cluster), checkReplaceable(path)); err != nil {
		return Summary{}, err
	}
	initial, err := readPreviousSummary(path, cluster.Sharding.ClusterID)
	if err != nil && !mayReplaceAny {
		return Summary{}, newReplaceError(path, err)
	}
	states, err := getRestoreStates(ctx, cluster)
	if err == nil && slices.ContainsFunc(states, isRestoring) {
		err = errors.New("a restore of the cluster is not complete")
	}
	if err != nil {
		return Summary{}, err
	}
	file, cleanUp, err := newPendingFile(path)
	if err != nil {
		return Summary{}, err
	}
	defer cleanUp()
	output, err := newWriter(file)
	if err != nil {
		return Summary{}, err
	}
	output.key = key
	output.summary = Summary{ClusterID: cluster.Sharding.ClusterID, StartedAt: time.Now().UTC(), Generation: getMaxGeneration(states)}
	output.summary.Predecessors = cluster.Sharding.GetPredecessors()
	if err := scanShards(ctx, cluster, output, reportProgress); err != nil {
		return Summary{}, err
	}
	switch isConfirmed, err := confirmShardVersions(ctx, cluster); {
	case err != nil:
		return Summary{}, err
	case !isConfirmed:
		output.summary.ShardVersions = nil
	}
	switch finalStates, err := getRestoreStates(ctx, cluster); {
	case err != nil:
		return Summary{}, err
	case !slices.EqualFunc(finalStates, states, isSameRestore):
		return Summary{}, errors.New("a restore started during the backup")
	}
	if output.summary.NewestWriteAt, err = GetNewestWriteTime(ctx, cluster); err != nil {
		return Summary{}, err
	}
	output.summary.FinishedAt = time.Now().UTC()
	if err := output.finish(); err != nil {
		return Summary{}, err
	}
	unlock, err := lockReplacement(path)
	if err != nil {
		return Summary{}, err
	}
	defer unlock()
	if err := checkReplacement(path, initial, output.summary, mayReplaceAny); err != nil {
		return Summary{}, err
	}
	if output.summary.ShardVersions == nil {
		// A salvage or a shard restore may accept only the earlier backup, so mayReplaceAny does not apply.
		if earlier, err := readPreviousSummary(path, output.summary.ClusterID); err == nil && !earlier.StartedAt.IsZero() {
			return Summary{}, saveUnversionedBackup(file.File, path, output.summary, mayReplaceAny)
		}
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return Summary{}, err
	}
	return output.summary, config.SyncParentDirectory(path)
}

// scanShards reads each shard's version counter just before and after its own scan, because a reset cannot order the
// backup and a state between the two.
func scanShards(ctx context.Context, cluster bulk.Cluster, output *writer, reportProgress func(keyCount int)) error {
	var mutex sync.Mutex
	output.summary.StartVersions, output.summary.ShardVersions = map[int]uint64{}, map[int]uint64{}
	recordVersion := func(ctx context.Context, shard int, versions map[int]uint64) error {
		return cluster.RunRequest(ctx, func(ctx context.Context) error {
			state, err := cluster.Client.GetRestoreState(ctx, shard)
			mutex.Lock()
			defer mutex.Unlock()
			versions[shard] = state.Version
			return err
		})
	}
	return cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		if err := recordVersion(ctx, shard, output.summary.StartVersions); err != nil {
			return err
		}
		if err := cluster.ScanShard(ctx, client.ScanRequest{Shard: shard, IncludeValues: true}, func(entries []client.Entry) error {
			mutex.Lock()
			defer mutex.Unlock()
			reportProgress(len(entries))
			return output.addEntries(entries)
		}); err != nil {
			return err
		}
		return recordVersion(ctx, shard, output.summary.ShardVersions)
	})
}

// saveUnversionedBackup renames file to path with the suffix ".unversioned". It always returns an error, because path is unchanged.
func saveUnversionedBackup(file *os.File, path string, summary Summary, mayReplaceAny bool) error {
	refusal := fmt.Errorf("refusing to replace %q with a backup that lacks shard_versions, because a shard did not commit within --timeout: "+
		`"salvage --fallback" and "restore --shard" may accept only the earlier backup`, path)
	outputPath := path + ".unversioned"
	unlock, err := lockReplacement(outputPath)
	if err == nil {
		defer unlock()
		err = errors.Join(checkReplacement(outputPath, Summary{}, summary, mayReplaceAny), file.Sync())
	}
	if err == nil {
		err = os.Rename(file.Name(), outputPath)
	}
	if err == nil {
		err = config.SyncParentDirectory(outputPath)
	}
	if err != nil {
		return fmt.Errorf("%w. Saving the new backup as %q failed: %w", refusal, outputPath, err)
	}
	return fmt.Errorf("%w. The new backup is complete, and is saved as %q", refusal, outputPath)
}

// CheckTokenPrefix refuses a token that does not cover all keys.
func CheckTokenPrefix(cluster bulk.Cluster) error {
	if prefix := cluster.Sharding.TokenPrefix; prefix != "" {
		return fmt.Errorf("a backup covers all keys, but the token is limited to the prefix %q", prefix)
	}
	return nil
}

// getRestoreStates is indexed by shard.
func getRestoreStates(ctx context.Context, cluster bulk.Cluster) ([]client.RestoreState, error) {
	states := make([]client.RestoreState, cluster.Sharding.ShardCount+1)
	err := cluster.RunShardRequests(ctx, func(ctx context.Context, shard int) (err error) {
		states[shard], err = cluster.Client.GetRestoreState(ctx, shard)
		return err
	})
	return states, explainForbidden(err)
}

func isRestoring(state client.RestoreState) bool { return state.IsRestoring }

// isSameRestore ignores WriteIDFloor, which also advances without a restore.
func isSameRestore(first, second client.RestoreState) bool {
	return first.Generation == second.Generation && first.IsRestoring == second.IsRestoring && first.IsReset == second.IsReset
}

func getMaxGeneration(states []client.RestoreState) (generation uint64) {
	for _, state := range states {
		generation = max(generation, state.Generation)
	}
	return generation
}

func explainForbidden(err error) error {
	if errors.Is(err, client.ErrForbidden) {
		return fmt.Errorf("a backup needs the role backup or admin, and a restore needs the roles admin and write: %w", err)
	}
	return err
}
