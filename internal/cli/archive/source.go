package archive

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
)

// Change is one change of the feed.
type Change = client.FeedChange

// Feed is a client.Feed.
type Feed interface {
	Next(ctx context.Context) (client.ChangeBatch, error)
	Close()
}

// Source is the cluster that an archive follows.
type Source interface {
	// OpenFeed continues cursor, for all keys. An empty cursor starts at the end of the feed.
	OpenFeed(cursor string) (Feed, error)
	// CreateBackup is backup.Create.
	CreateBackup(ctx context.Context, path string) (backup.Summary, error)
	// GetNewestWriteTime returns a time that the ID of no saved write of shard exceeds.
	GetNewestWriteTime(ctx context.Context, shard int) (time.Time, error)
	// ListTokens returns the tokens that are not revoked.
	ListTokens(ctx context.Context) (client.TokenSnapshot, error)
	// NewTokenRefresher returns a form of ListTokens that is cheap to repeat, and keeps the file at path current.
	NewTokenRefresher(path string) func(context.Context) (client.TokenSnapshot, error)
}

// readUntilCaughtUp passes batches to visit, until they have every change that was acknowledged before the call.
func readUntilCaughtUp(ctx context.Context, source Source, cursor string, visit func(client.ChangeBatch) error) error {
	return readFeedUntil(ctx, source, cursor, func(batch client.ChangeBatch) (bool, error) { return batch.IsCaughtUp, visit(batch) })
}

func readFeedUntil(ctx context.Context, source Source, cursor string, visit func(client.ChangeBatch) (isLast bool, _ error)) error {
	feed, err := source.OpenFeed(cursor)
	if err != nil {
		return err
	}
	defer feed.Close()
	for {
		batch, err := feed.Next(ctx)
		if err != nil {
			return err
		}
		if isLast, err := visit(batch); err != nil || isLast {
			return err
		}
	}
}

// findFeedEnd returns a new cursor, and an unchecked cluster time that follows both the call and every change before that cursor.
// It waits until each shard has a time, and so a position: a node answers also while it does not know the cluster time.
func findFeedEnd(ctx context.Context, source Source) (cursor string, instant time.Time, err error) {
	err = readFeedUntil(ctx, source, "", func(batch client.ChangeBatch) (bool, error) {
		cursor = batch.Cursor
		for _, completeUntil := range batch.ShardsCompleteUntil {
			instant = getLaterTime(instant, completeUntil)
		}
		for _, change := range batch.Changes {
			instant = getLaterTime(instant, change.Time)
		}
		return batch.IsCaughtUp && !batch.CompleteUntil.IsZero(), nil
	})
	return cursor, instant, err
}

func getEarlierTime(first, second time.Time) time.Time {
	if first.Before(second) {
		return first.UTC()
	}
	return second.UTC()
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first.UTC()
	}
	return second.UTC()
}
