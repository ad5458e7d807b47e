package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxBatchConcurrency bounds the preload and the final read.
	maxBatchConcurrency = 512
	batchRetryInterval  = 100 * time.Millisecond
	// drainTimeout is how long after the end of a step a waiting arrival may still start.
	drainTimeout = 250 * time.Millisecond
)

// arrival is an operation that has not been sent yet.
type arrival struct {
	operationType operationType
	key           history.KeyIndex
	phase         history.Phase
	scheduled     time.Time
}

// driver sends operations to a store, and keeps all of them in memory for the check.
type driver struct {
	store   Store
	options Options
	keys    keyspace.Keyspace
	// random belongs to the goroutine that runs the steps.
	random      *rand.Rand
	lastValueID atomic.Uint64
	// knownVersions holds the last version seen of each key, or zero if that was an absence.
	knownVersions []atomic.Uint64
	lastError     atomic.Pointer[error]
	operations    []history.Operation
}

func newDriver(store Store, options Options) *driver {
	return &driver{
		store: store, options: options,
		keys:          keyspace.Keyspace{Seed: options.Seed, PreloadedCount: options.KeyCount},
		random:        rand.New(rand.NewPCG(options.Seed, 0)),
		knownVersions: make([]atomic.Uint64, options.KeyCount),
	}
}

// sendOperation returns the completed operation, and an error if the store gave no definite answer. A
// successful head is a get with no Value, which resolveHeads supplies later.
func (d *driver) sendOperation(ctx context.Context, next arrival) (history.Operation, error) {
	ctx, cancel := context.WithTimeout(ctx, d.options.Timeout)
	defer cancel()
	operation := history.Operation{Key: next.key, Phase: next.phase, Scheduled: timing.ToHistoryTime(next.scheduled)}
	var err error
	switch next.operationType {
	case typeGet, typeAbsentGet, typeHead:
		err = d.sendRead(ctx, &operation, next.operationType == typeHead)
	default:
		err = d.sendWrite(ctx, &operation, next.operationType)
	}
	if err != nil {
		d.lastError.Store(new(err))
	} else if operation.Outcome != history.OutcomeConflict && int(next.key) < len(d.knownVersions) {
		version := uint64(operation.Version)
		if operation.Kind == history.KindDelete {
			version = 0
		}
		// A store on every read of a popular key would make the cores contend for its cache line.
		if known := &d.knownVersions[next.key]; known.Load() != version {
			known.Store(version)
		}
	}
	return operation, err
}

func (d *driver) sendRead(ctx context.Context, operation *history.Operation, isHead bool) error {
	name := d.keys.GetName(operation.Key)
	operation.Kind, operation.Call = history.KindGet, timing.GetHistoryTime()
	reply, err := d.store.Read(ctx, name, isHead)
	operation.Return, operation.Version = timing.GetHistoryTime(), reply.Version
	switch {
	case err != nil:
		operation.Outcome = history.OutcomeError
	case reply.Version == 0:
		operation.Outcome = history.OutcomeNotFound
	case isHead:
		operation.Outcome = history.OutcomeOK
	default:
		operation.SetReadValue(reply.Value)
	}
	return err
}

func (d *driver) sendWrite(ctx context.Context, operation *history.Operation, writeType operationType) error {
	request := WriteRequest{Key: d.keys.GetName(operation.Key)}
	operation.Kind = history.KindDelete
	if writeType != typeDelete {
		operation.Kind, operation.Value = history.KindPut, history.ValueID(d.lastValueID.Add(1))
		request.Value = history.GenerateValue(operation.Key, operation.Value, d.options.ValueSize)
	}
	if writeType == typeConditionalPut {
		request.Condition, request.ExpectedVersion = history.ConditionIfVersion, wire.Version(d.knownVersions[operation.Key].Load())
		if request.ExpectedVersion == 0 {
			request.Condition = history.ConditionIfAbsent
		}
	}
	operation.Condition, operation.ExpectedVersion, operation.Call = request.Condition, request.ExpectedVersion, timing.GetHistoryTime()
	reply, err := d.store.Write(ctx, request)
	operation.Return, operation.Outcome, operation.Version = timing.GetHistoryTime(), reply.Outcome, reply.Version
	return err
}

