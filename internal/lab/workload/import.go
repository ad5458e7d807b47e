package workload

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxPutPreloadCount is the largest key count that is preloaded with puts, whose versions the checker
	// can use. More keys are imported.
	maxPutPreloadCount = 1_000_000
	importBatchSize    = 900
)

// importKeys imports the keys of this generator's shards, each shard in key order.
func (g *Generator) importKeys(ctx context.Context) error {
	sharding, err := g.writers.reliable[0].GetSharding(ctx)
	if err != nil {
		return fmt.Errorf("read the shard count: %w", err)
	}
	keysByShard := map[wire.ShardID][]history.KeyIndex{}
	for key := range history.KeyIndex(g.keys.PreloadedCount) {
		if shard := wire.GetShard(g.keys.GetName(key), sharding.ShardCount); int(shard)%g.config.Count == g.config.Index {
			keysByShard[shard] = append(keysByShard[shard], key)
		}
	}
	var importedCount atomic.Int64
	var shards errgroup.Group
	// An importing node sends every copy. Random nodes would leave a third of the machines' links idle.
	endpoints := g.config.LocalEndpoints
	if len(endpoints) == 0 {
		endpoints = g.config.Endpoints
	}
	for shard, keys := range keysByShard {
		importer := mustCreateClient(g.config.buildWriterConfig(endpoints, 0, 0))
		endpoints = g.config.Endpoints
		shards.Go(func() error {
			defer importer.Close()
			return g.importShard(ctx, importer, shard, keys, &importedCount)
		})
	}
	if err := shards.Wait(); err != nil {
		return errors.Join(fmt.Errorf("imported %d keys: %w", importedCount.Load(), err), g.config.Recorder.Sync())
	}
	return g.config.Recorder.Sync()
}

func (g *Generator) importShard(ctx context.Context, importer *client.Client, shard wire.ShardID, keys []history.KeyIndex, importedCount *atomic.Int64) error {
	random := g.newRandom(streamBatch | uint64(shard)<<4)
	for len(keys) > 0 {
		operations := make([]history.Operation, min(importBatchSize, len(keys)))
		entries := make([]client.Entry, len(operations))
		for index := range operations {
			operation, size := g.newPut(keys[index], history.PhasePreload, random)
			operation.Call = timing.GetHistoryTime()
			operations[index] = operation
			entries[index] = client.Entry{Key: g.keys.GetName(operation.Key), Value: history.GenerateValue(operation.Key, operation.Value, size)}
		}
		// With IfAbsent, a retry inside the client does not store a key twice.
		result, err := importer.Import(ctx, entries, client.ImportOptions{IfAbsent: true})
		for index, operation := range operations {
			operation.Scheduled, operation.Outcome = operation.Call, history.OutcomeUnknown
			if index < result.ProcessedCount {
				operation.Outcome, operation.Return = history.OutcomeSaved, timing.GetHistoryTime()
			}
			g.config.Recorder.Record(operation)
		}
		if importedCount.Add(int64(result.ProcessedCount)); err != nil {
			return err
		}
		keys = keys[len(operations):]
	}
	return nil
}
