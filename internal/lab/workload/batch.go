package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// The closed-loop phases keep batchConcurrencyPerNode operations in progress for each node, but at most
// maxBatchConcurrency on one machine. Nodes that share few cores get batchConcurrencyPerCore for each core instead.
const (
	batchConcurrencyPerNode = 4
	batchConcurrencyPerCore = 16
	maxBatchConcurrency     = 512
	batchRetryInterval      = 100 * time.Millisecond
)

// writeIDRetention is how long a write ID is promised to be resolvable.
const writeIDRetention = 15 * time.Minute

func (g *Generator) getBatchConcurrency() int {
	s := &g.config.Scenario
	total := cmp.Or(batchConcurrencyPerCore*s.Cluster.CoreCount, batchConcurrencyPerNode*s.NodeCount)
	return min(total/g.config.Count+1, maxBatchConcurrency)
}

// runBatch calls attempt for each index below count until it succeeds, on many goroutines.
func (g *Generator) runBatch(ctx context.Context, count int, attempt func(index int, random *rand.Rand) error) error {
	var nextIndex, completedCount atomic.Int64
	var lastError atomic.Pointer[error]
	var workers sync.WaitGroup
	for range g.getBatchConcurrency() {
		workers.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				random := g.newRandom(streamBatch | uint64(index)<<4)
				if err := timing.RetryUntilSuccess(ctx, batchRetryInterval, func() error { return attempt(index, random) }); err != nil {
					lastError.Store(&err)
					return
				}
				completedCount.Add(1)
			}
		})
	}
	workers.Wait()
	if err := lastError.Load(); err != nil {
		return fmt.Errorf("completed %d of %d: %w", completedCount.Load(), count, *err)
	}
	return nil
}

// getPartitionSize returns how many of total items belong to this generator, which has every Count-th.
func (g *Generator) getPartitionSize(total int) int {
	return (total - g.config.Index + g.config.Count - 1) / g.config.Count
}

// Preload writes this generator's part of the keys.
func (g *Generator) Preload(ctx context.Context) error {
	if g.config.Scenario.Keys.IsPregenerated {
		return nil
	}
	if g.keys.PreloadedCount > maxPutPreloadCount {
		return g.importKeys(ctx)
	}
	err := g.runBatch(ctx, g.getPartitionSize(g.keys.PreloadedCount), func(index int, random *rand.Rand) error {
		operation, size := g.newPut(history.KeyIndex(index*g.config.Count+g.config.Index), history.PhasePreload, random)
		return g.writeKey(ctx, g.writers.reliable.pickClient(random), operation, size, time.Now())
	})
	return errors.Join(err, g.config.Recorder.Sync())
}

// sampleKeys returns this generator's part of sampleSize evenly spaced preloaded keys.
func (g *Generator) sampleKeys(sampleSize int) []history.KeyIndex {
	sampleSize = min(sampleSize, g.keys.PreloadedCount)
	keys := make([]history.KeyIndex, g.getPartitionSize(sampleSize))
	for index := range keys {
		keys[index] = history.KeyIndex((index*g.config.Count + g.config.Index) * g.keys.PreloadedCount / sampleSize)
	}
	return keys
}

// RunSweep reads the scenario's sample of the keys once, in random order, evenly spaced from start to end.
// It skips the reads that were due before the call or during a pause of this generator, and returns the number of reads that it sent.
func (g *Generator) RunSweep(ctx context.Context, start, end time.Time) (sentCount int) {
	var requests sync.WaitGroup
	defer requests.Wait()
	calledAt, random, keys := time.Now(), g.newRandom(streamSweep), g.sampleKeys(g.config.Scenario.Keys.SweepCount)
	for position, index := range random.Perm(len(keys)) {
		scheduled := start.Add(time.Duration(float64(end.Sub(start)) * float64(position) / float64(len(keys))))
		if scheduled.Before(calledAt) {
			continue
		}
		if !timing.SleepUntil(ctx, scheduled) {
			break
		}
		if g.Weights.GetOwnShare() == 0 {
			continue
		}
		reader := g.pickReaders(random).pooled.pickClient(random)
		requests.Go(func() { _ = g.readKey(context.WithoutCancel(ctx), reader, keys[index], history.PhaseSweep, scheduled) })
		sentCount++
	}
	return sentCount
}

