package history

import (
	"math/rand/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// workload describes a random history of a correct store.
type workload struct {
	operationCount int
	keyCount       int
	// An operation takes effect every interval. Its call and its return are each up to maxDelay away.
	interval, maxDelay Time
	// writeShare is a share of the operations. The others are shares of the writes.
	writeShare, deleteShare, conditionShare, unknownShare, unversionedShare float64
	// chooseKey, unless nil, replaces the uniform choice among keyCount keys.
	chooseKey func() KeyIndex
}

type storedKey struct {
	value   ValueID
	version wire.Version
	// previousVersion is a source of stale conditions.
	previousVersion wire.Version
}

// generateHistory runs the operations on a sequential store, so the result is linearizable.
func generateHistory(random *rand.Rand, w workload) []Operation {
	keys := make([]storedKey, w.keyCount)
	operations := make([]Operation, w.operationCount)
	for index := range operations {
		now := Time(index)*w.interval + 100*w.maxDelay
		operation := &operations[index]
		operation.Key = KeyIndex(random.IntN(w.keyCount))
		if w.chooseKey != nil {
			operation.Key = w.chooseKey()
		}
		operation.Call, operation.Return = now-drawDelay(random, w.maxDelay), now+drawDelay(random, w.maxDelay)
		stored := &keys[operation.Key]
		switch {
		case random.Float64() < w.writeShare:
			w.executeWrite(random, operation, stored, index+1)
		case stored.value == 0:
			operation.Outcome = OutcomeNotFound
		default:
			operation.Outcome, operation.Value, operation.Version = OutcomeOK, stored.value, stored.version
		}
	}
	return operations
}

// drawDelay is skewed toward zero, like a latency.
func drawDelay(random *rand.Rand, maxDelay Time) Time {
	return Time(random.Float64() * random.Float64() * float64(maxDelay+1))
}

func (w workload) executeWrite(random *rand.Rand, operation *Operation, stored *storedKey, sequenceNumber int) {
	operation.Kind, operation.Value = KindPut, ValueID(sequenceNumber)
	if random.Float64() < w.deleteShare {
		operation.Kind, operation.Value = KindDelete, 0
	}
	isAccepted := true
	if random.Float64() < w.conditionShare {
		operation.Condition, isAccepted = ConditionIfAbsent, stored.value == 0
		if random.IntN(3) > 0 {
			operation.Condition = ConditionIfVersion
			operation.ExpectedVersion = []wire.Version{stored.version, stored.previousVersion}[random.IntN(2)]
			isAccepted = stored.value != 0 && stored.version == operation.ExpectedVersion
		}
	}
	isUnknown, isDropped := random.Float64() < w.unknownShare, random.IntN(10) == 0
	switch {
	case isDropped:
		operation.Outcome = OutcomeFailed
	case !isAccepted:
		operation.Outcome = OutcomeConflict
	default:
		*stored = storedKey{operation.Value, wire.Version(sequenceNumber), stored.version}
		operation.Outcome = OutcomeSaved
		if !isUnknown && random.Float64() >= w.unversionedShare {
			operation.Version = stored.version
		}
	}
	if isUnknown {
		// The client gave up before the write took effect.
		operation.Outcome, operation.Return = OutcomeUnknown, operation.Call
		operation.Call -= drawDelay(random, 10*w.maxDelay)
	}
}

func drawSmallWorkload(random *rand.Rand) workload {
	return workload{
		operationCount: 2 + random.IntN(13), keyCount: 1, interval: 3, maxDelay: Time(random.IntN(30)),
		writeShare: 0.3 + 0.6*random.Float64(), deleteShare: 0.5 * random.Float64(), conditionShare: random.Float64(),
		unknownShare: 0.6 * random.Float64(), unversionedShare: float64(random.IntN(2)) * 0.3,
	}
}

// mutateHistory changes one operation, which may or may not break linearizability.
func mutateHistory(random *rand.Rand, operations []Operation) {
	operation, other := &operations[random.IntN(len(operations))], operations[random.IntN(len(operations))]
	switch choice := random.IntN(5); {
	case choice == 0:
		shift := Time(random.IntN(60) - 30)
		operation.Call, operation.Return = operation.Call+shift, operation.Return+shift
	case choice == 1:
		operation.Call, operation.Return = other.Call, other.Call+Time(random.IntN(3))
	case !operation.IsWrite() && other.Value == 0:
		operation.Outcome, operation.Value, operation.Version = OutcomeNotFound, 0, 0
	case !operation.IsWrite():
		operation.Outcome, operation.Value, operation.Version = OutcomeOK, other.Value, wire.Version(other.Value)
	case choice == 2:
		operation.Condition, operation.ExpectedVersion = Condition(random.IntN(3)), other.Version
	case choice == 3 && operation.Outcome == OutcomeSaved:
		operation.Version = wire.Version(random.IntN(len(operations) + 1))
	default:
		operation.Outcome = []Outcome{OutcomeUnknown, OutcomeSaved, OutcomeConflict, OutcomeFailed}[random.IntN(4)]
		operation.Version = 0
	}
}
