package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
)

// checkpointScanTimeout ends a scan before the client retries it key by key, with a long wait at each key before a lost value.
const checkpointScanTimeout = 8 * time.Second

// cursor passes over the backup's entries of one shard, in key order.
type cursor struct {
	reader *shardsort.Reader
	// entry has an empty key after the last one.
	entry client.Entry
}

func (job *restorer) newCursor(shard int) (*cursor, error) {
	reader, err := job.sorter.NewReader(shard, job.cluster.Parallelism)
	if err != nil {
		return nil, err
	}
	saved := &cursor{reader: reader}
	return saved, saved.readNextEntry()
}

func (c *cursor) readNextEntry() error {
	entry, addedCount, err := c.reader.ReadEntry()
	if c.entry = entry; addedCount == 0 {
		c.entry = client.Entry{}
	}
	return err
}

// seekKey skips the entries before key.
func (c *cursor) seekKey(key string) (err error) {
	for err == nil && c.entry.Key != "" && c.entry.Key < key {
		err = c.readNextEntry()
	}
	return err
}

var (
	errOtherData        = errors.New("the cluster has other data than the backup")
	errCheckpointPassed = errors.New("the scan has passed every key that the checkpoint can skip")
)

func newOtherDataError(key, difference string) error {
	return fmt.Errorf("%w (the key %q %s); --overwrite restores over it", errOtherData, key, difference)
}

// comparison describes a shard up to its first difference from the backup.
type comparison struct {
	// equalCount counts the backup's leading entries that the shard has. absentKey is the first that it lacks, if any.
	equalCount int64
	absentKey  string
	hasKeys    bool
}

// checkContent refuses other data without MayOverwrite, and limits the checkpoint to what the closed shards really
// have. An absent key counts as deleted, except in a partly restored shard, and in an empty cluster other than the backup's.
func (job *restorer) checkContent(ctx context.Context) error {
	var hasKeys atomic.Bool
	var absentKey atomic.Pointer[string]
	checkpoint := job.options.Checkpoint
	err := job.cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		if !job.isPartial[shard] {
			checkpoint.LimitKeyCount(shard, 0)
		}
		if job.options.MayOverwrite {
			return job.verifyCheckpoint(ctx, shard)
		}
		result, err := job.compareShard(ctx, shard, job.cluster.RequestTimeout)
		if err != nil {
			return err
		}
		checkpoint.LimitKeyCount(shard, result.equalCount)
		hasKeys.CompareAndSwap(false, result.hasKeys)
		if result.absentKey != "" && !job.isPartial[shard] {
			absentKey.Store(&result.absentKey)
		}
		return nil
	})
	if key := absentKey.Load(); err == nil && key != nil && (hasKeys.Load() || job.summary.ClusterID == job.cluster.Sharding.ClusterID) {
		return newOtherDataError(*key, "is absent, and may have been deleted")
	}
	return err
}

// verifyCheckpoint limits the checkpoint to the leading values that are readable and equal. The import overwrites the rest.
func (job *restorer) verifyCheckpoint(ctx context.Context, shard int) error {
	if job.options.Checkpoint.GetKeyCount(shard) == 0 {
		return nil
	}
	// equalCount is valid after an error too, and an error that is not from a lost value also fails a later step.
	result, _ := job.compareShard(ctx, shard, min(job.cluster.RequestTimeout, checkpointScanTimeout))
	if ctx.Err() == nil {
		job.options.Checkpoint.LimitKeyCount(shard, result.equalCount)
	}
	return ctx.Err()
}

func (job *restorer) compareShard(ctx context.Context, shard int, requestTimeout time.Duration) (result comparison, err error) {
	cluster := job.cluster
	cluster.RequestTimeout = requestTimeout
	saved, err := job.newCursor(shard)
	if err != nil {
		return result, err
	}
	result.absentKey = saved.entry.Key
	err = cluster.ScanShard(ctx, job.newScan(shard, true), func(entries []client.Entry) (err error) {
		result.hasKeys = true
		for _, entry := range entries {
			err = saved.seekKey(entry.Key)
			switch isEqual := saved.entry.Key == entry.Key && bytes.Equal(saved.entry.Value, entry.Value); {
			case err != nil:
			case !isEqual && !job.options.MayOverwrite:
				err = newOtherDataError(entry.Key, "has a value that the backup lacks")
			case job.options.MayOverwrite && (!isEqual || entry.Key != result.absentKey || result.equalCount >= job.options.Checkpoint.GetKeyCount(shard)):
				err = errCheckpointPassed
			case isEqual && entry.Key == result.absentKey:
				err = saved.readNextEntry()
				result.equalCount, result.absentKey = result.equalCount+1, saved.entry.Key
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return result, err
}