// runBatch sends one operation for each key in a closed loop. It repeats a failed one for up to twice the
// timeout of an operation.
func (d *driver) runBatch(ctx context.Context, batchType operationType, phase history.Phase, keys []history.KeyIndex) error {
	workerCount := min(d.options.Concurrency, maxBatchConcurrency)
	recorded := make([][]history.Operation, workerCount)
	var nextIndex atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for worker := range workerCount {
		workers.Go(func() error {
			for index := nextIndex.Add(1) - 1; index < int64(len(keys)); index = nextIndex.Add(1) - 1 {
				retryContext, cancel := context.WithTimeout(ctx, 2*d.options.Timeout)
				err := timing.RetryUntilSuccess(retryContext, batchRetryInterval, func() error {
					operation, err := d.sendOperation(retryContext, arrival{batchType, keys[index], phase, time.Now()})
					recorded[worker] = append(recorded[worker], operation)
					return err
				})
				cancel()
				if err != nil {
					return fmt.Errorf("%v of key %q: %w", phase, d.keys.GetName(keys[index]), err)
				}
			}
			return nil
		})
	}
	err := workers.Wait()
	d.appendOperations(recorded)
	return err
}

// appendOperations adds the records of the workers to the history, and returns the added part.
func (d *driver) appendOperations(recorded [][]history.Operation) []history.Operation {
	added := slices.Concat(recorded...)
	d.operations = append(d.operations, added...)
	return added
}

func (d *driver) preloadKeys(ctx context.Context) error {
	keys := make([]history.KeyIndex, d.options.KeyCount)
	for index := range keys {
		keys[index] = history.KeyIndex(index)
	}
	return d.runBatch(ctx, typePut, history.PhasePreload, keys)
}

// readWrittenKeys reads every key that the load wrote, so that a workload without reads is checked too.
func (d *driver) readWrittenKeys(ctx context.Context) error {
	var keys []history.KeyIndex
	for index := range d.operations {
		if operation := &d.operations[index]; operation.IsWrite() && operation.Phase == history.PhaseLoad {
			keys = append(keys, operation.Key)
		}
	}
	slices.Sort(keys)
	return d.runBatch(ctx, typeGet, history.PhaseFinalRead, slices.Compact(keys))
}

// step is one interval of open-loop load.
type step struct {
	start, end time.Time
	operations []history.Operation
	// unsentCount counts the arrivals that found no free worker until drainTimeout after the end.
	unsentCount int
}

// runStep schedules Poisson arrivals from start to end, and returns once the sent ones have completed. The
// schedule does not depend on the replies: an arrival that waits for a worker keeps its scheduled time.
func (d *driver) runStep(ctx context.Context, rate float64, start, end time.Time) step {
	arrivals := make(chan arrival, d.options.Concurrency)
	recorded := make([][]history.Operation, d.options.Concurrency)
	drainDeadline := end.Add(drainTimeout)
	var workers sync.WaitGroup
	for worker := range recorded {
		workers.Go(func() {
			// With a parent of its own, an operation's context does not contend for the mutex of ctx.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			var operations []history.Operation
			for next := range arrivals {
				if time.Now().Before(drainDeadline) {
					operation, _ := d.sendOperation(ctx, next) // The outcome records the failure.
					operations = append(operations, operation)
				}
			}
			recorded[worker] = operations
		})
	}
	scheduledCount := 0
	ranking := keyspace.NewZipf(d.options.KeyCount, d.options.ZipfExponent)
	for offset := d.random.ExpFloat64() / rate; offset < end.Sub(start).Seconds(); offset += d.random.ExpFloat64() / rate {
		next := arrival{
			operationType: d.options.Mix.drawType(d.random), key: history.KeyIndex(ranking.DrawRank(d.random)),
			phase: history.PhaseLoad, scheduled: start.Add(time.Duration(offset * float64(time.Second))),
		}
		if next.operationType == typeAbsentGet {
			next.key = d.keys.GetAbsentKey(int(next.key))
		}
		if !timing.SleepUntil(ctx, next.scheduled) {
			break
		}
		if !time.Now().Before(drainDeadline) {
			// Drawing the rest of a large backlog would take seconds, so it counts by its expected size.
			scheduledCount += int(end.Sub(next.scheduled).Seconds() * rate)
			break
		}
		arrivals <- next
		scheduledCount++
	}
	close(arrivals)
	workers.Wait()
	operations := d.appendOperations(recorded)
	return step{start: start, end: end, operations: operations, unsentCount: scheduledCount - len(operations)}
}

// countAnswered returns the number of operations that had a definite answer by the end of the step.
func (s step) countAnswered() (count int) {
	end := timing.ToHistoryTime(s.end)
	for index := range s.operations {
		if operation := &s.operations[index]; operation.IsSuccessful() && operation.Return <= end {
			count++
		}
	}
	return count
}

func (s step) getThroughput() float64 {
	return float64(s.countAnswered()) / s.end.Sub(s.start).Seconds()
}
