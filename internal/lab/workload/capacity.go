package workload

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	trialDuration = 5 * time.Second
	// trialRecoveryTime follows a trial with a miss, so that its backlog does not fail the next one.
	trialRecoveryTime = 4 * time.Second
	// The search ends once a rate with a miss is at most capacityPrecision times a rate without one.
	capacityPrecision = 1.1
	minTrialRate      = 10
)

// Trial is a period of load at a constant rate.
type Trial struct {
	Start, End time.Time
	// OfferedRate and AnswerRate are in reads per second. AnswerRate leaves out the answers after End, because a
	// backlog lets a short trial exceed the capacity without a miss.
	OfferedRate, AnswerRate float64
	HasMiss                 bool
}

// MeasureCapacity returns the trial with the highest rate of answers and no miss. This generator sends the whole load.
func (g *Generator) MeasureCapacity(ctx context.Context, observeTrial func(Trial)) (Trial, error) {
	var trialIndex uint64
	return searchCapacity(g.workload.ReadsPerNode*float64(g.config.Scenario.NodeCount), func(rate float64) (Trial, error) {
		trialIndex++
		trial := g.runTrial(ctx, rate, trialIndex)
		if observeTrial(trial); trial.HasMiss {
			timing.SleepUntil(ctx, time.Now().Add(trialRecoveryTime))
			// Their retry budgets are spent, which would fail the next trials and weaken the bursts.
			for _, readers := range g.readers {
				readers.replaceApps(g.config)
			}
		}
		return trial, ctx.Err()
	})
}

// searchCapacity doubles or halves rate until it has a trial with a miss and one without, and then bisects.
func searchCapacity(rate float64, runTrial func(rate float64) (Trial, error)) (best Trial, err error) {
	for passedRate, missedRate := 0.0, math.Inf(1); missedRate > capacityPrecision*passedRate; {
		if rate < minTrialRate {
			return Trial{}, errors.New("no rate of at least 10 reads/s was served without a miss")
		}
		trial, err := runTrial(rate)
		if err != nil {
			return Trial{}, err
		}
		if trial.HasMiss {
			missedRate = rate
		} else if passedRate = rate; trial.AnswerRate > best.AnswerRate {
			best = trial
		}
		rate = min(max(math.Sqrt(passedRate*missedRate), rate/2), 2*rate)
	}
	return best, nil
}

// runTrial sends rate reads per second and the scenario's writes, until the first miss at the latest.
func (g *Generator) runTrial(ctx context.Context, rate float64, trialIndex uint64) Trial {
	start := time.Now()
	end := start.Add(trialDuration)
	ctx, stopTrial := context.WithDeadline(ctx, end)
	defer stopTrial()
	var writes sync.WaitGroup
	writes.Go(func() {
		g.runWrites(ctx, g.newRandom(streamWrites|trialIndex<<4), g.workload.WritesPerNode, history.PhaseCalibration)
	})
	var answerCount, missCount atomic.Int64
	random := g.newRandom(streamReads | trialIndex<<4)
	runOpenLoop(ctx, random, func(time.Time) float64 { return rate }, func(scheduled time.Time) request {
		read := g.drawAppRead(random, scheduled)
		read.phase = history.PhaseCalibration
		return func(ctx context.Context) {
			if g.sendAppRead(ctx, read) != nil || time.Since(scheduled) > readTimeout {
				missCount.Add(1)
				stopTrial()
			} else if time.Now().Before(end) {
				answerCount.Add(1)
			}
		}
	})
	writes.Wait()
	return Trial{Start: start, End: end, OfferedRate: rate, AnswerRate: float64(answerCount.Load()) / trialDuration.Seconds(), HasMiss: missCount.Load() > 0}
}

// SetCapacity sets the read rate to the scenario's share of capacity, in reads per second. Call it before RunLoad.
func (g *Generator) SetCapacity(capacity float64) {
	g.workload.ReadsPerNode = g.workload.CapacityShare * capacity / float64(g.config.Scenario.NodeCount)
}
