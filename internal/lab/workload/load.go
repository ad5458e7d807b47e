package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The random streams of a generator. The bits above them distinguish trials or batch items.
const (
	streamReads uint64 = iota
	streamWrites
	streamHotKey
	streamSweep
	streamShardFlood
	streamHottestKey
	streamBatch
	streamFollowedKey
)

// idleInterval is how often a stream whose rate is zero evaluates its rate again.
const idleInterval = 10 * time.Millisecond

// maxStartBatchSize is the number of overdue requests that one goroutine starts.
const maxStartBatchSize = 32

// rankingShiftStep is the golden ratio: its multiples modulo 1 never come close to a recent one.
const rankingShiftStep = math.Phi - 1

// request sends one operation. Its failure is in the history, so it returns nothing.
type request func(ctx context.Context)

// runOpenLoop starts requests at Poisson arrival times until ctx ends, and then waits for them. A slow
// request never delays a later one. drawRequest may return nil to skip an arrival.
func runOpenLoop(ctx context.Context, random *rand.Rand, getRate func(time.Time) float64, drawRequest func(scheduled time.Time) request) {
	var requests sync.WaitGroup
	defer requests.Wait()
	requestContext := context.WithoutCancel(ctx)
	var dueRequests []request
	for scheduled := time.Now(); ; {
		rate, delay := getRate(scheduled), idleInterval
		if rate > 0 {
			delay = time.Duration(min(random.ExpFloat64()/rate, 1e9) * float64(time.Second))
		}
		scheduled = scheduled.Add(delay)
		if len(dueRequests) == maxStartBatchSize || time.Until(scheduled) > 0 {
			startRequests(requestContext, &requests, dueRequests)
			dueRequests = nil
		}
		if len(dueRequests) == 0 && !timing.SleepUntil(ctx, scheduled) {
			return
		}
		if rate > 0 {
			if send := drawRequest(scheduled); send != nil {
				dueRequests = append(dueRequests, send)
			}
		}
	}
}

// startRequests costs its caller one goroutine start. A loop that started each request itself would fall seconds
// behind its schedule on a saturated machine, and the requests would expire before they were sent.
func startRequests(ctx context.Context, group *sync.WaitGroup, requests []request) {
	if len(requests) == 0 {
		return
	}
	group.Go(func() {
		for _, send := range requests[1:] {
			group.Go(func() { send(ctx) })
		}
		requests[0](ctx)
	})
}

// RunLoad sends the scenario's load until ctx ends, and then waits for the operations in progress.
func (g *Generator) RunLoad(ctx context.Context) {
	var streams sync.WaitGroup
	streams.Go(func() { g.runReads(ctx) })
	streams.Go(func() {
		g.runWrites(ctx, g.newRandom(streamWrites), g.workload.WritesPerNode, history.PhaseLoad)
	})
	if g.workload.HottestKeyWrites > 0 {
		streams.Go(func() { g.runHottestKeyWrites(ctx) })
	}
	if g.workload.HotKey != nil {
		streams.Go(func() { g.runHotKeyWriters(ctx) })
	}
	if followers := g.config.Scenario.Followers; followers != nil && followers.HotShare > 0 {
		streams.Go(func() { g.runFollowedKeyWrites(ctx, followers.HotWritePeriod) })
	}
	streams.Wait()
}

// scaleRate converts a rate for each node to this generator's current rate.
func (g *Generator) scaleRate(ratePerNode float64) float64 {
	return ratePerNode * float64(g.config.Scenario.NodeCount) * g.Weights.GetOwnShare()
}

// getAttackOffset returns the time since the start of the attack phase. It is negative before that.
func (g *Generator) getAttackOffset(instant time.Time) time.Duration {
	if start := g.attackStart.Load(); start != nil {
		return instant.Sub(*start)
	}
	return -1
}

func (g *Generator) drawKey(random *rand.Rand, scheduled time.Time) history.KeyIndex {
	shift := 0
	if period := g.workload.RankingShiftPeriod; period > 0 {
		shiftCount := min(max(g.getAttackOffset(scheduled), 0), g.config.Scenario.Duration) / period
		shift = int(float64(shiftCount) * rankingShiftStep * float64(g.keys.PreloadedCount))
	}
	return history.KeyIndex((g.ranking.DrawRank(random) + shift) % g.keys.PreloadedCount)
}

