package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// Create writes a backup of every key to path, atomically and durably. reportProgress receives key counts.
func Create(ctx context.Context, cluster bulk.Cluster, path string, reportProgress func(keyCount int)) (Summary, error) {
	if err := errors.Join(checkTokenPrefix(cluster), checkReplaceable(path)); err != nil {
		return Summary{}, err
	}
	// This checks the token's role now, instead of after the scan.
	if _, err := getGeneration(ctx, cluster); err != nil {
		return Summary{}, err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = file.Cleanup() }() // It has no effect after a success.
	output, err := newWriter(file)
	if err != nil {
		return Summary{}, err
	}
	output.summary = Summary{ClusterID: cluster.Sharding.ClusterID, StartedAt: time.Now().UTC()}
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
	if output.summary.Generation, err = getGeneration(ctx, cluster); err != nil {
		return Summary{}, err
	}
	output.summary.FinishedAt = time.Now().UTC()
	if err := output.finish(); err != nil {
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

// checkReplaceable accepts only a path that is free, an empty file or an earlier backup.
func checkReplaceable(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("refusing to replace %q: it is not a regular file", path)
	case info.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if _, err = readHeader(file); err != nil {
		err = fmt.Errorf("refusing to replace %q: %w", path, err)
	}
	return errors.Join(err, file.Close())
}

// getGeneration returns the greatest generation of any shard.
func getGeneration(ctx context.Context, cluster bulk.Cluster) (uint64, error) {
	generations := make([]uint64, cluster.Sharding.ShardCount+1)
	err := cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		return cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
			generations[shard], err = cluster.Client.GetGeneration(ctx, shard)
			return err
		})
	})
	return slices.Max(generations), explainForbidden(err)
}

func explainForbidden(err error) error {
	if errors.Is(err, client.ErrForbidden) {
		return fmt.Errorf("a backup needs the role backup or admin, and a restore needs the roles admin and write: %w", err)
	}
	return err
}
