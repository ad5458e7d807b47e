package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	maxConcurrentBatches = 4
	// maxBatchResultSize allows for a value of which JSON escapes every byte.
	maxBatchResultSize = 7 * MaxValueSize
	// minTruncationDelay separates a download that has exceeded the transfer timeout from a connection that failed.
	minTruncationDelay = 5 * time.Second
)

// GetResult is what Get would have returned for one key.
type GetResult struct {
	Item
	Err error
}

// GetMany returns one result for each of keys, in order, with one request for up to 32 keys. Each read is linearizable
// by itself: the results are no snapshot. Without a deadline in ctx, the timeout is 5 s for each request.
func (client *Client) GetMany(ctx context.Context, keys []string) []GetResult {
	results := make([]GetResult, len(keys))
	var group sync.WaitGroup
	slots := make(chan struct{}, maxConcurrentBatches)
	var batch []batchKey
	querySize := 0
	sendBatch := func() {
		if sent := batch; len(sent) > 0 {
			slots <- struct{}{}
			group.Go(func() { client.readBatch(ctx, sent, sync.OnceFunc(func() { <-slots })) })
		}
		batch, querySize = nil, 0
	}
	for index, key := range keys {
		if results[index].Err = checkKey(key); results[index].Err != nil {
			continue
		}
		size := len("&key=") + len(url.QueryEscape(key))
		if len(batch) == publicapi.MaxBatchKeys || querySize+size > publicapi.MaxBatchQuerySize {
			sendBatch()
		}
		batch, querySize = append(batch, batchKey{key, &results[index]}), querySize+size
	}
	sendBatch()
	group.Wait()
	return results
}

type batchKey struct {
	key    string
	result *GetResult
}

// readBatch collects results from any attempts. Each later attempt asks only for the keys that still lack one.
// It calls releaseSlot at the first unavailable key, whose retries must not delay other batches.
func (client *Client) readBatch(ctx context.Context, missing []batchKey, releaseSlot func()) {
	defer releaseSlot()
	maxKeyCount, requestChangedAt := len(missing), time.Now()
	call := client.startCall(ctx, newBatchRequest(missing))
	defer call.stop()
	_, err := call.awaitAnswer(func(reply *reply) bool {
		var response publicapi.BatchResponse
		if reply.status != http.StatusOK || json.Unmarshal(reply.body, &response) != nil {
			if reply.status == 0 && call.downloadCount.Load() > 0 && !errors.Is(reply.networkError, errDuplicateDownload) &&
				time.Since(requestChangedAt) > minTruncationDelay {
				// The response may be too large for the transfer timeout.
				maxKeyCount = (min(maxKeyCount, len(missing)) + 1) / 2
				call.request, requestChangedAt = newBatchRequest(missing[:maxKeyCount]), time.Now()
			}
			return false
		}
		for _, result := range response.Results {
			decoded := GetResult{Item: Item{Value: result.GetValue(), Version: result.Version}}
			if result.Problem == publicapi.ErrKeyNotFound.Type {
				decoded.Err = ErrNotFound
			} else if result.Status != http.StatusOK {
				reply.problem = &Problem{Type: result.Problem, Title: result.Problem, Status: result.Status}
				releaseSlot()
				continue
			}
			missing = slices.DeleteFunc(missing, func(entry batchKey) bool {
				if entry.key == result.GetKey() {
					*entry.result = decoded
					entry.result.Value = bytes.Clone(decoded.Value)
				}
				return entry.key == result.GetKey()
			})
		}
		call.request, requestChangedAt = newBatchRequest(missing[:min(maxKeyCount, len(missing))]), time.Now()
		return len(missing) == 0
	})
	for _, entry := range missing {
		entry.result.Err = err
	}
}

func newBatchRequest(batch []batchKey) *request {
	query := url.Values{}
	for _, entry := range batch {
		query.Add("key", entry.key)
	}
	return &request{method: http.MethodGet, target: publicapi.BatchPath + "?" + query.Encode(), maxResponseSize: len(batch) * maxBatchResultSize}
}
