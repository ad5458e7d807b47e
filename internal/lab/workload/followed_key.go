package workload

import (
	"context"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// runFollowedKeyWrites writes the followers' hot key at a fixed period, without a condition.
func (g *Generator) runFollowedKeyWrites(ctx context.Context, period time.Duration) {
	var writes sync.WaitGroup
	defer writes.Wait()
	random := g.newRandom(streamFollowedKey)
	for next := time.Now(); timing.SleepUntil(ctx, next); next = next.Add(period) {
		operation, size := g.newPut(g.keys.GetHotKey(), history.PhaseLoad, random)
		if random.Float64() < g.workload.DeleteShare {
			operation.Kind, operation.Value = history.KindDelete, 0
		}
		writer, scheduled := g.writers.reliable.pickClient(random), next
		writes.Go(func() { _ = g.writeKey(context.WithoutCancel(ctx), writer, operation, size, scheduled) })
	}
}
