package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	return client.GetManyIfChanged(ctx, keys, nil)
}

// GetManyIfChanged is like GetMany, but a key whose entry in knownVersions is still current gets ErrNotModified and no value.
func (client *Client) GetManyIfChanged(ctx context.Context, keys []string, knownVersions map[string]uint64) []GetResult {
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
		size := getMaxQuerySize(key)
		if !fitsInRequest(len(batch)+1, querySize+size) {
			sendBatch()
		}
		batch, querySize = append(batch, batchKey{key, knownVersions[key], &results[index]}), querySize+size
	}
	sendBatch()
	group.Wait()
	return results
}

type batchKey struct {
	key          string
	knownVersion uint64
	result       *GetResult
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
			} else if result.Status == http.StatusNotModified {
				decoded.Err = ErrNotModified
			} else if result.Status != http.StatusOK {
				reply.problem = &Problem{Type: result.Problem, Title: result.Problem, Status: result.Status}
				releaseSlot()
				continue
			}
			missing = slices.DeleteFunc(missing, func(entry batchKey) bool {
				isAnswered := entry.key == result.GetKey() && (result.Status != http.StatusNotModified || result.Version == entry.knownVersion)
				if isAnswered {
					*entry.result = decoded
					entry.result.Value = bytes.Clone(decoded.Value)
				}
				return isAnswered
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
	target := []byte(publicapi.BatchPath + "?")
	for _, entry := range batch {
		target = appendKeyParameters(target, entry.key, entry.knownVersion, entry.knownVersion != 0)
	}
	return &request{method: http.MethodGet, target: string(target), maxResponseSize: len(batch) * maxBatchResultSize}
}

// appendKeyParameters extends the query of a batch or a watch.
func appendKeyParameters(target []byte, key string, knownVersion uint64, hasVersion bool) []byte {
	if !bytes.HasSuffix(target, []byte("?")) {
		target = append(target, '&')
	}
	if target = append(target, "key="+url.QueryEscape(key)...); hasVersion {
		target = fmt.Appendf(target, "&%s=%d", publicapi.BatchVersionParameter, knownVersion)
	}
	return target
}

// getMaxQuerySize returns what key adds to a query, with any known version.
func getMaxQuerySize(key string) int {
	const maxVersionDigits = 20
	return len("&key=") + len(url.QueryEscape(key)) + len("&"+publicapi.BatchVersionParameter+"=") + maxVersionDigits
}

func fitsInRequest(keyCount, querySize int) bool {
	return keyCount <= publicapi.MaxBatchKeys && querySize <= publicapi.MaxBatchQuerySize
}
