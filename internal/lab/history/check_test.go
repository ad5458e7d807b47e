package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newPut(call, returned Time, outcome Outcome, value ValueID, version wire.Version) Operation {
	return Operation{Kind: KindPut, Call: call, Return: returned, Outcome: outcome, Value: value, Version: version}
}

func newDelete(call, returned Time, outcome Outcome, version wire.Version) Operation {
	return Operation{Kind: KindDelete, Call: call, Return: returned, Outcome: outcome, Version: version}
}

// newGet returns a "not found" if value is zero.
func newGet(call, returned Time, value ValueID, version wire.Version) Operation {
	if value == 0 {
		return Operation{Call: call, Return: returned, Outcome: OutcomeNotFound}
	}
	return Operation{Call: call, Return: returned, Outcome: OutcomeOK, Value: value, Version: version}
}

func setFinalRead(operation Operation) Operation {
	operation.Phase = PhaseFinalRead
	return operation
}

// setCondition sets ConditionIfAbsent if expected is zero.
func setCondition(expected wire.Version, operation Operation) Operation {
	operation.Condition, operation.ExpectedVersion = ConditionIfVersion, expected
	if expected == 0 {
		operation.Condition = ConditionIfAbsent
	}
	return operation
}

func TestCheckNamesPlantedViolations(t *testing.T) {
	first, second := newPut(0, 10, OutcomeSaved, 1, 5), newPut(20, 30, OutcomeSaved, 2, 7)
	unknownPut, unknownDelete := newPut(11, 12, OutcomeUnknown, 3, 0), newDelete(11, 12, OutcomeUnknown, 0)
	preloaded := Options{PreloadedKeyCount: 1}
	for _, test := range []struct {
		name       string
		operations []Operation
		options    Options
		// expected is empty for a valid history.
		expected ViolationKind
	}{
		{name: "stale read", operations: []Operation{first, second, newGet(31, 40, 1, 5)}, expected: ViolationStaleRead},
		{name: "read called at the return", operations: []Operation{first, second, newGet(30, 40, 1, 5)}},
		{name: "stale within the clock error", operations: []Operation{first, second, newGet(35, 40, 1, 5)}, options: Options{ClockError: 5}},
		{name: "stale beyond the clock error", operations: []Operation{first, second, newGet(36, 40, 1, 5)}, options: Options{ClockError: 5}, expected: ViolationStaleRead},
		{name: "old value after a newer read", operations: []Operation{first, second, newGet(21, 22, 2, 7), newGet(23, 24, 1, 5)}, expected: ViolationStaleRead},
		{name: "read of a deleted value", operations: []Operation{first, newDelete(20, 30, OutcomeSaved, 6), newGet(31, 40, 1, 5)}, expected: ViolationStaleRead},
		{name: "lost overwrite", operations: []Operation{first, second, setFinalRead(newGet(50, 60, 1, 5))}, expected: ViolationLostWrite},
		{name: "lost key", operations: []Operation{first, setFinalRead(newGet(50, 60, 0, 0))}, expected: ViolationLostWrite},
		{name: "false not found", operations: []Operation{first, newGet(11, 12, 0, 0)}, expected: ViolationFalseNotFound},
		{name: "visible failed write", operations: []Operation{newPut(0, 10, OutcomeFailed, 1, 0), newGet(900, 901, 1, 5)}, expected: ViolationVisibleFailedWrite},
		{name: "visible conflict", operations: []Operation{first, setCondition(0, newPut(20, 30, OutcomeConflict, 2, 0)), newGet(40, 50, 2, 7)}, expected: ViolationVisibleFailedWrite},
		{name: "visible failed delete", operations: []Operation{first, newDelete(20, 30, OutcomeFailed, 0), newGet(40, 50, 0, 0)}, expected: ViolationFalseNotFound},
		{name: "unknown put takes effect late", operations: []Operation{first, unknownPut, second, newGet(40, 41, 2, 7), newGet(50, 51, 3, 8)}},
		{name: "unknown put takes effect twice", operations: []Operation{first, unknownPut, newGet(13, 14, 3, 6), second, newGet(50, 51, 3, 8)}, expected: ViolationDuplicateEffect},
		{name: "saved put takes effect twice", operations: []Operation{first, second, newGet(50, 51, 1, 8)}, expected: ViolationDuplicateEffect},
		{name: "unknown delete takes effect late", operations: []Operation{first, unknownDelete, second, newGet(50, 51, 0, 0)}},
		{name: "unknown delete takes effect twice", operations: []Operation{first, unknownDelete, newGet(13, 14, 0, 0), second, newGet(50, 51, 0, 0)}, expected: ViolationFalseNotFound},
		{name: "invented value", operations: []Operation{first, newGet(11, 12, 9, 5)}, expected: ViolationInventedValue},
		{name: "value from the future", operations: []Operation{first, second, newGet(11, 12, 2, 7)}, expected: ViolationInventedValue},
		{name: "corrupt bytes", operations: []Operation{first, {Call: 11, Return: 12, Outcome: OutcomeCorrupt}}, expected: ViolationCorruptValue},
		{name: "version decreases", operations: []Operation{first, newPut(20, 30, OutcomeSaved, 2, 4)}, expected: ViolationVersionOrder},
		{name: "version repeats", operations: []Operation{first, newPut(0, 30, OutcomeSaved, 2, 5)}, expected: ViolationVersionOrder},
		{name: "false conflict", operations: []Operation{first, setCondition(5, newPut(20, 30, OutcomeConflict, 2, 0))}, expected: ViolationNotLinearizable},
		{name: "false conflict around a true one", operations: []Operation{first, setCondition(5, newPut(20, 30, OutcomeConflict, 2, 0)), setCondition(4, newPut(22, 28, OutcomeConflict, 3, 0))}, expected: ViolationNotLinearizable},
		{name: "conflict caused by an unknown put", operations: []Operation{first, unknownPut, setCondition(5, newPut(20, 30, OutcomeConflict, 2, 0))}},
		{name: "two writes win one condition", operations: []Operation{first, setCondition(5, second), setCondition(5, newPut(20, 30, OutcomeSaved, 3, 8))}, expected: ViolationNotLinearizable},
		{name: "if-absent overwrites", operations: []Operation{first, setCondition(0, second)}, expected: ViolationNotLinearizable},
		{name: "preloaded value", operations: []Operation{newGet(0, 1, PreloadedValueID, 2), second}, options: preloaded},
		{name: "preloaded key not found", operations: []Operation{newGet(0, 1, 0, 0)}, options: preloaded, expected: ViolationFalseNotFound},
		{name: "preloaded value resurfaces", operations: []Operation{second, newGet(40, 41, PreloadedValueID, 2)}, options: preloaded, expected: ViolationStaleRead},
		{name: "value ID repeats", operations: []Operation{first, newPut(20, 30, OutcomeSaved, 1, 7)}, expected: ViolationMalformedHistory},
		{name: "get without an outcome", operations: []Operation{{Call: 1, Return: 2}}, expected: ViolationMalformedHistory},
	} {
		t.Run(test.name, func(t *testing.T) {
			result := Check(test.operations, test.options)
			var expected map[ViolationKind]int
			if test.expected != "" {
				expected = map[ViolationKind]int{test.expected: 1}
			}
			if difference := cmp.Diff(expected, result.ViolationCounts); difference != "" || (result.GetError() == nil) != (expected == nil) {
				t.Errorf("GetError() = %v; ViolationCounts (-expected +actual):\n%s", result.GetError(), difference)
			}
		})
	}
}

