package client

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// defaultBulkTimeout bounds one bulk request with its retries, unless the context has a deadline.
	defaultBulkTimeout = 2 * time.Minute
	// bulkAttemptTimeout is longer than a responsive node needs for any bulk request.
	bulkAttemptTimeout     = 20 * time.Second
	bulkHedgeDelay         = time.Second
	maxPendingBulkAttempts = 4
	minBulkRetryDelay      = 20 * time.Millisecond
	maxBulkRetryDelay      = 2 * time.Second
)

// Sharding says how a cluster partitions its keys, which never changes.
type Sharding struct {
	ClusterID  string
	ShardCount int
	// TokenPrefix is the first key prefix to which the client's token is limited, or empty if it covers every key.
	TokenPrefix string
	// These are no slices, so that Sharding is comparable.
	furtherPrefixes wire.PrefixList
	predecessors    string
}

// GetPredecessors returns the IDs of the clusters that this one succeeds.
func (sharding Sharding) GetPredecessors() []string { return strings.Fields(sharding.predecessors) }

// GetTokenPrefixes returns every key prefix of the client's token, in ascending order.
func (sharding Sharding) GetTokenPrefixes() []string {
	return append([]string{sharding.TokenPrefix}, sharding.furtherPrefixes.GetPrefixes()...)
}

// GetShard returns the shard of key, from 1 to ShardCount.
func (sharding Sharding) GetShard(key string) int {
	return int(xxhash.Sum64String(key)%uint64(sharding.ShardCount)) + 1
}

// GetSharding needs a token with the role write, admin or backup.
func (client *Client) GetSharding(ctx context.Context) (Sharding, error) {
	document, err := client.fetchShards(ctx)
	sharding := Sharding{ClusterID: document.ClusterID, ShardCount: document.ShardCount, TokenPrefix: string(document.TokenPrefix)}
	if sharding.predecessors = strings.Join(document.Predecessors, " "); len(document.TokenPrefixes) > 1 {
		sharding.furtherPrefixes = wire.NewPrefixList(document.TokenPrefixes[1:])
	}
	return sharding, err
}

// GetWriteDelay returns the time for which shards still refuse new write IDs after a recovery that may have lost
// their results. It needs the same token as GetSharding.
func (client *Client) GetWriteDelay(ctx context.Context) (time.Duration, error) {
	document, err := client.fetchShards(ctx)
	return time.Duration(document.WriteDelayMilliseconds) * time.Millisecond, err
}

func (client *Client) fetchShards(ctx context.Context) (document publicapi.ShardsResponse, err error) {
	err = client.sendQuery(ctx, http.MethodGet, publicapi.ShardsPath, nil, func(body []byte) bool {
		return json.Unmarshal(body, &document) == nil && document.ShardCount > 0
	})
	return document, err
}

// ListShards returns every shard, in ascending order.
func (sharding Sharding) ListShards() []int {
	shards := make([]int, sharding.ShardCount)
	for index := range shards {
		shards[index] = index + 1
	}
	return shards
}

// bulkRequest costs as much as hundreds of reads, so it does not follow their hedging schedule.
type bulkRequest struct {
	// buildAttempt returns the request of the next attempt. previous is nil for the first. Without
	// hedging, previous is complete.
	buildAttempt func(previous *reply) (*request, error)
	// hedgeDelay, unless zero, starts another attempt when the last one has not replied for that long.
	hedgeDelay time.Duration
	// decode reports whether it accepts the body of a 200 response.
	decode func(body []byte) bool
	// share, unless nil, learns of each failed attempt, and may end the request.
	share *downloadShare
	// finalProblem, unless nil, is not retried although its status would allow that.
	finalProblem error
}

// sendQuery sends an idempotent request that has no body.
func (client *Client) sendQuery(ctx context.Context, method, path string, query url.Values, decode func(body []byte) bool) error {
	return client.sendHedgedQuery(ctx, method, path, bulkHedgeDelay, query.Encode, decode)
}

// sendHedgedQuery is sendQuery with the hedgeDelay of a bulkRequest.
func (client *Client) sendHedgedQuery(ctx context.Context, method, path string, hedgeDelay time.Duration, encodeQuery func() string, decode func(body []byte) bool) error {
	return client.sendBoundedBulk(ctx, newQueryRequest(method, path, hedgeDelay, encodeQuery, decode))
}

func newQueryRequest(method, path string, hedgeDelay time.Duration, encodeQuery func() string, decode func(body []byte) bool) bulkRequest {
	return bulkRequest{hedgeDelay: hedgeDelay, decode: decode, buildAttempt: func(*reply) (*request, error) {
		return &request{method: method, target: path + "?" + encodeQuery(), needsToken: true}, nil
	}}
}

// sendBoundedBulk is sendBulk with defaultBulkTimeout, unless ctx has a deadline.
func (client *Client) sendBoundedBulk(ctx context.Context, bulk bulkRequest) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultBulkTimeout)
		defer cancel()
	}
	return client.sendBulk(ctx, bulk)
}

// sendBulk tries one node after another, until one gives a final answer or ctx ends.
func (client *Client) sendBulk(ctx context.Context, bulk bulkRequest) error {
	call := client.newCall(ctx)
	call.timer.Reset(0)
	defer call.stop()
	for retryDelay := minBulkRetryDelay; ctx.Err() == nil && client.lifetime.Err() == nil; {
		select {
		case <-call.timer.C:
			if err := call.startBulkAttempt(bulk); err != nil {
				return err
			}
			if bulk.hedgeDelay > 0 && call.pendingCount < maxPendingBulkAttempts {
				call.timer.Reset(bulk.hedgeDelay * time.Duration(call.pendingCount))
			}
		case reply := <-call.replies:
			call.acceptReply(reply)
			if reply.status == http.StatusOK {
				if err := client.cluster.acceptBulkAnswer(reply.clusterID); err != nil || bulk.decode(reply.body) {
					return err
				}
			}
			if reply.isRejection() || reply.problem != nil && reply.problem.Is(bulk.finalProblem) {
				return reply.problem
			}
			if bulk.share != nil {
				if err := bulk.share.handleFailure(call, reply); err != nil {
					return err
				}
			}
			call.lastFailure = reply
			if reply.status == http.StatusTooManyRequests && len(reply.request.body) > 0 {
				retryDelay = max(retryDelay, reply.retryAfter)
			}
			call.timer.Reset(retryDelay - rand.N(retryDelay/5))
			retryDelay = min(2*retryDelay, maxBulkRetryDelay)
		case <-ctx.Done():
		}
	}
	return call.getTimeoutError()
}

// startBulkAttempt uses another endpoint than the previous attempt did, if there is one.
func (call *call) startBulkAttempt(bulk bulkRequest) error {
	var previous *reply
	if len(call.attempts) > 0 {
		previous = call.attempts[len(call.attempts)-1]
	}
	request, err := bulk.buildAttempt(previous)
	if err != nil {
		return err
	}
	client := call.client
	if request.clusterID, err = client.cluster.getBulkID(); err != nil {
		return err
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	url, _ := client.selector.DrawNode(client.getTime(), func(url string) bool {
		return previous == nil || len(client.list.urls) == 1 || url != previous.endpoint.url
	})
	attempt := call.addAttempt(client.getEndpoint(url), request)
	attempt.isBulk = true
	go func() {
		call.runAttempt(attempt, bulkAttemptTimeout)
		// A node that refuses bulk requests for load still admits reads and writes.
		if attempt.networkError != nil {
			client.mutex.Lock()
			defer client.mutex.Unlock()
			client.selector.RecordLoss(url, client.getTime())
		}
	}()
	return nil
}
