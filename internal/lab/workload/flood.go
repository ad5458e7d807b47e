package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Limits on the attacker's reads in progress, over all generators. An arrival beyond a limit is skipped.
const (
	maxNodeFloodConcurrency  = 128
	maxShardFloodConcurrency = 4096
)

// maxShardFloodKeyCount limits the present keys, and the absent keys, of a shard flood.
const maxShardFloodKeyCount = 20_000

// FloodNode sends this generator's part of rate reads per second to one node, until ctx ends.
func (g *Generator) FloodNode(ctx context.Context, id wire.NodeID, rate float64) {
	// Each generator has at least one read in progress, so only that many take part.
	if (g.config.Index+int(id))%g.config.Count >= maxNodeFloodConcurrency {
		return
	}
	reader := g.clients.mustCreateClient(clientOptions{endpoints: g.config.Endpoints[id : id+1], isAttacker: true})
	defer reader.Close()
	random := g.newRandom(streamNodeFlood | uint64(id)<<8)
	getRate := func(time.Time) float64 { return rate / float64(min(g.config.Count, maxNodeFloodConcurrency)) }
	g.runFlood(ctx, reader, random, maxNodeFloodConcurrency, getRate, func(scheduled time.Time) history.KeyIndex {
		return g.drawKey(random, scheduled)
	})
}

// RunShardFlood sends the scenario's shard flood, if it has one, during its window and until ctx ends.
func (g *Generator) RunShardFlood(ctx context.Context, shardCount int) {
	flood := g.workload.ShardFlood
	if flood == nil {
		return
	}
	presentKeys := g.findKeysOfHottestShard(0, g.keys.PreloadedCount, shardCount)
	absentKeys := g.findKeysOfHottestShard(g.keys.GetAbsentKey(0), 1<<30, shardCount)
	random := g.newRandom(streamShardFlood)
	getRate := func(instant time.Time) float64 {
		if !flood.Contains(g.getAttackOffset(instant), g.config.Scenario.Duration) {
			return 0
		}
		return g.scaleRate(flood.ReadsPerNode)
	}
	g.runFlood(ctx, g.clients.attacker, random, maxShardFloodConcurrency, getRate, func(time.Time) history.KeyIndex {
		if random.Float64() < flood.AbsentShare {
			return absentKeys[random.IntN(len(absentKeys))]
		}
		return presentKeys[random.IntN(len(presentKeys))]
	})
}

// findKeysOfHottestShard returns those of the count keys from first that share a shard with key 0.
func (g *Generator) findKeysOfHottestShard(first history.KeyIndex, count, shardCount int) (keys []history.KeyIndex) {
	shard := wire.GetShard(g.keys.GetName(0), shardCount)
	for key := first; int(key-first) < count && len(keys) < maxShardFloodKeyCount; key++ {
		if wire.GetShard(g.keys.GetName(key), shardCount) == shard {
			keys = append(keys, key)
		}
	}
	return keys
}

func (g *Generator) runFlood(
	ctx context.Context, reader *client.Client, random *rand.Rand, concurrency int,
	getRate func(time.Time) float64, drawKey func(time.Time) history.KeyIndex,
) {
	slots := make(chan struct{}, max(concurrency/g.config.Count, 1))
	runOpenLoop(ctx, random, getRate, func(scheduled time.Time) request {
		key := drawKey(scheduled)
		select {
		case slots <- struct{}{}:
		default:
			return nil
		}
		// The request uses ctx, so the flood stops at once when it ends.
		return func(context.Context) {
			_ = g.readKey(ctx, reader, key, history.PhaseFlood, scheduled)
			<-slots
		}
	})
}
