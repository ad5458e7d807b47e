package sim_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// In a cluster of 3 nodes, each node has every shard.
func TestUnflushedRecordsOfAllShardsFitInTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const memoryLimit, shardCount, batchSize = 128 << 20, 8, 200
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.ShardCount, config.MemoryLimit = 3, 3, shardCount, memoryLimit
	config.Tuning.RecentBudget, config.Settings.EpochDuration = math.MaxInt32, time.Hour // No shard flushes.
	f, keyCount, savedCount := startFixture(t, config), 0, 0
	writeBatch := func(token wire.Digest) (refusedCount int) {
		doneCount := 0
		for range batchSize {
			request := f.NewPut(0, inlineSize).Request
			keyCount++
			request.Key, request.TokenHash = fmt.Sprintf("%0*d", wire.MaxKeySize, keyCount), token
			sim.StartCall(f.Cluster, 0, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) },
				func(_ api.WriteResult, err error) {
					if doneCount++; errors.Is(err, api.ErrShardFull) {
						refusedCount++
					} else if err == nil {
						savedCount++
					}
				})
		}
		f.waitUntil("the results of the writes", func() bool { return doneCount == batchSize })
		return refusedCount
	}
	other := wire.Token{Hash: wire.Digest{1}, Roles: wire.RoleWrite}
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{other}})
	for writeBatch(f.Genesis.Tokens[0].Hash) < batchSize {
		f.require(savedCount*wire.MaxKeySize <= memoryLimit/4, "the shards have accepted %d keys of %d bytes", savedCount, wire.MaxKeySize)
	}
	f.require(savedCount*wire.MaxKeySize >= memoryLimit/8, "the shards have accepted only %d keys", savedCount)
	previousCount := savedCount
	writeBatch(other.Hash)
	f.require(savedCount == previousCount+batchSize, "another token saved %d of %d writes", savedCount-previousCount, batchSize)
}
