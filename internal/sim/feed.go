package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// These keys of Report.FaultCounts count what the consumers of the change feed have got.
const (
	feedChangeCount     = "feed_change"
	feedCurrentKeyCount = "feed_current_key"
	feedExpiryCount     = "feed_expiry"
)

// addFeed draws the settings of the change feed. A third of the seeds keep no superseded value, because the retention
// would hide a deletion that is too early.
func (s *scenario) addFeed(random *rand.Rand) {
	s.Config.Settings.FeedRetention = drawElement(random, time.Second, 4*time.Second, time.Hour, time.Hour)
	s.Config.Tuning.SegmentSize = drawElement(random, 256, 1<<10, 8<<10)
	s.Config.Tuning.SkipsValueRetention = random.IntN(3) == 0
	s.Config.Tuning.ImportSegmentSize = drawElement(random, 0, 1, 200)
}

// startSeedConsumers starts one consumer with the workload, and one when the cluster has keys. Past the bound, no promise holds.
func (r *seedRun) startSeedConsumers() {
	if seed := r.Config.Seed; seed >= firstPastBoundSeed && seed < firstOperatorSeed {
		return
	}
	random := simenv.NewRandom(r.Config.Seed, consumerStream)
	for _, maxStartDelay := range []time.Duration{time.Second, r.scenario.FaultDuration} {
		consumer, meanInterval := r.NewConsumer(), drawElement(random, 100*time.Millisecond, 500*time.Millisecond, 5*time.Second)
		consumer.MaxSize = drawElement(random, 1, 1<<20)
		consumer.Prefixes = drawElement(random, []string{""}, []string{""}, []string{"key-0000", "key-00014", "key-0002"})
		var readChanges func()
		readChanges = func() {
			consumer.StartRead(r.drawRunningNode(random), func(bool, error) { r.workload.schedule(drawInterval(random, meanInterval), readChanges) })
		}
		r.workload.schedule(simenv.DrawDuration(random, 0, maxStartDelay), readChanges)
	}
}

// requireEqualMirrors requires each consumer to end equal to the cluster, and each expiry to have a cause (C2).
func (r *seedRun) requireEqualMirrors() {
	r.waitForCalls()
	r.RunFor(time.Millisecond)
	deadline := r.Now() + progressTimeout
	for _, consumer := range r.consumers {
		r.retryUntil(deadline, "a mirror did not become equal to the cluster", consumer.CompareWithCluster)
		r.faults.counts[feedChangeCount] += consumer.ChangeCount
		r.faults.counts[feedCurrentKeyCount] += consumer.CurrentKeyCount
		r.faults.counts[feedExpiryCount] += len(consumer.Expiries)
		for _, expiry := range consumer.Expiries {
			if !r.mayExpireCursor(expiry) {
				r.Fail(fmt.Errorf("a cursor has expired within the retention, and without a reset or full disks: %w", expiry))
			}
		}
	}
}

// applyClockStep steps the clock of id, and records how far a majority of all clocks is then wrong in one direction.
func (f *faultInjector) applyClockStep(id wire.NodeID, step time.Duration) {
	f.cluster.StepClock(id, step)
	var offsets []time.Duration
	for _, node := range f.cluster.ListNodes() {
		offsets = append(offsets, f.cluster.GetMachine(node).ClockOffset)
	}
	slices.Sort(offsets)
	f.maxMajorityLead = max(f.maxMajorityLead, offsets[(len(offsets)-1)/2])
	f.maxMajorityLag = max(f.maxMajorityLag, -offsets[len(offsets)/2])
}

// mayExpireCursor excuses wrong clocks only if their majority, which defines the cluster time, has spanned the retention.
func (r *seedRun) mayExpireCursor(cause error) bool {
	switch {
	case r.Config.Seed >= firstOperatorSeed:
		return true
	case errors.Is(cause, api.ErrCursorReset):
		return false
	}
	clusterTimeSpan := r.Now() + r.faults.maxMajorityLead + r.faults.maxMajorityLag
	return clusterTimeSpan > r.Config.Settings.FeedRetention || r.Config.Tuning.SkipsValueRetention && errors.Is(cause, api.ErrChangeLost)
}
