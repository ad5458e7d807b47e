package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxFeedPartCount bounds the concurrent requests of a Feed. Each reads its own shards, so a blocked node or a slow shard
// delays only one part.
const maxFeedPartCount = 8

// FeedOptions selects the changes of a Feed.
type FeedOptions struct {
	// Cursor is the ChangeBatch.Cursor after which to continue. A new cursor, the empty one, starts with the current keys.
	Cursor string
	// Prefix narrows the token's prefixes. A cursor is valid only with the prefixes with which it was created.
	Prefix string
	// SkipCurrentKeys makes a new cursor start with the next change.
	SkipCurrentKeys bool
	// IncludeOverwritten adds the changes with IsOverwritten.
	IncludeOverwritten bool
	// Timeout is how long a shard may be unreadable before Next reports ErrUnavailable. The default is 2 minutes.
	Timeout time.Duration
}

// FeedChange is one saved write or delete, or one key of an import or a restore.
type FeedChange struct {
	Key       string
	Value     []byte
	Version   uint64
	IsDeleted bool
	// IsCurrentKey marks a key that existed when the cursor was created. It has no TokenID and no Time.
	IsCurrentKey bool
	// IsOverwritten marks a write that a later one of the same commit has replaced, so that no read saw it. It has no Value.
	IsOverwritten bool
	// TokenID is the ID of the token that made the change.
	TokenID string
	// Time is the cluster time at which the shard accepted the change. Within a shard, it falls only if a wrong clock is corrected.
	Time time.Time
}

// ChangeBatch is one result of Feed.Next. Over all batches, each change appears once, and each key's versions ascend.
type ChangeBatch struct {
	Changes []FeedChange
	// Cursor continues after this batch. Store it after Changes, or atomically with them. Also store that of a new
	// cursor's first batch, which is empty and fixes the start of every shard.
	Cursor string
	// HasAllCurrentKeys means that the batches up to Cursor have every key that existed when the cursor was created, or a later change of it.
	HasAllCurrentKeys bool
	// IsCaughtUp means that they also have every change that was acknowledged before OpenFeed.
	IsCaughtUp bool
	// They have every change that was acknowledged before the cluster time CompleteUntil. It is zero until HasAllCurrentKeys, and
	// advances without changes too. It is the least of ShardsCompleteUntil, whose index is the shard less 1.
	CompleteUntil       time.Time
	ShardsCompleteUntil []time.Time
	// ClockSteppedBackAt is when the nodes that sent this batch last saw the cluster time step back by over 6 s, or zero. The
	// Time of a change from around then may be wrong.
	ClockSteppedBackAt time.Time
}

// Feed reads the change feed, which needs a token with the role write, backup or admin. It reads at most one response
// for each of its parts ahead of Next, so a slow consumer costs the cluster nothing. Only Close is safe for concurrent use.
type Feed struct {
	client   *Client
	options  FeedOptions
	lifetime context.Context
	cancel   context.CancelFunc
	results  chan feedResult
	// cursor follows the last batch. It has no shards until a new cursor has had its first response.
	cursor wire.FeedCursor
	// isCaughtUp has an element for each of cursor.Shards.
	isCaughtUp []bool
	hasStarted bool
	// pendingError is the next result of Next. It stays unless it wraps ErrUnavailable.
	pendingError error
}

// OpenFeed sends no request, and fails only with ErrInvalidCursor or ErrCursorExpired. The caller must close the feed.
func (client *Client) OpenFeed(options FeedOptions) (*Feed, error) {
	options.Timeout = cmp.Or(options.Timeout, defaultBulkTimeout)
	feed := &Feed{client: client, options: options, results: make(chan feedResult)}
	if options.Cursor != "" {
		cursor, problem := publicapi.DecodeCursor(options.Cursor)
		if problem != nil {
			return nil, problem
		}
		feed.cursor, feed.isCaughtUp = cursor, make([]bool, len(cursor.Shards))
	}
	feed.lifetime, feed.cancel = context.WithCancel(client.lifetime)
	return feed, nil
}

