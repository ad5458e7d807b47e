package sim_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

const minMemoryLimit, unflushedBatchSize = 128 << 20, 200

// unflushedFixture has 3 nodes, so each node has every shard. No shard flushes.
type unflushedFixture struct {
	*fixture
	keyCount, savedCount int
}

func startUnflushedFixture(t *testing.T, memoryLimit int64) *unflushedFixture {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.ShardCount, config.MemoryLimit = 3, 3, 8, memoryLimit
	config.Tuning.RecentBudget, config.Settings.EpochDuration = math.MaxInt32, time.Hour
	return &unflushedFixture{fixture: startFixture(t, config)}
}

func (f *unflushedFixture) writeBatch(token wire.Digest) (refusedCount int) {
	doneCount := 0
	for range unflushedBatchSize {
		request := f.NewPut(0, inlineSize).Request
		f.keyCount++
		request.Key, request.TokenHash = fmt.Sprintf("%0*d", wire.MaxKeySize, f.keyCount), token
		sim.StartCall(f.Cluster, 0, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) },
			func(_ api.WriteResult, err error) {
				if doneCount++; errors.Is(err, api.ErrShardFull) {
					refusedCount++
				} else if err == nil {
					f.savedCount++
				}
			})
	}
	f.waitUntil("the results of the writes", func() bool { return doneCount == unflushedBatchSize })
	return refusedCount
}

// fillShards writes until all shards refuse. It returns an error once their keys exceed the budget of minMemoryLimit.
func (f *unflushedFixture) fillShards() error {
	for f.writeBatch(f.Genesis.Tokens[0].Hash) < unflushedBatchSize {
		if f.savedCount*wire.MaxKeySize > minMemoryLimit/4 {
			return fmt.Errorf("the shards have accepted %d keys of %d bytes", f.savedCount, wire.MaxKeySize)
		}
	}
	return nil
}

func TestUnflushedRecordsOfAllShardsFitInTheMemoryLimit(t *testing.T) {
	t.Parallel()
	f := startUnflushedFixture(t, minMemoryLimit)
	other := wire.Token{Hash: wire.Digest{1}, Roles: wire.RoleWrite}
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{other}})
	err := f.fillShards()
	f.require(err == nil, "%v", err)
	f.require(f.savedCount*wire.MaxKeySize >= minMemoryLimit/8, "the shards have accepted only %d keys", f.savedCount)
	previousCount := f.savedCount
	f.writeBatch(other.Hash)
	f.require(f.savedCount == previousCount+unflushedBatchSize, "another token saved %d of %d writes", f.savedCount-previousCount, unflushedBatchSize)
}

func TestUnflushedRecordsFitInTheMemoryLimitOfASmallerMember(t *testing.T) {
	t.Parallel()
	f := startUnflushedFixture(t, 8*minMemoryLimit)
	f.Config.MemoryLimit = minMemoryLimit
	f.Restart(2)
	f.RunFor(10 * time.Second)
	knownbug.ExpectFailure(t, "bug-shard-state-ignores-memory-limit", f.fillShards())
}

// No shard flushes, so each stored object is a segment.
func TestChangesWaitBehindAFreshValueOnlyWithinTheirShareOfMemory(t *testing.T) {
	t.Parallel()
	for shardCount, expectsSegments := range map[int]bool{8: false, 48: true} {
		config := newConfig()
		config.NodeCount, config.Tuning.GroupSize, config.ShardCount, config.MemoryLimit = 3, 3, shardCount, minMemoryLimit
		config.Tuning.LargeGroupSize, config.Tuning.RecentBudget, config.Settings.EpochDuration = 1, math.MaxInt32, time.Hour
		f, putCount := &unflushedFixture{fixture: startFixture(t, config)}, 0
		recordMessages(f.fixture, func(message, *wire.PutRequest) bool {
			putCount++
			return false
		})
		f.putKeys(history.KeyIndex(10*shardCount), freshValueSize)
		// Each tail gets about 450 KB.
		for range 2 * shardCount {
			f.writeBatch(f.Genesis.Tokens[0].Hash)
		}
		f.RunFor(5 * time.Second)
		f.require(putCount > 0 == expectsSegments, "%d shards sent %d puts", shardCount, putCount)
	}
}
