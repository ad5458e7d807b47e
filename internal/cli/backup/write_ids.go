package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetNewestWriteTime returns a time that the ID of no saved write exceeds.
func GetNewestWriteTime(ctx context.Context, cluster bulk.Cluster) (time.Time, error) {
	times := make([]time.Time, cluster.Sharding.ShardCount+1)
	err := cluster.RunShardRequests(ctx, func(ctx context.Context, shard int) (err error) {
		times[shard], err = cluster.Client.GetNewestWriteTime(ctx, shard)
		return err
	})
	return slices.MaxFunc(times, time.Time.Compare), err
}

// getWriteIDDelay returns the time from the cluster time now until the ID of every write in the backup is in the past.
func (summary *Summary) getWriteIDDelay(now time.Time) time.Duration {
	newest := summary.NewestWriteAt
	if newest.IsZero() {
		// FinishedAt is from a clock that may have been behind by as much as a writer's was ahead.
		newest = summary.FinishedAt.Add(2 * wire.MaxWriteIDLead)
	}
	return min(newest.Sub(now), wire.MaxWriteIDLead) + time.Millisecond
}

// WaitForWriteIDs must precede the step in which a restore expires the IDs up to its own time, if the state lacks the
// results of the backup's writes. A later ID would resolve as failed, or take effect again.
func WaitForWriteIDs(ctx context.Context, cluster bulk.Cluster, summary Summary, messages io.Writer) error {
	record, err := getRestoreRecord(ctx, cluster)
	if err != nil {
		return err
	}
	delay := summary.getWriteIDDelay(record.ClusterTime.ToTime())
	if delay > time.Second {
		fmt.Fprintf(messages, "Waiting %v, because the backup may have writes whose IDs are ahead of the cluster's time.\n", delay.Round(time.Second))
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
		return nil
	}
}
