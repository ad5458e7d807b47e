package archive

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/cli/tokenfile"
)

// ClusterSource is the Source of a running cluster.
type ClusterSource struct {
	Cluster bulk.Cluster
	// Key signs the bases and the tokens.
	Key *signing.Key
}

// OpenFeed implements Source.
func (source ClusterSource) OpenFeed(cursor string) (Feed, error) {
	return source.Cluster.Client.OpenFeed(client.FeedOptions{Cursor: cursor, SkipCurrentKeys: true, IncludeOverwritten: true, Timeout: source.Cluster.RequestTimeout})
}

// CreateBackup implements Source.
func (source ClusterSource) CreateBackup(ctx context.Context, path string) (backup.Summary, error) {
	// The cluster may have become a successor since the follower's start.
	cluster := source.Cluster
	err := cluster.RunRequest(ctx, func(ctx context.Context) error {
		current, err := cluster.Client.GetSharding(ctx)
		if err == nil && current.ClusterID == cluster.Sharding.ClusterID {
			cluster.Sharding = current
		}
		return err
	})
	if err != nil {
		return backup.Summary{}, err
	}
	return backup.Create(ctx, cluster, path, source.Key, false, func(int) {})
}

// GetNewestWriteTime implements Source.
func (source ClusterSource) GetNewestWriteTime(ctx context.Context, shard int) (time.Time, error) {
	return source.Cluster.Client.GetNewestWriteTime(ctx, shard)
}

// ListTokens implements Source.
func (source ClusterSource) ListTokens(ctx context.Context) (snapshot client.TokenSnapshot, err error) {
	err = source.Cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
		snapshot, err = source.Cluster.Client.GetTokenSnapshot(ctx, client.TokenSnapshot{})
		return err
	})
	return snapshot, err
}

// NewTokenRefresher implements Source.
func (source ClusterSource) NewTokenRefresher(path string) func(context.Context) (client.TokenSnapshot, error) {
	refresher := &tokenfile.Refresher{Path: path, Key: source.Key}
	return func(ctx context.Context) (client.TokenSnapshot, error) {
		return refresher.Refresh(ctx, source.Cluster.Client)
	}
}
