package sim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	quickSeedCount          = 100
	maxReportedFailureCount = 10
)

var (
	singleSeed    = flag.Uint64("seed", 0, "run only this seed")
	seedCount     = flag.Uint64("seeds", quickSeedCount, "the number of consecutive seeds to run")
	firstSeed     = flag.Uint64("first-seed", 1, "the first seed to run")
	isTracing     = flag.Bool("trace-run", false, "with -seed, print the logs, faults and client operations")
	traceMessages = flag.Bool("trace-messages", false, "like -trace-run, and also print every message")
)

func TestSeeds(t *testing.T) {
	first, count := *firstSeed, *seedCount
	if *singleSeed != 0 {
		first, count = *singleSeed, 1
	}
	options := Options{TraceMessages: *traceMessages}
	if *isTracing || *traceMessages {
		if count != 1 {
			t.Fatal("-trace-run and -trace-messages require -seed")
		}
		options.Trace = os.Stdout
	}
	report := runSeeds(t, first, count, options)
	if count >= quickSeedCount && report.RangeReads == 0 {
		t.Errorf("no relay answered from a cached range in %d seeds", count)
	}
	if count >= quickSeedCount && report.FaultCounts[zoneCutCount] == 0 {
		t.Errorf("no zone was cut off in %d seeds", count)
	}
}

func TestLargeBudgetsOfRecent(t *testing.T) {
	runSeeds(t, firstLargeBudgetSeed, quickSeedCount/4, Options{})
}

// With the sizes that this seed draws, every value stays fresh.
func TestSeedWithoutObjectsCoversARelocation(t *testing.T) {
	runSeeds(t, firstLargeBudgetSeed+7295, 1, Options{})
}

func TestReplicasConvergeOrRefusePastTheBound(t *testing.T) {
	// Few seeds diverge, and every change of the protocol changes which ones.
	const batchSize, maxSeedCount = quickSeedCount / 4, 4 * quickSeedCount
	for offset := uint64(0); offset < maxSeedCount; offset += batchSize {
		if runSeeds(t, firstPastBoundSeed+offset, batchSize, Options{}).FaultCounts[convergedShardCount] > 0 {
			return
		}
	}
	t.Errorf("no shard diverged and converged in %d seeds", maxSeedCount)
}

func runSeedInBubble(t *testing.T, seed uint64, options Options) (report Report, err error) {
	synctest.Test(t, func(*testing.T) { report, err = RunSeed(seed, options) })
	return report, err
}

func runSeeds(t *testing.T, first, count uint64, options Options) Report {
	// The live heap is small, so the default setting would collect after almost every seed.
	defer debug.SetGCPercent(debug.SetGCPercent(800))

	var (
		startedCount atomic.Uint64
		workers      sync.WaitGroup
		mutex        sync.Mutex
		total        Report
		failedSeeds  []uint64
	)
	startTime := time.Now()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < count; index = startedCount.Add(1) - 1 {
				report, err := runSeedInBubble(t, first+index, options)
				mutex.Lock()
				total.Add(report)
				if err != nil {
					if failedSeeds = append(failedSeeds, first+index); len(failedSeeds) <= maxReportedFailureCount {
						t.Error(err)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds from %d in %v: %d operations, %d events, %v of virtual time", count, first,
		time.Since(startTime).Round(time.Millisecond), total.OperationCount, total.EventCount, total.VirtualTime.Round(time.Second))
	t.Logf("counters: %+v", total.Counters)
	t.Logf("faults: %v", total.FaultCounts)
	if len(failedSeeds) > 0 {
		slices.Sort(failedSeeds)
		t.Errorf("%d seeds failed, starting with %v", len(failedSeeds), failedSeeds[:min(len(failedSeeds), 100)])
	}
	return total
}

func TestSeedDeterminesTraceHash(t *testing.T) {
	t.Parallel()
	seedsByHash := map[uint64]uint64{}
	for seed := uint64(1); seed <= 10; seed++ {
		// A failing seed must replay exactly too, and TestSeeds reports the failure.
		original, _ := RunSeed(seed, Options{})
		replay, _ := RunSeed(seed, Options{Trace: io.Discard})
		if replay.TraceHash != original.TraceHash {
			t.Errorf("seed %d has trace hash %x, and %x in a traced replay", seed, original.TraceHash, replay.TraceHash)
		}
		if other, exists := seedsByHash[original.TraceHash]; exists {
			t.Errorf("seeds %d and %d have the same trace hash", other, seed)
		}
		seedsByHash[original.TraceHash] = seed
	}
}