var (
	simulatorWorkload = workload{
		operationCount: 300, keyCount: 8, interval: 10, maxDelay: 200,
		writeShare: 0.5, deleteShare: 0.2, conditionShare: 0.3, unknownShare: 0.15,
	}
	// hotKeyWorkload has about 2,500 concurrent operations, and 5,000 writes of which a tenth are unknown.
	hotKeyWorkload = workload{
		operationCount: 1_005_000, keyCount: 1, interval: 10, maxDelay: 50_000,
		writeShare: 0.005, deleteShare: 0.1, conditionShare: 0.3, unknownShare: 0.1,
	}
	// contendedWorkload has few reads, so that many unknown writes are observed only through conditions.
	contendedWorkload = workload{
		operationCount: 20_000, keyCount: 1, interval: 10, maxDelay: 300,
		writeShare: 0.7, deleteShare: 0.2, conditionShare: 0.5, unknownShare: 0.2,
	}
)

func TestCheckAcceptsValidHistories(t *testing.T) {
	for name, test := range map[string]struct {
		workload  workload
		seedCount uint64
	}{"simulator": {simulatorWorkload, 1000}, "hot key": {hotKeyWorkload, 1}, "contended": {contendedWorkload, 5}} {
		t.Run(name, func(t *testing.T) {
			for seed := range test.seedCount {
				result := Check(generateHistory(rand.New(rand.NewPCG(seed, 1)), test.workload), Options{})
				if err := result.GetError(); err != nil || result.LinearizableKeyCount != test.workload.keyCount {
					t.Fatalf("seed %d: %d linearizable keys, error %v", seed, result.LinearizableKeyCount, err)
				}
			}
		})
	}
}

