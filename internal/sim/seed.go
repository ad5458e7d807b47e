package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The least that the fault phase of a passing seed contains, besides a flush and a relocation.
const (
	minOperationCount = 200
	minRotationCount  = 3
)

const (
	// maxFaultPhaseDuration bounds the extensions of a fault phase that has not reached the minimum.
	maxFaultPhaseDuration = 3 * time.Minute
	extensionDuration     = time.Second
	// progressTimeout bounds each step after the faults have ended.
	progressTimeout = 45 * time.Second
	retryDelay      = 200 * time.Millisecond
)

// Options changes the output of RunSeed, but not the run.
type Options struct {
	// Trace and TraceMessages are the fields of Config.
	Trace         io.Writer
	TraceMessages bool
}

// Report says what one run, or several, exercised.
type Report struct {
	Counters
	// OperationCount counts the client operations that got a definite answer.
	OperationCount int
	EventCount     int
	VirtualTime    time.Duration
	// FaultCounts holds the number of injected faults by kind.
	FaultCounts map[string]int
	// TraceHash is equal for two runs of one seed. Add ignores it.
	TraceHash uint64
}

// Add adds the counts of other to r.
func (r *Report) Add(other Report) {
	r.Counters.Add(other.Counters)
	r.OperationCount += other.OperationCount
	r.EventCount += other.EventCount
	r.VirtualTime += other.VirtualTime
	if r.FaultCounts == nil {
		r.FaultCounts = map[string]int{}
	}
	for kind, count := range other.FaultCounts {
		r.FaultCounts[kind] += count
	}
}

// RunSeed runs the cluster, the workload and the faults that seed draws. It then ends the faults, requires
// progress, and checks the history. The error of a failed run ends with the command that replays it.
func RunSeed(seed uint64, options Options) (Report, error) {
	drawn := drawScenario(seed)
	// A shard refuses writes without its second zone, which a waiver may name.
	if !isDisasterSeed(seed) || isSystemShardLossSeed(seed) {
		drawn.addZones()
	}
	config := drawn.Config
	config.Trace, config.TraceMessages = options.Trace, options.TraceMessages
	cluster := NewCluster(config)
	cluster.Logger.Info("scenario", "parameters", drawn)
	if seed < firstPastBoundSeed || seed >= firstOperatorSeed {
		cluster.CheckDeletions()
	}
	run := seedRun{
		Cluster:  cluster,
		scenario: drawn,
		workload: startWorkload(cluster, drawn.Workload),
		faults:   startFaultInjector(cluster, drawn.Faults),
	}
	for _, runPhase := range run.preparePhases() {
		if cluster.GetFailure() == nil {
			runPhase()
		}
	}
	report := Report{
		Counters:       cluster.GetCounters(),
		OperationCount: cluster.log.completedCount,
		EventCount:     cluster.GetEventCount(),
		VirtualTime:    cluster.Now(),
		FaultCounts:    run.faults.counts,
		TraceHash:      cluster.GetTraceHash(),
	}
	if err := cluster.Check(); err != nil {
		return report, fmt.Errorf("seed %d: %w\nnodes %d, shards %d, tuning %+v\nreplay: go test ./internal/sim%s -run TestSeeds -seed %d -trace-run",
			seed, err, config.NodeCount, config.ShardCount, config.Tuning, getBuildFlags(), seed)
	}
	return report, nil
}

func getBuildFlags() string {
	if wire.FormatVersion > wire.ReleaseFormat {
		return " -tags nextformat"
	}
	return ""
}

type seedRun struct {
	*Cluster
	scenario scenario
	workload *workload
	faults   *faultInjector
}

// preparePhases starts the remaining actors of the seed's family, and returns its phases.
func (r *seedRun) preparePhases() []func() {
	seed := r.Config.Seed
	if isRepetitionSeed(seed) {
		return r.listRepetitionPhases()
	}
	r.faults.upgrader = startUpgrader(r.faults, r.scenario.FaultDuration)
	if isDisasterSeed(seed) {
		return r.listDisasterPhases()
	}
	r.startSeedFollowers()
	r.startSeedConsumers()
	phases := []func(){r.runFaultPhase, r.requireProgress, r.requireAdoption, r.readAllKeys, r.requireCurrentFollowers, r.requireEqualMirrors, r.waitForCalls}
	if seed >= firstOperatorSeed {
		phases[0] = r.runOperatorPhase
	} else if seed >= firstPastBoundSeed {
		phases = []func(){r.runPastBoundPhase, r.waitForCalls, r.requireConvergenceOrRefusal}
	}
	return phases
}