// ResolveUnknownWrites settles three quarters of the writes whose outcome is unknown, and returns their
// number. A resolution cancels a pending write, so the rest is left to test writes that nobody cancels. A
// write whose ID has expired after writeIDRetention stays unknown too.
func (g *Generator) ResolveUnknownWrites(ctx context.Context) (int, error) {
	g.mutex.Lock()
	writes := g.unknownWrites[(len(g.unknownWrites)+3)/4:]
	g.unknownWrites = nil
	g.mutex.Unlock()
	var resolvedCount atomic.Int64
	err := g.runBatch(ctx, len(writes), func(index int, random *rand.Rand) error {
		write := writes[index]
		attemptContext, cancel := context.WithTimeout(ctx, g.workload.WriteTimeout)
		defer cancel()
		result, err := g.writers.reliable.pickClient(random).Resolve(attemptContext, g.keys.GetName(write.operation.Key), write.writeID)
		if errors.Is(err, client.ErrWriteIDExpired) && timing.GetHistoryTime().Sub(write.operation.Call) > writeIDRetention {
			return nil
		}
		if err == nil {
			g.config.Recorder.CompleteWrite(write.handle, completeWrite(write.operation, result))
			resolvedCount.Add(1)
		}
		return err
	})
	return int(resolvedCount.Load()), err
}

// ReadFinalState calls ResolveUnknownWrites, and returns its count. It reads every key that this generator wrote after the preload,
// and the sweep's sample of the others, until each has an answer. Only the keys of unknown writes wait for the resolution.
func (g *Generator) ReadFinalState(ctx context.Context) (resolvedCount int, err error) {
	random := g.newRandom(streamBatch)
	unknownKeys, writtenKeys, sampledKeys := g.listFinalKeys()
	readKeys := func(lists ...[]history.KeyIndex) error {
		// If the phase ends early, the keys that have been read are then a uniform sample.
		for _, keys := range lists {
			random.Shuffle(len(keys), func(first, second int) { keys[first], keys[second] = keys[second], keys[first] })
		}
		keys := slices.Concat(lists...)
		return g.runBatch(ctx, len(keys), func(index int, random *rand.Rand) error {
			return g.readKey(ctx, g.pickReaders(random).pooled.pickClient(random), keys[index], history.PhaseFinalRead, time.Now())
		})
	}
	var resolution sync.WaitGroup
	var resolveErr error
	resolution.Go(func() {
		resolveContext := ctx
		// An unresolvable write must leave time for the reads.
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			var cancel context.CancelFunc
			resolveContext, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
			defer cancel()
		}
		if resolvedCount, resolveErr = g.ResolveUnknownWrites(resolveContext); resolveErr != nil {
			resolveErr = fmt.Errorf("resolve unknown writes: %w", resolveErr)
		}
	})
	err = readKeys(writtenKeys)
	resolution.Wait()
	return resolvedCount, errors.Join(resolveErr, cmp.Or(err, readKeys(unknownKeys, sampledKeys)))
}

// listFinalKeys returns disjoint lists: the keys with an unknown write, the other written ones, and the rest of the sweep's sample.
func (g *Generator) listFinalKeys() (unknownKeys, writtenKeys, sampledKeys []history.KeyIndex) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isListed := map[history.KeyIndex]bool{}
	removeListed := func(keys []history.KeyIndex) []history.KeyIndex {
		return slices.DeleteFunc(keys, func(key history.KeyIndex) (wasListed bool) {
			wasListed, isListed[key] = isListed[key], true
			return wasListed
		})
	}
	for _, write := range g.unknownWrites {
		unknownKeys = append(unknownKeys, write.operation.Key)
	}
	return removeListed(unknownKeys), removeListed(slices.Collect(maps.Keys(g.writtenKeys))), removeListed(g.sampleKeys(g.config.Scenario.Keys.SweepCount))
}
