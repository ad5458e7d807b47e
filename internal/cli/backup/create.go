package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// Create writes a backup of every key to path, atomically and durably. reportProgress receives key counts.
// Without mayReplaceAny, it keeps an earlier backup that the new one is no substitute for.
func Create(ctx context.Context, cluster bulk.Cluster, path string, mayReplaceAny bool, reportProgress func(keyCount int)) (Summary, error) {
	if err := errors.Join(checkTokenPrefix(cluster), checkReplaceable(path)); err != nil {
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
	output.summary = Summary{ClusterID: cluster.Sharding.ClusterID, StartedAt: time.Now().UTC(), Generation: getMaxGeneration(states)}
	var mutex sync.Mutex
	err = cluster.ScanValues(ctx, "", func(entries []client.Entry) error {
		mutex.Lock()
		defer mutex.Unlock()
		reportProgress(len(entries))
		return output.addEntries(entries)
	})
	if err != nil {
		return Summary{}, err
	}
	if output.summary.ShardVersions, err = getShardVersions(ctx, cluster); err != nil {
		return Summary{}, err
	}
	switch finalStates, err := getRestoreStates(ctx, cluster); {
	case err != nil:
		return Summary{}, err
	case !slices.EqualFunc(finalStates, states, isSameRestore):
		return Summary{}, errors.New("a restore started during the backup")
	}
	if output.summary.NewestWriteAt, err = getNewestWriteTime(ctx, cluster); err != nil {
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
	if err := file.CloseAtomicallyReplace(); err != nil {
		return Summary{}, err
	}
	return output.summary, config.SyncParentDirectory(path)
}

func checkTokenPrefix(cluster bulk.Cluster) error {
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
