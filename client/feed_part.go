package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// feedPollInterval separates the requests of a part that has caught up. Each costs its shards a barrier.
	feedPollInterval = 500 * time.Millisecond
	// A part adapts the size of its responses within these limits, so that they end before their hedge.
	minFeedResponseSize, initialFeedResponseSize = 16 << 10, 256 << 10
	// maxFeedBodySize allows for the escapes of JSON.
	maxFeedBodySize = 8 * publicapi.MaxChangesSize
)

// feedResult is one response of a part, or an error.
type feedResult struct {
	changes            []FeedChange
	cursor             wire.FeedCursor
	isCaughtUp         bool
	clockSteppedBackAt time.Time
	// unavailableShards have not advanced.
	unavailableShards []int
	err               error
}

// feedPart reads consecutive shards of a Feed, with one request at a time.
type feedPart struct {
	client   *Client
	options  FeedOptions
	lifetime context.Context
	results  chan<- feedResult

	cursor       wire.FeedCursor
	responseSize int
	// failingSince has the time from which each of the shards in the last response's UnavailableShards has been in all.
	failingSince map[int]time.Time
}

func (feed *Feed) newPart(cursor wire.FeedCursor) *feedPart {
	return &feedPart{client: feed.client, options: feed.options, lifetime: feed.lifetime, results: feed.results, cursor: cursor, responseSize: initialFeedResponseSize}
}

// run ends with the feed or at a final error. The part of a new cursor ends after one response.
func (part *feedPart) run() {
	for {
		var result feedResult
		var startedAt time.Time
		result.err = part.client.runDownload(part.lifetime, part.options.Timeout, func(ctx context.Context, share *downloadShare) error {
			startedAt = time.Now()
			result = part.requestChanges(ctx, share)
			return result.err
		})
		duration := time.Since(startedAt)
		if !part.sendResult(result) || result.err != nil && !errors.Is(result.err, ErrUnavailable) {
			return
		}
		if result.err != nil {
			continue
		}
		if len(part.cursor.Shards) == 0 {
			return
		}
		part.cursor = result.cursor
		if err := part.checkShards(result.unavailableShards, startedAt); err != nil && !part.sendResult(feedResult{err: err}) {
			return
		}
		part.adaptResponseSize(result, duration)
		if result.isCaughtUp || len(result.unavailableShards) > 0 && len(result.changes) == 0 {
			select {
			case <-time.After(feedPollInterval - time.Since(startedAt)):
			case <-part.lifetime.Done():
			}
		}
	}
}

// sendResult reports whether the feed is still open.
func (part *feedPart) sendResult(result feedResult) bool {
	if part.lifetime.Err() != nil {
		return false
	}
	select {
	case part.results <- result:
		return true
	case <-part.lifetime.Done():
		return false
	}
}

func (part *feedPart) requestChanges(ctx context.Context, share *downloadShare) (result feedResult) {
	document := publicapi.ChangesRequest{
		PrefixBase64: []byte(part.options.Prefix), SkipsCurrentKeys: part.options.SkipCurrentKeys, IncludesOverwritten: part.options.IncludeOverwritten,
	}
	if len(part.cursor.Shards) > 0 {
		document.Cursor = publicapi.EncodeCursor(&part.cursor)
	}
	startedAt := time.Now()
	err := part.client.sendBulk(ctx, bulkRequest{
		hedgeDelay: bulkHedgeDelay, share: share,
		buildAttempt: func(*reply) (*request, error) {
			if time.Since(startedAt) > 2*scanPageDuration {
				part.responseSize = minFeedResponseSize
			}
			document.MaxBytes = part.responseSize
			body, err := json.Marshal(&document)
			return &request{method: http.MethodPost, target: publicapi.ChangesPath, body: body, needsToken: true, maxResponseSize: maxFeedBodySize}, err
		},
		decode: func(body []byte) (isValid bool) {
			result, isValid = part.decodeResponse(body)
			return isValid
		},
	})
	if errors.Is(err, errWindowReduced) {
		part.responseSize = minFeedResponseSize
	}
	if err != nil {
		return feedResult{err: err}
	}
	return result
}

// decodeResponse accepts only a cursor of the request's shards.
func (part *feedPart) decodeResponse(body []byte) (result feedResult, isValid bool) {
	var response publicapi.ChangesResponse
	if json.Unmarshal(body, &response) != nil {
		return result, false
	}
	cursor, problem := publicapi.DecodeCursor(response.Cursor)
	hasSameShards := slices.EqualFunc(cursor.Shards, part.cursor.Shards, func(first, second wire.ShardCursor) bool { return first.Shard == second.Shard })
	if problem != nil || len(part.cursor.Shards) > 0 && !hasSameShards {
		return result, false
	}
	result = feedResult{
		changes: make([]FeedChange, len(response.Changes)), cursor: cursor, isCaughtUp: response.IsCaughtUp,
		clockSteppedBackAt: response.ClockSteppedBackAt, unavailableShards: response.UnavailableShards,
	}
	for index := range response.Changes {
		change := &response.Changes[index]
		result.changes[index] = FeedChange{
			Key: change.GetKey(), Value: change.GetValue(), Version: change.Version, IsDeleted: change.IsDeleted,
			IsCurrentKey: change.IsCurrentKey, IsOverwritten: change.IsOverwritten, TokenID: change.TokenID, Time: change.Time,
		}
	}
	return result, true
}

// checkShards takes the unavailable shards of a request that started at requestedAt. It fails once for each timeout.
func (part *feedPart) checkShards(unavailableShards []int, requestedAt time.Time) (err error) {
	previous := part.failingSince
	part.failingSince = map[int]time.Time{}
	for _, shard := range unavailableShards {
		since, wasFailing := previous[shard]
		if !wasFailing {
			since = requestedAt
		}
		if time.Since(since) >= part.options.Timeout {
			err, since = fmt.Errorf("%w for shard %d within %v", ErrUnavailable, shard, part.options.Timeout), time.Now()
		}
		part.failingSince[shard] = since
	}
	return err
}

// adaptResponseSize ignores the duration of a response that has waited for an unavailable shard.
func (part *feedPart) adaptResponseSize(result feedResult, duration time.Duration) {
	if len(result.unavailableShards) > 0 {
		duration = 0
	}
	switch {
	case result.isCaughtUp:
	case duration < bulkHedgeDelay/2:
		part.responseSize = min(2*part.responseSize, publicapi.MaxChangesSize)
	case duration > bulkHedgeDelay:
		part.responseSize = max(part.responseSize/2, minFeedResponseSize)
	}
}