// Close ends the requests of the feed. Next then fails with ErrClosed.
func (feed *Feed) Close() { feed.cancel() }

// Next waits for a batch, which may be empty. After ErrUnavailable or the context's error, it can be called again, and
// loses nothing. Any other error is final, such as ErrCursorExpired, ErrInvalidCursor and ErrUnauthenticated.
func (feed *Feed) Next(ctx context.Context) (ChangeBatch, error) {
	if !feed.hasStarted {
		feed.startParts()
	}
	var batch ChangeBatch
	if feed.pendingError == nil {
		select {
		case result := <-feed.results:
			if feed.acceptResult(result, &batch) {
				feed.acceptWaitingResults(&batch)
				return feed.completeBatch(batch), nil
			}
		case <-ctx.Done():
			return batch, ctx.Err()
		case <-feed.lifetime.Done():
			return batch, ErrClosed
		}
	}
	err := feed.pendingError
	if errors.Is(err, ErrUnavailable) {
		feed.pendingError = nil
	} else {
		feed.cancel()
	}
	return batch, err
}

// startParts divides the cursor. A new cursor is one part until its first response, which tells the shards.
func (feed *Feed) startParts() {
	feed.hasStarted = true
	if len(feed.cursor.Shards) == 0 {
		go feed.newPart(feed.cursor).run()
		return
	}
	for shards := range slices.Chunk(feed.cursor.Shards, (len(feed.cursor.Shards)+maxFeedPartCount-1)/maxFeedPartCount) {
		cursor := feed.cursor
		cursor.Shards = slices.Clone(shards)
		go feed.newPart(cursor).run()
	}
}

// acceptResult adds result to batch, or else stores its error.
func (feed *Feed) acceptResult(result feedResult, batch *ChangeBatch) (isAccepted bool) {
	if feed.pendingError = result.err; result.err != nil {
		return false
	}
	if len(feed.cursor.Shards) == 0 {
		feed.cursor, feed.isCaughtUp, feed.hasStarted = result.cursor, make([]bool, len(result.cursor.Shards)), false
	}
	first := slices.IndexFunc(feed.cursor.Shards, func(shard wire.ShardCursor) bool { return shard.Shard == result.cursor.Shards[0].Shard })
	for offset, shard := range result.cursor.Shards {
		feed.cursor.Shards[first+offset], feed.isCaughtUp[first+offset] = shard, feed.isCaughtUp[first+offset] || result.isCaughtUp
	}
	batch.Changes = append(batch.Changes, result.changes...)
	if result.clockSteppedBackAt.After(batch.ClockSteppedBackAt) {
		batch.ClockSteppedBackAt = result.clockSteppedBackAt
	}
	return true
}

// acceptWaitingResults lets a consumer that is slow to store a cursor store one for all parts.
func (feed *Feed) acceptWaitingResults(batch *ChangeBatch) {
	for range maxFeedPartCount - 1 {
		select {
		case result := <-feed.results:
			if !feed.acceptResult(result, batch) {
				return
			}
		default:
			return
		}
	}
}

func (feed *Feed) completeBatch(batch ChangeBatch) ChangeBatch {
	shards := feed.cursor.Shards
	batch.Cursor, batch.CompleteUntil = publicapi.EncodeCursor(&feed.cursor), publicapi.GetCompleteUntil(shards...)
	batch.HasAllCurrentKeys = !slices.ContainsFunc(shards, func(shard wire.ShardCursor) bool { return shard.IsScanning })
	batch.IsCaughtUp = !slices.Contains(feed.isCaughtUp, false)
	for _, shard := range shards {
		batch.ShardsCompleteUntil = append(batch.ShardsCompleteUntil, publicapi.GetCompleteUntil(shard))
	}
	return batch
}