// runFaultPhase extends the phase until it has the minimum coverage. Faults become rarer with each
// extension, because a cluster that is never given time to recover cannot make progress.
func (r *seedRun) runFaultPhase() {
	r.RunFor(r.scenario.FaultDuration)
	deadline := maxFaultPhaseDuration
	for r.GetFailure() == nil {
		counters, operationCount := r.GetCounters(), r.log.completedCount
		hasOtherCoverage := operationCount >= minOperationCount && counters.Rotations >= minRotationCount &&
			(counters.Flushes > 0 || r.Config.Seed >= firstLargeBudgetSeed)
		if hasOtherCoverage && counters.Relocations > 0 {
			r.workload.isStopped = true
			r.faults.stop()
			return
		}
		if r.Now() >= deadline && deadline == maxFaultPhaseDuration && hasOtherCoverage && counters.Flushes == 0 && !r.hasStoredValue() {
			// Every value has stayed fresh, so a relocation had no input. The phase repeats once, with a size that is stored as an object.
			r.workload.config.ValueSizes = append(slices.Clone(r.workload.config.ValueSizes), index.DefaultFreshValueSize+1)
			r.faults.config.MeanInterval = r.scenario.Faults.MeanInterval
			deadline += maxFaultPhaseDuration
		}
		if r.Now() >= deadline {
			r.Fail(fmt.Errorf("the fault phase is below the minimum coverage: %d operations, %+v", operationCount, counters))
		}
		r.faults.config.MeanInterval += r.scenario.Faults.MeanInterval / 4
		r.RunFor(extensionDuration)
	}
}

// hasStoredValue reports whether a disk has a copy of a write's value. It ignores segments, which no relocation moves.
func (c *Cluster) hasStoredValue() bool {
	isValue := func(diskKey string) bool {
		return wire.Seed([]byte(diskKey[len(diskKey)-len(wire.Seed{}):])).IsFeedValue()
	}
	return slices.ContainsFunc(c.ListNodes(), func(node wire.NodeID) bool {
		return slices.ContainsFunc(c.SaveDiskImage(node).ListKeys(ObjectKeyPrefix), isValue)
	})
}

// requireProgress requires every data shard to save a write, and every shard to commit in a group that was
// drawn after the faults ended.
func (r *seedRun) requireProgress() {
	deadline := r.Now() + progressTimeout
	requiredEpochs := make([]wire.Epoch, r.Config.ShardCount+1)
	for shard := range requiredEpochs {
		requiredEpochs[shard] = r.GetShardProgress(wire.ShardID(shard)).LeaderEpoch + 2
	}
	for shard := wire.ShardID(1); int(shard) <= r.Config.ShardCount; shard++ {
		key := r.FindKey(shard, history.KeyIndex(r.scenario.Workload.KeyCount))
		r.retryUntil(deadline, fmt.Sprintf("shard %d saved no write", shard), func(via wire.NodeID) error {
			_, err := r.Put(via, key, r.workload.drawValueSize())
			return err
		})
	}
	for shard, epoch := range requiredEpochs {
		progress := &r.invariants.progress[shard]
		if !r.RunUntil(func() bool { return progress.AppliedEpoch >= epoch }, max(0, deadline-r.Now())) {
			r.Fail(fmt.Errorf("shard %d did not reach epoch %d within %v without faults: %+v", shard, epoch, progressTimeout, *progress))
		}
	}
}

// readAllKeys requires an answer for every key that was written, so a deleted live object is a failure.
func (r *seedRun) readAllKeys() {
	if r.scenario.HasFinalPowerLoss {
		r.Crash(r.ListNodes()...)
		for _, id := range r.ListNodes() {
			r.faults.startIfStopped(id)
		}
	}
	r.log.phase = history.PhaseFinalRead
	deadline := r.Now() + progressTimeout
	for _, key := range r.log.keys {
		var result api.ReadResult
		r.retryUntil(deadline, fmt.Sprintf("no read of key %d succeeded", key), func(via wire.NodeID) (err error) {
			result, err = r.Get(via, key)
			return err
		})
		if result.Version == 0 && int(key) < len(r.workload.isImported) && r.workload.isImported[key] {
			r.Fail(fmt.Errorf("key %d is absent after a successful import", key))
		}
	}
}

// retryUntil calls attempt with random nodes until it succeeds, and fails the cluster at deadline.
func (r *seedRun) retryUntil(deadline time.Duration, description string, attempt func(via wire.NodeID) error) {
	for r.GetFailure() == nil {
		err := attempt(r.workload.drawNode())
		if err == nil {
			return
		}
		if r.Now() >= deadline {
			r.Fail(fmt.Errorf("%s within %v without faults: %w", description, progressTimeout, err))
		}
		r.RunFor(retryDelay)
	}
}
