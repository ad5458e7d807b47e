// Package bulk moves all keys of a cluster in or out, for many shards in parallel.
package bulk

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/client"
)

// MaxConcurrentWrites bounds the requests for single keys that one command has in progress.
const MaxConcurrentWrites = 128

// Cluster is a client, and the shards that an operation covers.
type Cluster struct {
	Client   *client.Client
	Sharding client.Sharding
	Part     Part
	// Parallelism is the number of shards in progress.
	Parallelism int
	// RequestTimeout bounds each request with its retries.
	RequestTimeout time.Duration
}

// Part selects every Count-th shard, starting at shard Number. The zero value selects all.
type Part struct{ Number, Count int }

// ParsePart parses the form I/N. Empty text selects all shards.
func ParsePart(text string) (Part, error) {
	var part Part
	if text == "" {
		return part, nil
	}
	if _, err := fmt.Sscanf(text, "%d/%d", &part.Number, &part.Count); err != nil || part.String() != text || part.Number < 1 || part.Number > part.Count {
		return Part{}, fmt.Errorf("the part is %q, and must be I/N with I from 1 to N", text)
	}
	return part, nil
}

func (part Part) String() string {
	return fmt.Sprintf("%d/%d", max(1, part.Number), max(1, part.Count))
}

// ContainsShard reports whether the part selects shard.
func (part Part) ContainsShard(shard int) bool {
	return part.Count == 0 || (shard-1)%part.Count == part.Number-1
}

// VisitShards calls visit concurrently for the shards of Part. The first error ends all calls.
func (cluster Cluster) VisitShards(ctx context.Context, visit func(ctx context.Context, shard int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cluster.Parallelism)
	for shard := 1; shard <= cluster.Sharding.ShardCount; shard++ {
		if !cluster.Part.ContainsShard(shard) {
			continue
		}
		group.Go(func() error {
			if err := visit(ctx, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// RunRequest calls send with the timeout of one request.
func (cluster Cluster) RunRequest(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, cluster.RequestTimeout)
	defer cancel()
	return send(ctx)
}

// RunShardRequests calls send for the shards of Part, each time with the timeout of one request.
func (cluster Cluster) RunShardRequests(ctx context.Context, send func(ctx context.Context, shard int) error) error {
	return cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		return cluster.RunRequest(ctx, func(ctx context.Context) error { return send(ctx, shard) })
	})
}

// ScanShard passes the pages of scan to visit, in key order.
func (cluster Cluster) ScanShard(ctx context.Context, scan client.ScanRequest, visit func([]client.Entry) error) error {
	scan.RequestTimeout = cluster.RequestTimeout
	for {
		page, err := cluster.Client.Scan(ctx, scan)
		if err == nil && len(page.Entries) > 0 {
			err = visit(page.Entries)
		}
		if scan.Start = page.NextStart; err != nil || scan.Start == "" {
			return err
		}
	}
}

// ScanValues passes every key that starts with prefix to visit, with its value. Calls of visit are concurrent.
func (cluster Cluster) ScanValues(ctx context.Context, prefix string, visit func([]client.Entry) error) error {
	return cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		return cluster.ScanShard(ctx, client.ScanRequest{Shard: shard, Prefix: prefix, IncludeValues: true}, visit)
	})
}
