package publichandler

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// These limits bound the cost of one page of GET /v1/keys. A round scans each shard at most once.
const (
	maxListRounds   = 16
	listParallelism = 32
	// listDuration is the time after which a request starts no further round.
	listDuration = 3 * time.Second
	// minListStep is added to twice a shard's even share of the limit, so that one round is usually enough.
	minListStep = 8
)

// serveKeys handles GET /v1/keys.
func (handler *Handler) serveKeys(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	prefixes, after, limit := query.getPrefixes(token), query.getKey("after"), query.getLimit()
	return handler.runAdmittedScan(token, query, func() listener.Response {
		status, err := handler.node.GetCachedStatus()
		if err != nil {
			return listener.NewProblemResponse(nodeaccess.GetProblem(err))
		}
		page, err := listKeys(handler.newShardScan(request.Origin, prefixes), status.ShardCount, after, limit)
		if err != nil {
			return listener.NewProblemResponse(nodeaccess.GetProblem(err))
		}
		return listener.NewJSONResponse(page)
	})
}

// keyListing merges the scans of all shards. A key is final once every shard has been scanned up to it.
type keyListing struct {
	scanShard scanFunction
	limit     int
	// starts is indexed by shard - 1. An element is where that scan continues, or empty once it is complete.
	starts []string

	mutex sync.Mutex
	// entries holds the least limit + 1 keys so far, in order. The extra one shows that a next page exists.
	entries []api.ScanEntry
}

func listKeys(scanShard scanFunction, shardCount int, after string, limit int) (publicapi.KeysResponse, error) {
	listing := &keyListing{scanShard: scanShard, limit: limit, starts: slices.Repeat([]string{after + "\x00"}, shardCount)}
	deadline := time.Now().Add(listDuration)
	for range maxListRounds {
		if err := listing.runRound(); err != nil {
			return publicapi.KeysResponse{}, err
		}
		if len(listing.getIncompleteShards()) == 0 || time.Now().After(deadline) {
			break
		}
	}
	return listing.getPage(), nil
}

// getIncompleteShards returns the indexes in starts of the shards that may have another key for this page.
func (listing *keyListing) getIncompleteShards() (indexes []int) {
	for index, start := range listing.starts {
		if start != "" && (len(listing.entries) <= listing.limit || start <= listing.entries[listing.limit-1].Key) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (listing *keyListing) runRound() error {
	indexes := listing.getIncompleteShards()
	stepLimit := min(listing.limit+1, 2*listing.limit/len(indexes)+minListStep)
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(listParallelism)
	for _, index := range indexes {
		group.Go(func() error {
			if ctx.Err() != nil {
				return nil // Another shard has failed, and with it the page.
			}
			result, err := listing.scanShard(api.ScanRequest{Shard: wire.ShardID(index + 1), Start: listing.starts[index], Limit: stepLimit})
			listing.starts[index] = result.NextStart
			listing.addEntries(result.Entries)
			return err
		})
	}
	return group.Wait()
}

func (listing *keyListing) addEntries(entries []api.ScanEntry) {
	listing.mutex.Lock()
	defer listing.mutex.Unlock()
	for _, entry := range entries {
		index := findEntry(listing.entries, entry.Key)
		if index <= listing.limit {
			listing.entries = slices.Insert(listing.entries[:min(len(listing.entries), listing.limit)], index, entry)
		}
	}
}

// findEntry returns the index of the first entry whose key is not less than key.
func findEntry(entries []api.ScanEntry, key string) int {
	index, _ := slices.BinarySearchFunc(entries, key, func(entry api.ScanEntry, key string) int { return strings.Compare(entry.Key, key) })
	return index
}

func (listing *keyListing) getPage() publicapi.KeysResponse {
	entries, nextAfter := listing.entries, ""
	if len(entries) > listing.limit {
		entries = entries[:listing.limit]
		nextAfter = entries[listing.limit-1].Key
	}
	for _, index := range listing.getIncompleteShards() {
		if scannedThrough := getPrecedingKey(listing.starts[index]); nextAfter == "" || scannedThrough < nextAfter {
			entries, nextAfter = entries[:findEntry(entries, listing.starts[index])], scannedThrough
		}
	}
	page := publicapi.KeysResponse{Keys: make([]publicapi.ListedKey, len(entries))}
	for index, entry := range entries {
		page.Keys[index] = publicapi.ListedKey{JSONKey: publicapi.NewJSONKey(entry.Key), Version: uint64(entry.Version), Size: entry.Size}
	}
	if nextAfter != "" {
		page.NextAfter = new(publicapi.NewJSONKey(nextAfter))
	}
	return page
}

// getPrecedingKey returns the greatest possible key that is less than key, which must be above "\x00".
func getPrecedingKey(key string) string {
	head, last := key[:len(key)-1], key[len(key)-1]
	if last == 0 {
		return head
	}
	return head + string([]byte{last - 1}) + strings.Repeat("\xff", max(0, wire.MaxKeySize-len(key)))
}
