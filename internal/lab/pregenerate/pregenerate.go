// Package pregenerate writes the data directories of a new cluster as if its keys had been imported.
//
// Every placement derives from the cluster's ID, so each machine computes the same layout without exchanging
// anything, and writes only what its own nodes hold. The encoders and the placement are those of production.
package pregenerate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

// Options describes the cluster and this machine's part of it.
type Options struct {
	Genesis       wire.Genesis
	Keys          keyspace.Keyspace
	MeanValueSize int
	// FillsRecent is that of core.InitialLayout.
	FillsRecent bool
	// The shards get the results of WriteRate writes a second, whose keys follow ZipfExponent.
	WriteRate, ZipfExponent float64
	// StartsAt is when the nodes will start. The data counts as placed at Genesis.CreatedAt.
	StartsAt wire.Timestamp
	// DataDirectories holds the initialized and unused directory of each local node.
	DataDirectories map[wire.NodeID]string
}

// WriteDataDirectories gives every preloaded key the value history.PreloadedValueID.
func WriteDataDirectories(ctx context.Context, options Options) (err error) {
	loaders := map[wire.NodeID]*storage.Loader{}
	var localNodes []wire.NodeID
	for id, directory := range options.DataDirectories {
		loader, openErr := storage.OpenLoader(directory)
		if openErr != nil {
			return fmt.Errorf("open %s: %w", directory, openErr)
		}
		defer func() { err = errors.Join(err, loader.Close()) }()
		loaders[id], localNodes = loader, append(localNodes, id)
	}
	layout := core.NewInitialLayout(&options.Genesis, options.StartsAt, localNodes)
	layout.FillsRecent = options.FillsRecent
	resultCounts := countResults(&options)
	layout.EditState = func(state *wire.State) {
		state.Results = core.DrawInitialResults(state.Shard, options.StartsAt, resultCounts[state.Shard])
	}
	keysByShard := distributeKeys(options.Keys, options.Genesis.ShardCount)
	shards, shardContext := errgroup.WithContext(ctx)
	shards.SetLimit(runtime.GOMAXPROCS(0))
	for shard := 1; shard <= options.Genesis.ShardCount && shardContext.Err() == nil; shard++ {
		shards.Go(func() error {
			content := shardContent{&options, slices.Concat(keysByShard[shard]...)}
			return layout.BuildShard(wire.ShardID(shard), content, func(id wire.NodeID, mutations []env.Mutation) error {
				return errors.Join(shardContext.Err(), loaders[id].AddTable(mutations))
			})
		})
	}
	return cmp.Or(shards.Wait(), ctx.Err())
}

// countResults returns the write results that each shard holds once the load has run for longer than their retention.
// They are most of the state of a hot shard, and a run is shorter than that.
func countResults(options *Options) []int {
	// The keys after this many are spread evenly enough.
	const maxPopularKeyCount = 100_000
	shardCount, ranking := options.Genesis.ShardCount, keyspace.NewZipf(options.Keys.PreloadedCount, options.ZipfExponent)
	shares, remainingShare := make([]float64, shardCount+1), 1.0
	for rank := range min(options.Keys.PreloadedCount, maxPopularKeyCount) {
		share := ranking.GetShare(rank)
		shares[wire.GetShard(options.Keys.GetName(history.KeyIndex(rank)), shardCount)] += share
		remainingShare -= share
	}
	counts := make([]int, shardCount+1)
	for shard := 1; shard <= shardCount; shard++ {
		counts[shard] = int((shares[shard] + max(0, remainingShare)/float64(shardCount)) * options.WriteRate * index.DefaultResultRetention.Seconds())
	}
	return counts
}

// distributeKeys returns each shard's keys in ascending order, in one part for each worker.
func distributeKeys(keys keyspace.Keyspace, shardCount int) [][][]history.KeyIndex {
	workerCount := runtime.GOMAXPROCS(0)
	keysByShard := make([][][]history.KeyIndex, shardCount+1)
	for shard := range keysByShard {
		keysByShard[shard] = make([][]history.KeyIndex, workerCount)
	}
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() error {
			parts := make([][]history.KeyIndex, shardCount+1)
			for key := worker * keys.PreloadedCount / workerCount; key < (worker+1)*keys.PreloadedCount/workerCount; key++ {
				shard := wire.GetShard(keys.GetName(history.KeyIndex(key)), shardCount)
				parts[shard] = append(parts[shard], history.KeyIndex(key))
			}
			for shard, part := range parts {
				keysByShard[shard][worker] = part
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	return keysByShard
}

// shardContent implements core.InitialContent.
type shardContent struct {
	options *Options
	keys    []history.KeyIndex
}

func (c shardContent) GetCount() int { return len(c.keys) }

func (c shardContent) GetKey(index int) string { return c.options.Keys.GetName(c.keys[index]) }

// GetValueSize is uniform around the mean, like the size of the workload's puts.
func (c shardContent) GetValueSize(index int) int {
	const goldenRatioMultiplier = 0x9e3779b97f4a7c15
	minSize, maxSize := history.GetValueSizeRange(c.options.MeanValueSize)
	return minSize + int((uint64(c.keys[index])*goldenRatioMultiplier>>32)%uint64(maxSize-minSize+1))
}

func (c shardContent) GetValue(index int) []byte {
	return history.GenerateValue(c.keys[index], history.PreloadedValueID, c.GetValueSize(index))
}