func TestCheckRefutesHotKeyBeyondDirectChecks(t *testing.T) {
	operations := generateHistory(rand.New(rand.NewPCG(1, 1)), hotKeyWorkload)
	// Two puts win the same condition. Their versions and times are in order.
	const start, version = 1 << 40, 1 << 40
	operations = append(operations,
		newPut(start, start+1, OutcomeSaved, version, version),
		setCondition(version, newPut(start+2, start+3, OutcomeSaved, version+1, version+1)),
		setCondition(version, newPut(start+4, start+5, OutcomeSaved, version+2, version+2)))
	result := Check(operations, Options{})
	if len(result.Violations) != 1 || result.Violations[0].Operations[0] != operations[len(operations)-1] {
		t.Errorf("GetError() = %v, expected a violation at the last operation", result.GetError())
	}
}

func TestTruncatedFrontierNeverRefutes(t *testing.T) {
	w, stoppedCount := contendedWorkload, 0
	w.operationCount = 100
	for seed := range uint64(300) {
		history := keyHistory{operations: generateHistory(rand.New(rand.NewPCG(seed, 1)), w), result: &Result{}}
		history.runDirectChecks()
		reduced := history.reduce()
		search := newFrontierSearch(&reduced, time.Minute)
		if stoppedAt, isExhaustive := search.run(search.listObligations(), 1); stoppedAt != nil {
			if stoppedCount++; isExhaustive {
				t.Fatalf("seed %d: a search of width 1 refuted a valid history at %v", seed, stoppedAt)
			}
		}
	}
	if stoppedCount == 0 {
		t.Error("a width of 1 sufficed for every history, so no truncation was tested")
	}
}

func TestTimeoutIsInconclusive(t *testing.T) {
	result := Check(generateHistory(rand.New(rand.NewPCG(1, 1)), contendedWorkload), Options{KeyTimeout: time.Nanosecond})
	if result.GetError() == nil || result.InconclusiveKeyCount != 1 || result.LinearizableKeyCount != 0 || result.ViolatedKeyCount != 0 {
		t.Errorf("result is %+v, expected one inconclusive key", result)
	}
}

func TestParallelCheckCountsEveryKeyAndViolation(t *testing.T) {
	const keyCount, corruptCount = 3000, 25
	w := simulatorWorkload
	w.operationCount, w.keyCount = 3*minParallelOperations, keyCount
	operations := generateHistory(rand.New(rand.NewPCG(1, 1)), w)
	for key := range KeyIndex(corruptCount) {
		operations = append(operations, Operation{Key: 100 * key, Outcome: OutcomeCorrupt})
	}
	original := slices.Clone(operations)
	result := Check(operations, Options{WorkerCount: 4})
	if result.OperationCount != len(operations) || result.KeyCount != keyCount || result.LinearizableKeyCount != keyCount-corruptCount ||
		result.ViolationCounts[ViolationCorruptValue] != corruptCount || len(result.Violations) != maxExamples {
		t.Errorf("result is %+v, expected %d keys, %d of them with a corrupt value", result, keyCount, corruptCount)
	}
	if !slices.Equal(operations, original) {
		t.Error("Check modified its operations")
	}
}

func runCheckBenchmark(b *testing.B, histories ...[]Operation) {
	b.Helper()
	var total Result
	for index := 0; b.Loop(); index++ {
		total.Merge(Check(histories[index%len(histories)], Options{}))
	}
	if err := total.GetError(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(total.SearchedOperationCount)/float64(b.N), "searched/op")
	b.ReportMetric(float64(total.KeyCount)/float64(b.N), "keys/op")
	b.ReportMetric(float64(total.KeyCount-total.PorcupineKeyCount)/float64(b.N), "frontier-keys/op")
}

func BenchmarkCheck(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	b.Run("simulator", func(b *testing.B) {
		histories := make([][]Operation, 1000)
		for index := range histories {
			histories[index] = generateHistory(random, simulatorWorkload)
		}
		runCheckBenchmark(b, histories...)
	})
	b.Run("hot_key", func(b *testing.B) { runCheckBenchmark(b, generateHistory(random, hotKeyWorkload)) })
	b.Run("contended", func(b *testing.B) { runCheckBenchmark(b, generateHistory(random, contendedWorkload)) })
}

// BenchmarkFullScale needs about 12 GiB. It has 155,000 operations a second, with latencies up to 400 ms.
func BenchmarkFullScale(b *testing.B) {
	const keyCount = 20_000_000
	random := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.01, 1, keyCount-1)
	runCheckBenchmark(b, generateHistory(random, workload{
		operationCount: 90_000_000, keyCount: keyCount, interval: 6450, maxDelay: 200_000_000,
		writeShare: 0.032, deleteShare: 0.05, conditionShare: 0.1, unknownShare: 0.01,
		chooseKey: func() KeyIndex { return KeyIndex(zipf.Uint64()) },
	}))
}
