package workload

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
)

// shardFloodBudgetDivisor leaves descriptors for the legitimate readers.
const shardFloodBudgetDivisor = 3

// RunShardFlood sends the scenario's shard flood, if it has one, during its window and until ctx ends. The attacker
// runs ordinary apps, so that its reads reach the shard through every node that is not blocked.
func (g *Generator) RunShardFlood(ctx context.Context, shardCount int) {
	flood := g.workload.ShardFlood
	if flood == nil {
		return
	}
	pool := dialing.NewPool(g.config.newDialer(g.config.AttackerAddresses), len(g.config.Endpoints), shardFloodBudgetDivisor)
	apps := createPooledApps(g.config, pool, 0)
	defer apps.close()
	presentKeys := g.keys.FindKeysOfHottestShard(0, g.keys.PreloadedCount, shardCount)
	absentKeys := g.keys.FindKeysOfHottestShard(g.keys.GetAbsentKey(0), keyspace.AbsentKeyCount, shardCount)
	random := g.newRandom(streamShardFlood)
	getRate := func(instant time.Time) float64 {
		if !flood.Contains(g.getAttackOffset(instant), g.config.Scenario.Duration) {
			return 0
		}
		return g.scaleRate(flood.ReadsPerNode)
	}
	runOpenLoop(ctx, random, getRate, func(scheduled time.Time) request {
		keys := presentKeys
		if random.Float64() < flood.AbsentShare {
			keys = absentKeys
		}
		app, key := apps.pickClient(random), keys[random.IntN(len(keys))]
		return func(ctx context.Context) { _ = g.readKey(ctx, app, key, history.PhaseFlood, scheduled) }
	})
}