func (g *Generator) drawReadKey(random *rand.Rand, scheduled time.Time) history.KeyIndex {
	if hotKey := g.workload.HotKey; hotKey != nil {
		for _, stage := range hotKey.Stages {
			if stage.Contains(g.getAttackOffset(scheduled), g.config.Scenario.Duration) && random.Float64() < stage.ReadShare {
				return g.keys.GetHotKey()
			}
		}
	}
	key := g.drawKey(random, scheduled)
	if random.Float64() < g.workload.AbsentReadShare {
		return g.keys.GetAbsentKey(int(key))
	}
	return key
}

func (g *Generator) getReadRate(instant time.Time) float64 {
	rate := g.scaleRate(g.workload.ReadsPerNode)
	for _, burst := range g.workload.Bursts {
		if burst.Contains(g.getAttackOffset(instant), g.config.Scenario.Duration) {
			rate *= burst.ReadFactor
		}
	}
	return rate
}

func (g *Generator) runReads(ctx context.Context) {
	const initialRampShare = 0.1
	random, startedAt := g.newRandom(streamReads), time.Now()
	getRate := func(instant time.Time) float64 {
		if elapsed := instant.Sub(startedAt); elapsed < g.workload.RampUp {
			return g.getReadRate(instant) * max(float64(elapsed)/float64(g.workload.RampUp), initialRampShare)
		}
		return g.getReadRate(instant)
	}
	runOpenLoop(ctx, random, getRate, func(scheduled time.Time) request {
		read := g.drawAppRead(random, scheduled)
		return func(ctx context.Context) { _ = g.sendAppRead(ctx, read) }
	})
}

func (g *Generator) runWrites(ctx context.Context, random *rand.Rand, ratePerNode float64, phase history.Phase) {
	runOpenLoop(ctx, random, func(time.Time) float64 { return g.scaleRate(ratePerNode) }, func(scheduled time.Time) request {
		return g.drawWrite(random, g.drawKey(random, scheduled), phase, scheduled)
	})
}

func (g *Generator) runHottestKeyWrites(ctx context.Context) {
	random := g.newRandom(streamHottestKey)
	runOpenLoop(ctx, random, func(time.Time) float64 { return g.workload.HottestKeyWrites * g.Weights.GetOwnShare() }, func(scheduled time.Time) request {
		return g.drawWrite(random, 0, history.PhaseLoad, scheduled)
	})
}

// runHotKeyWriters merges the writers into one stream: a sum of Poisson processes is a Poisson process.
func (g *Generator) runHotKeyWriters(ctx context.Context) {
	random, hotKey := g.newRandom(streamHotKey), g.workload.HotKey
	getRate := func(instant time.Time) float64 {
		if offset := g.getAttackOffset(instant); offset < hotKey.FirstWrite || offset >= g.config.Scenario.Duration {
			return 0
		}
		return float64(hotKey.WriterCount) * hotKey.WritesPerWriter * g.Weights.GetOwnShare()
	}
	runOpenLoop(ctx, random, getRate, func(scheduled time.Time) request {
		return g.drawWrite(random, g.keys.GetHotKey(), history.PhaseLoad, scheduled)
	})
}

func (g *Generator) drawWrite(random *rand.Rand, key history.KeyIndex, phase history.Phase, scheduled time.Time) request {
	const ifAbsentShare, totalLossShare = 0.2, 0.1
	operation, size := g.newPut(key, phase, random)
	if random.Float64() < g.workload.DeleteShare {
		operation.Kind, operation.Value = history.KindDelete, 0
	}
	if draw := random.Float64(); draw < g.workload.ConditionalShare {
		operation.Condition = history.ConditionIfAbsent
		if version := g.getKnownVersion(key).Load(); version != 0 && draw >= ifAbsentShare*g.workload.ConditionalShare {
			operation.Condition, operation.ExpectedVersion = history.ConditionIfVersion, wire.Version(version)
		}
	}
	writer, lossShare := g.writers.reliable.pickClient(random), math.Float64frombits(g.replyLossShare.Load())
	if draw := random.Float64(); draw < totalLossShare*lossShare {
		writer = g.writers.losingAllReplies
	} else if draw < lossShare {
		writer = g.writers.losingSomeReplies
	}
	return func(ctx context.Context) { _ = g.writeKey(ctx, writer, operation, size, scheduled) }
}
