package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
)

const (
	// defaultBulkTimeout bounds one bulk request with its retries, unless the context has a deadline.
	defaultBulkTimeout = 2 * time.Minute
	// bulkAttemptTimeout is longer than a responsive node needs for any bulk request.
	bulkAttemptTimeout = 20 * time.Second
	minBulkRetryDelay  = 20 * time.Millisecond
	maxBulkRetryDelay  = 2 * time.Second
)

// Sharding says how a cluster partitions its keys. It never changes.
type Sharding struct {
	ClusterID  string
	ShardCount int
}

// GetShard returns the shard of key, from 1 to ShardCount.
func (sharding Sharding) GetShard(key string) int {
	return int(xxhash.Sum64String(key)%uint64(sharding.ShardCount)) + 1
}

// GetSharding needs a token with the role write, admin or backup.
func (client *Client) GetSharding(ctx context.Context) (Sharding, error) {
	var document protocol.ShardsResponse
	_, err := client.read(ctx, &request{method: http.MethodGet, target: protocol.ShardsPath, needsToken: true}, func(reply *reply) bool {
		return reply.status == http.StatusOK && json.Unmarshal(reply.body, &document) == nil && document.ShardCount > 0
	})
	return Sharding(document), err
}

// sendBulk sends request to one node after another, until decode accepts the body of a 200 response. It
// does not hedge, because a duplicate costs the cluster as much as thousands of reads.
func (client *Client) sendBulk(ctx context.Context, request *request, decode func(body []byte) bool) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultBulkTimeout)
		defer cancel()
	}
	request.needsToken = true
	var failure *reply
	for delay := minBulkRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxBulkRetryDelay) {
		if client.lifetime.Err() != nil {
			return ErrClosed
		}
		reply := client.sendBulkAttempt(ctx, request, failure)
		switch {
		case reply == nil:
			continue
		case reply.status == http.StatusOK && decode(reply.body):
			return nil
		case reply.isRejection():
			return reply.problem
		}
		failure = reply
		select {
		case <-time.After(addJitter(delay)):
		case <-ctx.Done():
		}
	}
	err := fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	if failure != nil {
		err = fmt.Errorf("%w; last failure, from %s: %w", err, failure.endpoint.url, failure.getError())
	}
	return err
}

// sendBulkAttempt avoids the endpoint of previous, which may be nil. It returns nil if ctx ends first.
func (client *Client) sendBulkAttempt(ctx context.Context, request *request, previous *reply) *reply {
	endpoints, now := *client.endpoints.Load(), time.Now()
	selected := pickEndpoint(endpoints, now, func(candidate *endpoint) bool {
		return previous == nil || candidate != previous.endpoint || len(endpoints) == 1
	})
	client.attemptCount.Add(1)
	if previous != nil {
		client.retryCount.Add(1)
	}
	attempt, finished := &reply{request: request, endpoint: selected, startedAt: now}, make(chan struct{})
	go func() {
		defer close(finished)
		selected.send(attempt, bulkAttemptTimeout)
		// A node that refuses bulk requests for load still admits reads and writes.
		if attempt.retryAfter == 0 {
			attempt.updateHealth(time.Now(), bulkAttemptTimeout)
		}
	}()
	select {
	case <-finished:
		return attempt
	case <-ctx.Done():
		return nil
	}
}
