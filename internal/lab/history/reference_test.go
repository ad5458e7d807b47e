package history

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var referenceSeedCount = flag.Int("reference-seeds", 30_000, "number of histories to compare with unreduced Porcupine")

// referenceState shares no code with keyState, and compares values too.
type referenceState struct {
	value ValueID
	// version is zero if it is not known. minVersion is the greatest version that the key is known to have had.
	version, minVersion wire.Version
}

func stepReference(state referenceState, operation Operation) (bool, any) {
	if operation.Kind == KindGet {
		return state.value == operation.Value && (state.value == 0 || state.version == operation.Version), state
	}
	mayHold, mayFail := true, false
	next := referenceState{operation.Value, operation.Version, state.minVersion}
	if operation.Condition == ConditionIfAbsent {
		mayHold, mayFail = state.value == 0, state.value != 0
	}
	if operation.Condition == ConditionIfVersion {
		mayFail = state.value == 0 || state.version == 0 || state.version != operation.ExpectedVersion
		mayHold = !mayFail || state.value != 0 && state.version == 0 && operation.ExpectedVersion > state.minVersion
		next.minVersion = operation.ExpectedVersion
	}
	if operation.Outcome == OutcomeConflict {
		return mayFail, state
	}
	if !mayHold || operation.Version != 0 && operation.Version <= next.minVersion {
		return operation.Outcome == OutcomeUnknown, state
	}
	next.minVersion = max(next.minVersion, next.version)
	return true, next
}

// checkWithReference gives Porcupine every operation of a one-key history, with no reduction or limit.
func checkWithReference(operations []Operation, clockError time.Duration) bool {
	var history []porcupine.Operation
	for _, operation := range operations {
		for _, read := range operations {
			if operation.Kind == KindPut && operation.Version == 0 && read.Outcome == OutcomeOK && read.Value == operation.Value {
				operation.Version = read.Version
			}
		}
		returnTime := int64(operation.Return.Add(clockError))
		if operation.Outcome == OutcomeUnknown {
			returnTime = math.MaxInt64
		}
		if operation.Outcome != OutcomeFailed {
			history = append(history, porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: returnTime})
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return referenceState{} },
		Step: func(state, input, _ any) (bool, any) {
			current, _ := state.(referenceState)
			operation, _ := input.(Operation)
			return stepReference(current, operation)
		},
	}, history)
}

func TestEveryStageAgreesWithUnreducedPorcupine(t *testing.T) {
	validCount, directCount, searchCount := 0, 0, 0
	for seed := range uint64(*referenceSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateHistory(random, drawSmallWorkload(random))
		mutationCount := random.IntN(4)
		for range mutationCount {
			mutateHistory(random, operations)
		}
		clockError := time.Duration(random.IntN(2) * random.IntN(5))
		isValid := checkWithReference(operations, clockError)
		if mutationCount == 0 && !isValid {
			t.Fatalf("seed %d: the reference rejects an unmutated history: %v", seed, operations)
		}
		result := Check(operations, Options{ClockError: clockError})
		if (result.LinearizableKeyCount == 1) != isValid || (result.ViolatedKeyCount == 1) == isValid {
			t.Fatalf("seed %d: Check returned %v, expected isValid=%t for %v", seed, result.GetError(), isValid, operations)
		}
		history := keyHistory{operations: operations, clockError: clockError, result: &Result{}}
		if !history.runDirectChecks() {
			directCount++
			continue
		}
		expected := verdictLinearizable
		if isValid {
			validCount++
		} else {
			expected = verdictNotLinearizable
			searchCount++
		}
		reduced := history.reduce()
		if actual := searchWithPorcupine(&reduced); actual != expected && actual != verdictUndecided {
			t.Fatalf("seed %d: searchWithPorcupine returned %d, expected %d for %v", seed, actual, expected, operations)
		}
		if actual, _ := searchFrontier(&reduced, time.Minute); actual != expected {
			t.Fatalf("seed %d: searchFrontier returned %d, expected %d for %v", seed, actual, expected, operations)
		}
	}
	t.Logf("%d valid, %d refuted by the direct checks, %d refuted only by a search", validCount, directCount, searchCount)
	if minCount := *referenceSeedCount / 20; min(validCount, directCount, searchCount) < minCount {
		t.Errorf("expected at least %d histories of each of the three classes", minCount)
	}
}
